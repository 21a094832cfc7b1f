package buckets_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

// keep makes a restore point, and holds it.
func (s site) keep() record.ID {
	meshtest.Ask(s.Site, api.MakeBucketPoint, named)
	points := s.points()
	point := points[len(points)-1].ID
	meshtest.Ask(s.Site, api.Hold, api.IDs{IDs: []record.ID{point}})
	return point
}

func (s site) revert(point record.ID) (*api.RevertedBucket, error) {
	return api.RevertBucket.Call(s.t.Context(), s.Admin, s.Follower().Addr, &api.RevertBucketRequest{Point: point.String()})
}

func TestARevertGoesByTheWritesOfEverySite(t *testing.T) {
	for name, c := range map[string]struct {
		lags         func(b site)
		cut, refused bool
	}{
		"the attack's last write is not sealed": {lags: func(b site) { time.AfterFunc(3*time.Second, b.holdSeals()) }},
		"the attack's data is on its way":       {lags: site.sendNoData, refused: true},
		"the attacked site is cut off":          {lags: func(site) {}, cut: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			a, m := start(t, 2, bucket.Settings{})
			b := a.other(1)
			a.put("k", []byte("good"))
			point := a.keep()
			b.await("k", "good")
			if c.lags(b); c.cut {
				m.Cut(m.Sites[0], m.Sites[1])
			}
			b.put("k", noise(1, 10_000))
			switch done, err := a.revert(point); {
			case c.refused:
				if rpc.CodeOf(err) != rpc.Conflict {
					t.Errorf("the revert gives %+v, %v", done, err)
				}
			case err != nil || slices.Contains(done.Unheard, b.Catalog.Site) != c.cut:
				t.Errorf("the revert gives %+v, %v", done, err)
			case !c.cut:
				b.await("k", "good")
			}
		})
	}
}

func TestASlowReplacementBesideWritesEndsOrIsRefused(t *testing.T) {
	for takes, ends := range map[time.Duration]bool{10 * time.Second: true, time.Minute: false} {
		virtual.Run(t, takes.String(), func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			outcome, began := make(chan error, 1), time.Now()
			slow := func(ctx context.Context, _ record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
				time.Sleep(takes)
				return withForeignWrite(ctx, state, nodes, "theirs")
			}
			go func() { outcome <- s.Lead().Buckets.Replace(t.Context(), id, slow) }()
			for ; len(outcome) == 0; time.Sleep(time.Second) {
				s.put("k", nil)
			}
			if err := <-outcome; (err == nil) != ends || time.Since(began) > 3*takes {
				t.Errorf("after %v it gives %v", time.Since(began), err)
			}
		})
	}
}

func TestARevertLeavesOutOnlyTheLocksOfARepository(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		lock := "/locks/" + strings.Repeat("a", 64)
		for _, key := range []string{"restic/config", "restic" + lock, "other" + lock} {
			s.apply(putOf(key, "etag"))
		}
		point := s.keep()
		s.apply(bucket.Delete{Key: "restic" + lock})
		s.apply(bucket.Delete{Key: "other" + lock})
		if _, err := s.revert(point); err != nil || s.etagOf("restic"+lock) != "" || s.etagOf("other"+lock) == "" {
			t.Errorf("restic's lock is %q, and the other object %q: %v", s.etagOf("restic"+lock), s.etagOf("other"+lock), err)
		}
	})
}

func TestARevertKeepsTheNullVersionAndIsAChangeForDates(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled})
		s.apply(putOf("k", "good"))
		point := s.keep()
		s.apply(bucket.SetVersioning{Versioning: bucket.Suspended})
		time.Sleep(2 * time.Second)
		ruined := s.apply(putOf("k", "ruined")).Add
		time.Sleep(2 * time.Second)
		_, err := s.revert(point)
		s.must(err)
		s.must(s.Follower().Buckets.Read(t.Context(), id, func(v bucket.View) error {
			if null, err := bucket.Lookup(v, "k", bucket.NullID); null.ETag != "ruined" {
				t.Errorf("the null version is %+v: %v", null, err)
			}
			good, err := bucket.Lookup(v, "k", "")
			for date, want := range map[time.Time]error{ruined.LastModified(): nil, good.LastModified(): s3err.NotModified} {
				if got := (bucket.ReadCondition{IfModifiedSince: date}).Check(good); !errors.Is(got, want) {
					t.Errorf("a reader with the date %v gets %v", date, got)
				}
			}
			return err
		}))
	})
}

func TestARevertToAnEmptyPointBringsTheBucketBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		point := s.keep()
		s.apply(bucket.RemoveBucket{})
		_, err := s.revert(point)
		s.must(err)
		s.put("k", nil)
	})
}

func TestARevertNamesASiteThatIsDownWithWritesThatHadNotCrossed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 2, bucket.Settings{})
		b := a.other(1)
		a.put("k", []byte("good"))
		point := a.keep()
		b.await("k", "good")
		b.put("k", []byte("spoilt"))
		a.await("k", "spoilt")
		b.sendNoData()
		b.put("large", noise(1, 1<<20))
		b.awaitSeal()
		a.Eventually("the seal's record", func() bool {
			_, known := a.Lookup(b.head().Seal)
			return known
		})
		m.Cut(m.Sites[0], m.Sites[1])
		if done, err := a.revert(point); err != nil || !slices.Equal(done.Unheard, []string{b.Catalog.Site}) {
			t.Fatalf("the revert gives %+v, %v", done, err)
		}
		a.has("k", []byte("good"))
		a.Intercept(nil)
		b.Intercept(nil)
		m.Heal()
		b.await("k", "good")
	})
}

func TestARevertTakesBackTheWritesThatWaitBehindALostObject(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.awaitFormat()
		s.put("good", noise(2, 100))
		point, doomed := s.keep(), noise(1, 3000)
		release := s.holdSeals()
		v := s.put("doomed", doomed)
		s.lose(doomed)
		s.put("good", noise(3, 100))
		s.put("later", noise(4, 100))
		release()
		s.awaitLost(v)

		if done, err := s.revert(point); err != nil || done.Changed != 3 {
			t.Fatalf("the revert gives %+v, %v", done, err)
		}
		s.has("good", noise(2, 100))
		if objects, _ := new(s.head()).Totals(); objects != 1 {
			t.Errorf("the bucket has %d objects", objects)
		}
		if !slices.ContainsFunc(s.points(), func(p api.BucketPoint) bool {
			opened := bucket.ID{Owner: id.Owner, Name: "point-" + p.ID.Short()}
			meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: p.ID.String(), As: opened.Name, Removed: true})
			got, _ := s.getFrom(s.Follower(), opened, "later")
			return bytes.Equal(got, noise(4, 100))
		}) {
			t.Error("no restore point has the write that had waited")
		}
		s.put("next", noise(5, 100))
		s.awaitSeal()
		s.has("next", noise(5, 100))
		s.isWhole()
	})
}

func TestASiteWhoseWritesWaitBehindALostObjectRevertsAfterAnother(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 2, bucket.Settings{})
		b, doomed := a.other(1), noise(1, 3000)
		a.awaitFormat()
		a.put("good", []byte("good"))
		point := a.keep()
		release := a.holdSeals() // So its pack has no nodes of the tree.
		v := a.put("doomed", doomed)
		time.Sleep(20 * time.Second)
		release()
		b.await(v.Key, string(doomed))
		m.Cut(m.Sites[0], m.Sites[1])
		a.lose(doomed)
		b.lose(doomed)
		a.put("good", []byte("spoilt"))
		m.Heal()
		time.Sleep(time.Minute)
		a.awaitLost(v)

		if done, err := b.revert(point); err != nil || !slices.Equal(done.Unheard, []string{a.Catalog.Site}) {
			t.Fatalf("the first revert gives %+v, %v", done, err)
		}
		b.put("meanwhile", nil)
		if done, err := a.revert(point); err != nil || len(done.Unheard) > 0 {
			t.Fatalf("the second gives %+v, %v", done, err)
		}
		for _, s := range []site{a, b} {
			s.Eventually("the bucket to have one object", func() bool { return s.head().State.Totals.Objects == 1 })
			s.await("good", "good")
		}
	})
}
