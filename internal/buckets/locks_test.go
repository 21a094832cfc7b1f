package buckets_test

import (
	"errors"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASlowClockShortensNoLock(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 2, bucket.Settings{Versioning: bucket.Enabled, Locking: true, Default: bucket.DefaultRetention{Mode: bucket.Compliance, Days: 2}})
		b := a.other(1)
		run := func(d time.Duration) { a.skipped.Add(int64(d)) }
		run(100 * time.Hour)
		m.Cut(m.Sites[0], m.Sites[1])
		a.ahead.Store(int64(-72 * time.Hour))
		remove := bucket.Delete{Key: "k", VersionID: a.put("k", []byte("k")).ID}
		a.awaitSeal()
		a.ahead.Store(0)
		m.Heal()
		b.await("k", "k")
		refused := func(when string) {
			t.Helper()
			for _, s := range []site{b, a} {
				for _, change := range []bucket.Change{remove, bucket.SetRetention{Key: "k"}} {
					if _, err := s.try(s.Follower(), change); !errors.Is(err, s3err.AccessDenied) {
						t.Fatalf("%s, %T at %s: %v", when, change, s.Catalog.Site, err)
					}
				}
			}
		}
		refused("at once")
		run(24 * time.Hour)
		// Each of these replaces the lock, and must pass on what is left of it: no less, and no more.
		b.apply(bucket.SetRetention{Key: "k", Retention: bucket.Retention{Mode: bucket.Compliance, Until: time.Now().Add(125 * time.Hour)}})
		b.apply(bucket.SetLegalHold{Key: "k"})
		b.put("end", []byte("end"))
		a.await("end", "end")
		run(23 * time.Hour)
		refused("an hour before its end")
		run(time.Hour + time.Minute)
		a.apply(remove)
	})
}

func TestTheMeshsLongestLockBindsBuckets(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, m := start(t, 1, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		req := &api.LongestLockRequest{Length: 48 * time.Hour}
		if _, err := api.SetLongestLock.Call(t.Context(), s.Admin, s.Lead().Addr, req); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("an administrator's profile got %v", err)
		}
		_, err := api.SetLongestLock.Call(t.Context(), m.Client(m.Node("a", "kit"), rpc.Options{}), s.Lead().Addr, req)
		s.must(err)
		for hours, want := range map[int]error{47: nil, 49: s3err.InvalidRetentionPeriod} {
			lock := bucket.Lock{Retention: bucket.Retention{Mode: bucket.Compliance, Until: time.Now().Add(time.Duration(hours) * time.Hour)}}
			if _, err := s.try(s.Follower(), bucket.Put{Key: "k", Lock: lock}); !errors.Is(err, want) {
				t.Errorf("a lock of %d hours: %v", hours, err)
			}
		}
	})
}

func TestADefaultRetentionIsCutToTheLongestLock(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, m := start(t, 1, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		s.apply(bucket.EnableLocking{Default: bucket.DefaultRetention{Mode: bucket.Compliance, Days: 365}})
		for _, longest := range []time.Duration{48 * time.Hour, 0} {
			_, err := api.SetLongestLock.Call(t.Context(), m.Client(m.Node("a", "kit"), rpc.Options{}), s.Lead().Addr, &api.LongestLockRequest{Length: longest})
			s.must(err)
			lock := s.apply(bucket.Put{Key: "k"}).Add.Lock
			if max(time.Until(lock.Until), 0).Round(time.Hour) != longest || lock.Length > longest {
				t.Errorf("with a longest lock of %s, an object has %+v", longest, lock)
			}
		}
	})
}
