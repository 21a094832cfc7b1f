package upgrade_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/upgrade"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

const old, next = version.Latest - 1, version.Latest

// world is three sites, of which each node may read the next format.
type world struct {
	*gossiptest.Mesh
	t       *testing.T
	a, b, c *gossiptest.Site
	reads   map[string]version.Format
}

func start(t *testing.T) world { return startAt(t, old) }

func startAt(t *testing.T, first version.Format) world {
	reads := map[string]version.Format{}
	m := gossiptest.Start(t, gossiptest.Options{
		Sites:     []string{"a", "b", "c"},
		Commands:  upgrade.Commands,
		Configure: func(_ int, cfg *consensus.Config) { cfg.Latest = max(first, reads[cfg.Self.Name]) },
		Setup: func(s *gossiptest.Site, n *consensustest.Node, _ *gossip.Gossip) {
			n.Go(upgrade.Service{Group: n.Group, Catalog: s.Catalog, Log: slog.New(slog.DiscardHandler)}.Run)
		},
	})
	return world{m, t, m.Sites[0], m.Sites[1], m.Sites[2], reads}
}

func (w world) upgrade(sites ...*gossiptest.Site) {
	for _, s := range sites {
		for i, n := range s.Nodes {
			w.reads[n.Name] = next
			s.Restart(i)
		}
	}
}

// upgradeStopped is upgrade for sites that skip a release.
func (w world) upgradeStopped(sites ...*gossiptest.Site) {
	for _, s := range sites {
		for _, n := range s.Nodes {
			w.reads[n.Name] = next
		}
		s.Kill(0, 1, 2)
		s.Restart(0, 1, 2)
	}
}

func (w world) rebuildAsOld(s *gossiptest.Site) {
	for i, n := range s.Nodes {
		w.reads[n.Name] = old
		s.Wipe(i)
	}
	s.Restart(0, 1, 2)
}

// settle is far longer than any step takes, in virtual time.
func settle() { time.Sleep(30 * time.Second) }

func (w world) demand(inSite, betweenSites version.Format, sites ...*gossiptest.Site) {
	w.t.Helper()
	settle()
	for _, s := range sites {
		s.View(func(r kv.Reader) {
			if p := upgrade.ProgressOf(s.Catalog, r); p.InSite != inSite || p.BetweenSites != betweenSites {
				w.t.Errorf("site %s is at %+v, and should have formats %d and %d on", s.Catalog.Site, p, inSite, betweenSites)
			}
		})
	}
}

func knows(s *gossiptest.Site, id record.ID) bool {
	settle()
	_, known := s.Lookup(id)
	return known
}

func TestAFormatWaitsForASiteThatIsCutOff(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := start(t)
		settle()
		w.Cut(w.c, w.a, w.b)
		w.upgrade(w.Sites...)
		w.demand(next, old, w.Sites...)
		w.Heal()
		w.Cut(w.c, w.a)
		w.demand(next, next, w.Sites...)
	})
}

func TestASiteThatIsRebuiltWithTheOldProgramTakesItsWordBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := start(t)
		w.upgrade(w.a, w.c)
		w.demand(next, old, w.a, w.c)
		w.rebuildAsOld(w.c)
		w.demand(old, old, w.c)
		w.upgrade(w.b)
		w.demand(next, old, w.a, w.b)
	})
}

func TestAnOldSiteTakesNoRecordFromAfterAFormatByAnyPath(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := start(t)
		before := w.a.Commit("before", time.Now())
		w.upgrade(w.Sites...)
		w.demand(next, next, w.Sites...)
		after := w.a.Commit("after", time.Now())

		w.Cut(w.c, w.a)
		w.rebuildAsOld(w.c)
		if !knows(w.c, before) || knows(w.c, after) {
			t.Fatal("the old site should have been relayed only the record from before the format")
		}
		w.Heal()
		own := w.c.Commit("own", time.Now())
		if !knows(w.a, own) || knows(w.c, after) {
			t.Fatal("the old site should give its records, and still take none")
		}
		w.upgrade(w.c)
		w.demand(next, next, w.Sites...)
		if !knows(w.c, after) {
			t.Fatal("the upgraded site has not caught up")
		}
	})
}

func TestASiteThatIsTwoReleasesBehindTakesNoRecordUntilItsUpgrade(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := startAt(t, old-1)
		w.upgradeStopped(w.a, w.b)
		w.demand(next, old, w.a, w.b)
		after, own := w.a.Commit("after", time.Now()), w.c.Commit("own", time.Now())
		if !knows(w.b, after) || !knows(w.a, own) || knows(w.c, after) {
			t.Fatal("the old site should give its records, and take none")
		}
		w.upgradeStopped(w.c)
		w.demand(next, next, w.Sites...)
		if !knows(w.c, after) {
			t.Fatal("the upgraded site has not caught up")
		}
	})
}
