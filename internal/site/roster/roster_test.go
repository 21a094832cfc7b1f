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
