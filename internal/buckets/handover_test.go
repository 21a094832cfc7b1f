package buckets_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/across"
	"github.com/meshvault/meshvault/internal/buckets/census"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/test/virtual"
)

func (s site) makeManySeals() {
	for range buckets.ManySeals {
		s.put("k", nil)
		s.must(s.Lead().Buckets.Seal(s.t.Context(), id))
	}
}

func (s site) status() *api.SiteStatus {
	n, said := s.Lead(), &api.SiteStatus{Site: s.Catalog.Site}
	s.must(status.Catalog(n.Group, s.Catalog, n.Gossip, n.Expiry)(s.t.Context(), said))
	return said
}

// onlyAt returns what the site's status has under ONLY THERE for another.
func (s site) onlyAt(other site) int64 {
	said := s.status()
	return said.Peers[slices.IndexFunc(said.Peers, func(p api.PeerStatus) bool { return p.Site == other.Catalog.Site })].OnlyThere
}

// lagOf returns how far the site takes another to be behind.
func (s site) lagOf(other site) (lag time.Duration) {
	s.View(func(r kv.Reader) { lag = across.Standing(r, s.Catalog, id, time.Now()).Behind[other.Catalog.Site] })
	return lag
}

func TestAnAbsentSiteDoesNotKeepWritesFromTheOthers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 3, bucket.Settings{})
		m.Cut(m.Sites[2], m.Sites[0], m.Sites[1])
		for range 5 {
			a.makeManySeals()
		}
		a.other(2).put("apart", []byte("apart"))
		for _, key := range []string{"first", "second", "third"} {
			a.put(key, []byte(key))
			time.Sleep(buckets.SealAwaited + 2*time.Second)
			a.other(1).has(key, []byte(key))
		}
		m.Heal()
		a.await("apart", "apart")
		a.other(2).await("third", "third")
		a.Eventually("all seals but one to expire", func() (done bool) {
			a.View(func(r kv.Reader) { done = len(slices.Collect(a.Catalog.Buckets.Seals(r, id.Owner, id.Name))) == 1 })
			return done
		})
	})
}

func TestALongCutLeavesNoHugeSeals(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 2, bucket.Settings{})
		m.Cut(m.Sites[0], m.Sites[1])
		a.makeManySeals()
		for i := range byte(2) {
			a.put(string('a'+i), noise(i, buckets.StepBytes))
			time.Sleep(buckets.SealAwaited + 2*time.Second)
			if !new(a.head()).IsSealed() {
				t.Error("a step's worth of objects waits for its seal")
			}
		}
	})
}

func TestOldMachinesSealTheirLastWritesBeforeTheyMayBeStopped(t *testing.T) {
	standDown := func(c *catalog.Catalog) consensus.Command[machines.Succession, rpc.Empty] {
		return consensus.Change("test.stand-down", func(tx kv.Tx, s *machines.Succession) error {
			c.Log.Succeed(tx, s, 0)
			return nil
		})
	}
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Sites: 2, Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{standDown(c)} }})
		old, b := site{Site: all[0], t: t}, site{Site: all[1], t: t}
		old.Eventually("the bucket", func() bool { return old.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		b.Eventually("its copy", func() bool { return b.head().Exists })
		release := old.holdSeals()
		old.put("last", nil)
		_, err := standDown(old.Catalog).Propose(t.Context(), old.Lead().Group, &machines.Succession{StandDown: &machines.Former{Site: old.Catalog.Site}})
		old.must(err)
		time.Sleep(10 * time.Second)
		if said := strings.Join(old.status().Problems, "; "); !strings.Contains(said, "keep them running") {
			t.Errorf("the old machines say: %s", said)
		}
		release()
		old.awaitSeal()
		b.Eventually("the seal's record", func() bool {
			_, known := b.Lookup(old.head().Seal)
			return known
		})
	})
}

func TestUnsealedWritesCountAsOnlyThere(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, _ := startTwo(t)
		release := a.holdSeals()
		a.put("k", []byte("data"))
		time.Sleep(10 * time.Second)
		if b.onlyAt(a) == 0 {
			t.Error("the site may be wiped, says the other's status")
		}
		release()
		b.Eventually("nothing to be only there", func() bool { return b.onlyAt(a) == 0 })
		b.await("k", "data")
	})
}

func TestARetiredSiteHandsOverItsUnsealedWrites(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t)
		m.Cut(m.Sites[0], m.Sites[1])
		meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{b.Catalog.Site}})
		release := b.holdSeals()
		b.put("last", []byte("last"))
		m.Heal()
		b.Eventually("the site to learn that it is retired", func() (knows bool) {
			b.View(func(r kv.Reader) { knows = b.Catalog.Mesh.LeftBehind(r) })
			return knows
		})
		if _, err := api.Lost.Call(t.Context(), a.Admin, a.Follower().Addr, &api.LostRequest{}); rpc.CodeOf(err) != rpc.Rebuilding {
			t.Errorf("asking what is lost, while a write is only at the retired site: %v", err)
		}
		release()
		a.await("last", "last")
		if _, err := b.tryPut("new", nil); err == nil {
			t.Error("the retired site has taken a write")
		}
		a.Eventually("nothing to be lost", func() bool { return len(meshtest.Ask(a.Site, api.Lost, api.LostRequest{}).Snapshots) == 0 })
	})
}

func TestEverySiteKnowsWhichOthersLackWhatItShows(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, m := start(t, 3, bucket.Settings{})
		b, c := a.other(1), a.other(2)
		c.Eventually("the bucket", func() bool { return c.head().Exists && a.lagOf(c)+b.lagOf(c) == 0 })
		time.Sleep(30 * time.Second)
		m.Cut(m.Sites[2], m.Sites[0], m.Sites[1])
		began := time.Now()
		for _, key := range []string{"first", "second"} {
			a.put(key, []byte(key))
			b.await(key, key)
			time.Sleep(10 * time.Second)
		}
		for _, s := range []site{a, b} {
			if lag := s.lagOf(c); (lag - time.Since(began)).Abs() > 2*time.Second {
				t.Errorf("site %s says that the absent site is %v behind, and not %v", s.Catalog.Site, lag, time.Since(began))
			}
		}
		m.Heal()
		a.Eventually("no site to be behind", func() bool { return a.lagOf(c)+b.lagOf(c)+a.lagOf(b)+c.lagOf(a) == 0 })
	})
}

func TestTheReportIsGivenABucketOfWhichNothingHasArrived(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, all := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"replicate"}})
		a, b := all[0], all[1]
		a.Eventually("the bucket", func() bool { return a.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
		var given []api.Bucket
		c := census.Census{Catalog: b.Catalog, Journal: b.Lead().Buckets.Journal}
		b.Eventually("its record", func() bool {
			b.View(func(r kv.Reader) { given = slices.Collect(c.All(r, "", time.Now())) })
			return len(given) > 0
		})
		if got := given[0]; !slices.Equal(slices.Concat(got.Awaited...), []string{"a"}) || got.Behind["b"] == 0 || got.Behind["a"] != 0 {
			t.Errorf("the bucket is %+v", got)
		}
	})
}

func TestSitesThatHaveRetiredEachOtherKeepTheSealsThatAreOnTheirWay(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startTwo(t)
		m.Cut(m.Sites[0], m.Sites[1])
		meshtest.Ask(a.Site, api.RetireSites, api.RetireRequest{Sites: []string{b.Catalog.Site}})
		meshtest.Ask(b.Site, api.RetireSites, api.RetireRequest{Sites: []string{a.Catalog.Site}})
		m.Heal()
		a.Eventually("the sites to meet", func() (met bool) {
			a.View(func(r kv.Reader) { met = members.Retired(r)[a.Catalog.Site] })
			return met
		})
		m.Cut(m.Sites[0], m.Sites[1]) // This stands for a slow link.
		a.put("large", noise(1, 100_000))
		a.awaitSeal()
		step := a.head().Seal
		a.put("next", nil)
		time.Sleep(3 * time.Second)
		if e, known := a.Lookup(step); !known || e.Expired() {
			t.Error("the seal has expired under its transfer")
		}
	})
}
