package mount

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestAFolderNeverBecomesAnotherSnapshot(t *testing.T) {
	first, second := record.Snapshot{Host: "a", Time: time.Unix(2e9, 2)}, record.Snapshot{Host: "a", Time: time.Unix(2e9, 1)}
	fsys := &filesystem{given: givenNames{}}
	for _, listed := range [][]record.Snapshot{{first}, {second, first}, {second}} {
		fsys.listed, fsys.Snapshots = time.Time{}, func(context.Context) iter.Seq2[api.SnapshotInfo, error] {
			return func(yield func(api.SnapshotInfo, error) bool) {
				for _, s := range listed {
					yield(api.SnapshotInfo{Snapshot: s}, nil)
				}
			}
		}
		x, err := fsys.snapshots(t.Context())
		if err != nil || len(x["/snapshots"]) != len(listed)+1 {
			t.Fatalf("%d snapshots give %v, %v", len(listed), x["/snapshots"], err)
		}
		if c, ok := fsys.find(t.Context(), x, "/snapshots", first.Time.Format(time.RFC3339)); ok && c.id != first.ID() {
			t.Errorf("among %d snapshots, another has the first one's name", len(listed))
		}
	}
}

func TestAPrefixThatTheSiteRefusesNamesNoSnapshot(t *testing.T) {
	listed := &snapshot{id: new(record.Snapshot{Host: "a"}).ID()}
	x := index{}
	x.add(givenNames{}, "/ids", listed.id.Short(), listed)
	for _, refusal := range []error{nil, errors.New("one in the trash starts with that too")} {
		fsys := &filesystem{}
		fsys.Resolve = func(context.Context, string) error { return refusal }
		if _, found := fsys.find(t.Context(), x, "/ids", listed.id.String()[:4]); found != (refusal == nil) {
			t.Errorf("the site answers %v, and the prefix is found: %v", refusal, found)
		}
	}
}

func TestOnlyAFolderOfOneDatasetHasALatest(t *testing.T) {
	fsys := &filesystem{given: givenNames{}}
	fsys.Snapshots = func(context.Context) iter.Seq2[api.SnapshotInfo, error] {
		return func(yield func(api.SnapshotInfo, error) bool) {
			for _, s := range []record.Snapshot{{Host: "web", Dataset: "etc"}, {Host: "web", Dataset: "home"}, {Host: "db", Dataset: "etc"}} {
				yield(api.SnapshotInfo{Snapshot: s}, nil)
			}
		}
	}
	x, err := fsys.snapshots(t.Context())
	for dir, want := range map[string]bool{"/snapshots": false, "/hosts/web": false, "/hosts/db": true, "/datasets/web/etc": true} {
		if _, has := x[dir]["latest"]; has != want || err != nil {
			t.Errorf("%s has a latest: %v, %v", dir, has, err)
		}
	}
}
