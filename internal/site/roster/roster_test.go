package roster_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestANodeCountsOnlyOnceTheTableHasWhatItsInventoryFound(t *testing.T) {
	virtual.Test(t, testANodeCountsOnlyOnceTheTableHasWhatItsInventoryFound)
}

func testANodeCountsOnlyOnceTheTableHasWhatItsInventoryFound(t *testing.T) {
	var countedAt atomic.Uint64
	countedAt.Store(1 << 60)
	rosters := map[int]*roster.Roster{}
	s := consensustest.Start(t, consensustest.Options{Setup: func(n *consensustest.Node) {
		rosters[n.Index] = roster.New(n.Group, n.Client, n.Mux, time.Minute, func() roster.Report {
			return roster.Report{Booted: 1, Counted: true, CountedAt: countedAt.Load()}
		})
		n.Go(rosters[n.Index].Run)
	}})
	var peer *roster.Node
	s.Eventually("a report", func() bool {
		peer = rosters[0].View().Node(s.Nodes[1].Group.Self().ID)
		return peer != nil && peer.Up
	})
	if peer.Counts(0) || !peer.Counts(1) {
		t.Errorf("only new shards should count on %+v", peer)
	}
	countedAt.Store(s.Nodes[0].Group.Applied())
	s.Eventually("old shards to count", func() bool { return rosters[0].View().Node(peer.ID).Counts(0) })
}

func TestAnInventoryIsAwaitedForAsLongAsTheTableCallsFor(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		began, rosters := time.Now(), map[int]*roster.Roster{}
		consensustest.Start(t, consensustest.Options{Setup: func(n *consensustest.Node) {
			rosters[n.Index] = roster.New(n.Group, n.Client, n.Mux, time.Hour, func() roster.Report {
				return roster.Report{Booted: 1, Counted: time.Since(began) > time.Minute*time.Duration(1+n.Index/2)}
			})
			n.Go(rosters[n.Index].Run)
		}})
		counting := func(v *roster.View) int { return len(v.Where(func(n *roster.Node) bool { return n.Counts(0) })) }
		if counting(rosters[0].Settled(t.Context())) > 0 {
			t.Error("a writer, who needs no old shard, waited for an inventory")
		}
		never := func(*roster.View) bool { return false }
		if counting(rosters[0].Steady(t.Context(), 1000, never)) > 0 {
			t.Error("an inventory of 1,000 packs was awaited for a minute")
		}
		if v := rosters[0].Steady(t.Context(), 12e6, func(v *roster.View) bool { return counting(v) >= 2 }); counting(v) != 2 {
			t.Errorf("a caller who needed two nodes waited for %d", counting(v))
		}
		if v := rosters[0].Steady(t.Context(), 12e6, never); counting(v) < len(v.Nodes) {
			t.Errorf("an inventory of 12 million packs was given up after %v", time.Since(began))
		}
	})
}
