package buckets_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/census"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

// awaitOnly waits until the site shows these objects, and none under the other keys of a test's repository.
func (s site) awaitOnly(want map[string]string) {
	s.t.Helper()
	s.Eventually(fmt.Sprint(want), func() bool {
		got := map[string]string{}
		for _, key := range []string{"index", "full-1", "full-2", "increment"} {
			data, err := s.get(s.Follower(), key)
			if !errors.Is(err, s3err.NoSuchKey) {
				got[key] = string(data)
			}
		}
		return maps.Equal(got, want)
	})
}

// warnings returns what the site's status says of its buckets.
func (s site) warnings() string {
	var status api.SiteStatus
	s.must(census.Census{Group: s.Lead().Group, Catalog: s.Catalog, Journal: s.Lead().Buckets.Journal}.Section(s.t.Context(), &status))
	return fmt.Sprint(status.Warnings)
}

// sides returns the restore point that the warning of a clash names for each site.
func (s site) sides() map[string]string {
	sides := map[string]string{}
	for _, named := range regexp.MustCompile(`([0-9a-f]+) \(([^,]+), `).FindAllStringSubmatch(s.warnings(), -1) {
		if sides[named[2]] != "" {
			s.t.Errorf("a site has two sides: %s", s.warnings())
		}
		sides[named[2]] = named[1]
	}
	return sides
}

func TestAClashUndoesNoDeleteAndCanBeRevertedToEitherSide(t *testing.T) {
	for name, setUp := range map[string][]bucket.Change{
		"plain":     nil,
		"versions":  {bucket.SetVersioning{Versioning: bucket.Enabled}},
		"suspended": {bucket.SetVersioning{Versioning: bucket.Enabled}, bucket.SetVersioning{Versioning: bucket.Suspended}},
		"locked":    {bucket.SetVersioning{Versioning: bucket.Enabled}, bucket.EnableLocking{Default: bucket.DefaultRetention{Mode: bucket.Compliance, Days: 1}}},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			a, b, m := startTwo(t)
			for _, change := range setUp {
				a.apply(change)
			}
			first := a.put("full-1", []byte("1"))
			a.put("index", []byte("full-1"))
			b.await("index", "full-1")

			m.Cut(m.Sites[0], m.Sites[1])
			a.put("full-2", []byte("2"))
			a.put("index", []byte("full-2"))
			a.apply(bucket.Delete{Key: "full-1"})
			time.Sleep(time.Second)
			b.put("increment", []byte("+"))
			b.put("index", []byte("full-1 increment"))
			m.Heal()
			merged := map[string]string{"index": "full-1 increment", "full-2": "2", "increment": "+"}
			a.awaitOnly(merged)
			b.awaitOnly(merged)

			time.Sleep(20 * time.Second) // The writes may cross in steps, each with points of its own.
			sides := b.sides()
			for _, back := range []struct {
				to      site
				changes uint64
				shows   map[string]string
			}{
				{b, 2, map[string]string{"index": "full-1 increment", "full-1": "1", "increment": "+"}},
				{a, 4, map[string]string{"index": "full-2", "full-2": "2"}},
				{a, 0, map[string]string{"index": "full-2", "full-2": "2"}}, // A command that has missed its answer asks again.
			} {
				done := meshtest.Ask(b.Site, api.RevertBucket, api.RevertBucketRequest{Point: sides[back.to.Catalog.Site]})
				if done.Changed != back.changes {
					t.Errorf("it changed %d keys, and not %d", done.Changed, back.changes)
				}
				a.awaitOnly(back.shows)
				b.awaitOnly(back.shows)
			}
			if _, err := b.try(b.Follower(), bucket.Delete{Key: "full-1", VersionID: first.ID}); errors.Is(err, s3err.AccessDenied) != (name == "locked") {
				t.Errorf("deleting the first version: %v", err)
			}
		})
	}
}

func TestABucketThatHasLostAnObjectCanBeReverted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.put("good", noise(2, 100))
		meshtest.Ask(s.Site, api.MakeBucketPoint, named)
		good, doomed := s.points()[0], noise(1, 3000)
		release := s.holdSeals() // So its pack has no nodes of the tree.
		v := s.put("doomed", doomed)
		time.Sleep(20 * time.Second)
		s.put("good", noise(3, 100))
		release()
		s.awaitSeal()
		s.lose(doomed)
		s.awaitLost(v)

		meshtest.Ask(s.Site, api.RevertBucket, api.RevertBucketRequest{Point: good.ID.String()})
		s.has("good", noise(2, 100))
		if _, err := s.get(s.Follower(), "doomed"); !errors.Is(err, s3err.NoSuchKey) {
			t.Errorf("reading the lost object: %v", err)
		}
		s.isWhole()
		points := slices.DeleteFunc(s.points(), func(p api.BucketPoint) bool { return p.Removed == 0 })
		meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: points[len(points)-1].ID.String(), As: "before", Before: v.Modified.Add(21 * time.Second)})
		if got, err := s.getFrom(s.Follower(), bucket.ID{Owner: id.Owner, Name: "before"}, "good"); err != nil || !bytes.Equal(got, noise(3, 100)) {
			t.Errorf("what the revert has replaced is gone: %v", err)
		}
	})
}

func TestTheMergesOfASharedBucketUndoNoDelete(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t)
		meshtest.Ask(a.Site, api.ShareBucket, api.ShareBucketRequest{Bucket: named, Shared: true})
		a.put("full-1", []byte("1"))
		b.await("full-1", "1")
		m.Cut(m.Sites[0], m.Sites[1])
		a.put("index", []byte("a"))
		a.apply(bucket.Delete{Key: "full-1"})
		time.Sleep(time.Second)
		b.put("index", []byte("b"))
		m.Heal()
		a.awaitOnly(map[string]string{"index": "b"})
		b.awaitOnly(map[string]string{"index": "b"})
	})
}
