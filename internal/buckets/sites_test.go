package buckets_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

// startTwo returns two sites that have the bucket id, and the usual limits.
func startTwo(t *testing.T) (a, b site, _ *gossiptest.Mesh) {
	m, all := meshtest.Start(t, meshtest.Options{Sites: 2})
	a, b = site{Site: all[0], t: t}, site{Site: all[1], t: t}
	a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
	a.ageIfAsked()
	b.Eventually("its copy", func() bool { return b.head().Exists && b.head().State.Covers(a.head().State) })
	return a, b, m
}

func (s site) await(key, want string) {
	s.t.Helper()
	s.Eventually(key, func() bool {
		got, err := s.get(s.Follower(), key)
		return err == nil && string(got) == want
	})
}

// putContested writes a key that other sites write too. A merge can overtake that, and a client then tries again. No other refusal passes.
func (s site) putContested(key string) {
	s.t.Helper()
	overtaken := func(err error) bool { // A full journal's refusal has the same code.
		return errors.Is(err, s3err.Overloaded) && strings.Contains(err.Error(), "has changed the same object")
	}
	_, err := s.tryPut(key, nil)
	for tries := 1; tries < 3 && overtaken(err); tries++ {
		_, err = s.tryPut(key, nil)
	}
	s.must(err)
}

func TestClashesSlowDownWhileNobodyDismissesThem(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startTwo(t)
		for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(time.Second / 2) {
			a.putContested("k")
			b.putContested("k")
		}
		a.put("end", []byte("end"))
		b.await("end", "end")
		points := meshtest.Ask(a.Site, api.BucketPoints, api.BucketPointsRequest{Bucket: api.NamedBucket{Host: id.Owner, Name: id.Name}}).Points
		// A site's first n clashes rest for n²/20 seconds together, so each site has time for about 30.
		held := len(slices.DeleteFunc(points, func(p api.BucketPoint) bool { return !p.Clash }))
		if t.Logf("%d restore points of clashes", held); held == 0 || held > 2*2*31 {
			t.Fail()
		}
	})
}

func TestABucketIsMadeAgainDuringACut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t)
		a.put("gone", nil)
		a.put("old", []byte("old"))
		b.await("old", "old")
		m.Cut(m.Sites[0], m.Sites[1])
		a.apply(bucket.Delete{Key: "old"})
		a.apply(bucket.Delete{Key: "gone"})
		a.apply(bucket.RemoveBucket{})
		a.must(a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{Versioning: bucket.Enabled, Locking: true}))
		locked := a.put("k", []byte("a"))
		a.apply(bucket.SetLegalHold{Key: "k", On: true})
		a.put("from-a", []byte("a"))
		b.apply(bucket.Delete{Key: "gone"})
		b.put("k", []byte("b"))
		m.Heal()
		for _, s := range []site{a, b} {
			s.await("k", "b")
			s.await("from-a", "a")
			for _, deleted := range []string{"old", "gone"} {
				if _, err := s.get(s.Follower(), deleted); !errors.Is(err, s3err.NoSuchKey) {
					t.Errorf("reading %s: %v", deleted, err)
				}
			}
			if _, err := s.try(s.Follower(), bucket.Delete{Key: "k", VersionID: locked.ID}); !errors.Is(err, s3err.AccessDenied) {
				t.Errorf("deleting what is locked: %v", err)
			}
		}
	})
}

func TestALockHoldsOnAnObjectFromTheFuture(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		s.ahead.Store(int64(1000 * time.Hour))
		time.Sleep(61 * time.Second) // The leader records that clock.
		remove := bucket.Delete{Key: "k", VersionID: s.put("k", nil).ID}
		s.ahead.Store(0)
		s.apply(bucket.SetRetention{Key: "k", Retention: bucket.Retention{Mode: bucket.Compliance, Until: time.Now().Add(20 * time.Second)}})
		s.awaitSeal()
		s.ahead.Store(int64(1000 * time.Hour))
		if _, err := s.try(s.Follower(), remove); !errors.Is(err, s3err.AccessDenied) {
			t.Fatalf("deleting it at once: %v", err)
		}
		time.Sleep(30 * time.Second)
		s.apply(remove)
	})
}

func TestAKeyCannotKeepARestorePointShut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		for i := range bucket.MaxBuckets - 1 {
			junk := bucket.ID{Owner: id.Owner, Name: fmt.Sprint("junk-", i)}
			_, err := s.Lead().Buckets.HoldSeals(t.Context(), junk) // They would only take time.
			s.must(errors.Join(err, s.Lead().Buckets.Create(t.Context(), junk, bucket.Settings{})))
		}
		s.must(s.Lead().Buckets.Show(t.Context(), bucket.ID{Owner: id.Owner, Name: "good"}, s.head().Seal, journal.Rewinding{}))
	})
}

func TestABucketThatIsAlwaysMergingShedsItsRemovedObjects(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Sites: 3}) // With no trash period, a point is due every second.
		for _, s := range all {
			s.Eventually("the bucket", func() bool {
				return errors.Is(s.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}), s3err.BucketAlreadyOwnedByYou)
			})
			// Until then a site that lists another's seal asks its clients to try again.
			s.Eventually("its first seal", func() bool { return !(site{Site: s, t: t}).head().Seal.IsZero() })
		}
		// The hidden folder fills and empties by turns, so the test bounds it during 90 writes, and waits for a moment at which it is small.
		var was, written int64
		for began, shed := time.Now(), 0; shed < 8 || written < 90 || was > written/4; time.Sleep(time.Second / 2) {
			if time.Since(began) > time.Minute {
				t.Fatalf("after %d writes its tree has %d removed objects, and has shed some %d times", written, was, shed)
			}
			for _, s := range all {
				site{Site: s, t: t}.putContested("k")
				written++
			}
			removed := (site{Site: all[0], t: t}).head().State.Totals.Removed
			if removed > 35 && written <= 90 {
				t.Errorf("its tree still has %d of the %d objects", removed, written)
			}
			if removed < was {
				shed++
			}
			was = removed
		}
	})
}

// A policy keeps the newest of each branch, so without a later point, both would stay for ever.
func TestRestorePointsThatWereMadeApartGetACommonSuccessor(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t)
		heads := func(s site) (heads []catalog.Entry) {
			s.Lead().Group.Look(func(r kv.Reader) { heads = s.Catalog.Snapshots.Heads(r, id.Owner, record.PointsDataset(id.Name)) })
			return heads
		}
		a.put("k", []byte("data"))
		b.await("k", "data")
		m.Cut(m.Sites[0], m.Sites[1])
		for _, s := range []site{a, b} {
			s.must(s.Lead().Buckets.Replace(t.Context(), id, func(_ context.Context, seal record.ID, _ tree.State, _ tree.Nodes) (buckets.Next, error) {
				return buckets.Next{Points: []catalog.Point{{Seal: seal, Time: time.Now()}}}, nil
			}))
		}
		m.Heal()
		time.Sleep(20 * time.Second)
		last := heads(a)[0].ID
		time.Sleep(10 * time.Second)
		for _, s := range []site{a, b} {
			if now := heads(s); len(now) != 1 || now[0].ID != last {
				t.Errorf("%d points have no successor, and the newest went from %s to %s", len(now), last.Short(), now[0].ID.Short())
			}
		}
	})
}

func TestLiftingAHoldBringsNoDeletedVersionBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 2, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		b := a.other(1)
		time.Sleep(10 * time.Second) // The latest format comes on.
		a.put("k", []byte("good"))
		erased := a.put("k", []byte("erased"))
		a.apply(bucket.SetLegalHold{Key: "k", On: true})
		a.put("held", []byte("held"))
		b.await("held", "held")
		m.Cut(m.Sites[0], m.Sites[1])
		for _, s := range []site{a, b} {
			s.apply(bucket.SetLegalHold{Key: "k"})
		}
		b.apply(bucket.Delete{Key: "k", VersionID: erased.ID})
		a.put("from-a", []byte("a"))
		m.Heal()
		for _, s := range []site{a, b} {
			s.await("from-a", "a")
			s.await("k", "good")
		}
	})
}
