package buckets_test

import (
	"errors"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// cleared reports whether the site has no row and no snapshot of any bucket.
func (s site) cleared() (cleared bool) {
	s.Lead().Group.Look(func(r kv.Reader) {
		names, _ := s.Catalog.Buckets.Changed(r, 0)
		counts := s.Catalog.Buckets.Counts(r)
		cleared = len(names) == 0 && counts.Visible+counts.Trashed == 0
		for range journal.Heads(r, "") {
			cleared = false
		}
	})
	return cleared
}

func TestADeletedBucketGoesAfterItsLastRestorePoint(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startTwo(t)
		a.put("old", []byte("old"))
		b.await("old", "old")
		b.apply(bucket.Delete{Key: "old"})
		b.apply(bucket.RemoveBucket{})
		time.Sleep(20 * time.Second)
		numbered := a.head().Numbered
		if a.head().Seal.IsZero() || b.head().Seal.IsZero() {
			t.Fatal("the last seal went before the restore points")
		}
		var points []record.ID
		for _, p := range meshtest.Ask(a.Site, api.BucketPoints, api.BucketPointsRequest{Bucket: api.NamedBucket{Host: id.Owner, Name: id.Name}}).Points {
			points = append(points, p.ID)
		}
		meshtest.Ask(a.Site, api.Forget, api.IDs{IDs: points})
		a.Eventually("the end of the bucket", func() bool { return a.cleared() && b.cleared() })

		a.must(a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}))
		if now := a.head().Numbered; now <= numbered {
			t.Errorf("the name had come to write %d, and begins again at %d", numbered, now)
		}
		a.put("new", []byte("new"))
		b.await("new", "new")
		if _, err := b.get(b.Follower(), "old"); !errors.Is(err, s3err.NoSuchKey) {
			t.Errorf("reading what was deleted: %v", err)
		}
	})
}

func TestADeletedBucketWaitsForASiteThatIsCutOff(t *testing.T) {
	for name, writes := range map[string]bool{"idle": false, "writing": true} {
		virtual.Run(t, name, func(t *testing.T) {
			a, b, m := startTwo(t)
			m.Cut(m.Sites[0], m.Sites[1])
			a.apply(bucket.RemoveBucket{})
			time.Sleep(20 * time.Second)
			if writes {
				b.put("k", []byte("b"))
			}
			if m.Heal(); writes {
				a.await("k", "b")
			} else {
				a.Eventually("the end of the bucket", func() bool { return a.cleared() && b.cleared() })
			}
		})
	}
}

// The name comes back at every stage of the clearing, at either site.
func TestABucketIsMadeAgainWhileItIsClearedAway(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startTwo(t)
		for i := range 24 {
			a.apply(bucket.RemoveBucket{})
			b.Eventually("the deletion", func() bool { return !b.head().Exists })
			time.Sleep(time.Duration(i*i) * 10 * time.Millisecond)
			if i%2 == 0 {
				a, b = b, a
			}
			a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
			b.Eventually("its copy", func() bool { return b.head().Exists && b.head().Seal == a.head().Seal })
		}
		a.put("k", []byte("a"))
		b.await("k", "a")
	})
}
