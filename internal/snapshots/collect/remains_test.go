package collect

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteThatNeverListedADamagedSnapshotKeepsAndSuppliesItsChunks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := start(t, options{sites: 2})
		a, b := sites[0], sites[1]
		file, rest, garbage := fresh(5), fresh(1), fresh(5)
		a.write(slices.Concat(file, rest))
		b.write(file)
		b.write(garbage)
		b.Intercept(meshtest.Refuse(settlePath))
		snap := a.backup(file, rest)
		a.destroy(file[0].Name, 3)
		a.check(true)
		b.Eventually("b to hear of the damage", func() bool {
			e, _ := b.Lookup(snap.ID)
			return len(e.Damaged) == 1
		})

		m.Cut(a.Site.Site, b.Site.Site)
		if got := b.gc(); b.stored(file) != len(file) || !slices.Contains(got.WaitingFor, "a") {
			t.Fatalf("cut off, b keeps %d of the last copies: %+v", b.stored(file), got)
		}
		m.Heal()
		b.Eventually("b to free its garbage", func() bool { b.gc(); return b.stored(garbage) == 0 })
		if kept := b.stored(file); kept != len(file) {
			t.Fatalf("b keeps %d of the last copies", kept)
		}

		b.write(rest)
		a.AwaitListed(snap, 1)
		a.Restore(snap)
	})
}

func TestACollectionThatWaitsForAnotherSitesDisksSaysSo(t *testing.T) {
	o, report := obstacles{unheard: []string{"a"}}, api.Collection{}
	o.block(catalog.Entry{Damaged: []string{"a"}})
	if o.explain(&report, func(string) bool { return true }); !strings.Contains(report.Problem, "away at [a]") {
		t.Error(report.Problem)
	}
}

func TestADrainWaitsForNoCollectionToGiveUpNeedlessRemains(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{nodes: 4})
		garbage := fresh(20)
		s.write(garbage)
		s.ruin(garbage[0].Name)
		holder := slices.IndexFunc(s.Nodes, func(n *consensustest.Node) bool { return s.leader().Repair.RemainsOn(n.Group.Self().ID) > 0 })
		leaver, before := s.Nodes[holder].Group.Self(), s.leader().Collector.Last()
		meshtest.Must(t, s.leader().Group.Drain(t.Context(), leaver.Name, true))
		s.Eventually("the drain", func() bool { return s.leader().Repair.Drained(leaver.ID) })
		if last := s.leader().Collector.Last(); last != nil && (before == nil || !last.Time.Equal(before.Time)) {
			t.Error("a collection has run, so the test shows nothing")
		}
	})
}
