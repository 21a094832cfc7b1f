package buckets_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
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

func TestAClashKeepsWhatTheWinningIndexNamesAndCanBeReverted(t *testing.T) {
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
			merged := map[string]string{"index": "full-1 increment", "full-1": "1", "full-2": "2", "increment": "+"}
			a.awaitOnly(merged)
			b.awaitOnly(merged)

			var ofA api.BucketPoint
			for _, p := range b.clashPoints() {
				if p.Origin == a.Catalog.Site {
					ofA = p
				}
			}
			for _, want := range []uint64{3, 0} { // A command that has missed its answer asks again.
				if done := meshtest.Ask(b.Site, api.RevertBucket, api.RevertBucketRequest{Point: ofA.ID.String()}); done.Changed != want {
					t.Errorf("it changed %d keys, and not %d", done.Changed, want)
				}
			}
			a.awaitOnly(map[string]string{"index": "full-2", "full-2": "2"})
			b.awaitOnly(map[string]string{"index": "full-2", "full-2": "2"})
			if _, err := b.try(b.Follower(), bucket.Delete{Key: "full-1", VersionID: first.ID}); errors.Is(err, s3err.AccessDenied) != (name == "locked") {
				t.Errorf("deleting the first version: %v", err)
			}
		})
	}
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
