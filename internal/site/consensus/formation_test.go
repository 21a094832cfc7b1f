package consensus_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/test/virtual"
)

func TestAnEmptyNodePassesOnWhatTheSiteWaitsFor(t *testing.T) {
	virtual.Test(t, testAnEmptyNodePassesOnWhatTheSiteWaitsFor)
}

func testAnEmptyNodePassesOnWhatTheSiteWaitsFor(t *testing.T) {
	s := start(t, 3)
	write(t, s.Nodes[2], "k", "v")
	s.Kill(0, 1, 2)
	s.Wipe(0)
	s.Wipe(1)
	for i := range s.Nodes {
		s.Boot(i)
	}
	for i := range s.Nodes {
		expectBlocked(s, i, "node recover --without site-1,site-2")
	}
}

func TestNodesWithDataOutlastASiteThatFormedWithoutThem(t *testing.T) {
	virtual.Test(t, testNodesWithDataOutlastASiteThatFormedWithoutThem)
}

func testNodesWithDataOutlastASiteThatFormedWithoutThem(t *testing.T) {
	s := start(t, 3)
	later := []int{s.Add(), s.Add(), s.Add(), s.Add()}
	write(t, s.Nodes[3], "k", "v")
	expectEverywhere(t, s, "k", "v")
	s.Kill(0, 1, 2, 3, 4, 5, 6)
	for i := range 3 {
		s.Wipe(i)
	}
	s.Restart(0, 1, 2)
	for range 3 { // Each sync makes the state before it durable.
		write(t, s.Nodes[0], "k", "afresh")
	}
	for _, i := range later {
		s.Boot(i)
	}
	for _, i := range later {
		expectBlocked(s, i, "keeps its data")
	}
	s.Eventually("the new site to know", func() bool { return strings.Contains(s.Leader().Group.LeftOut(), "site-4, site-5, site-6, site-7") })

	// After a power cut, neither life of the site displaces the other.
	s.Kill(0, 1, 2)
	s.Boot(0)
	s.Boot(1)
	expectBlocked(s, later[0], "site-1, site-2 are from another life")

	s.Kill(0, 1)
	for i := range 3 {
		s.SetDisk(i, vfs.NewCrashableMem())
	}
	// The founders listen only briefly for others, so the last starts once the first has heard them.
	s.Boot(0)
	s.Boot(1)
	s.Eventually("the first to hear the others", func() bool { return len(s.Nodes[0].Group.InReach()) == len(later)+1 })
	s.Boot(2)
	s.Eventually("the founders to meet", func() bool { return len(s.Nodes[0].Group.InReach()) == len(later)+2 })
	expectBlocked(s, 0, "waits for")
	s.Eventually("the earlier life to go on", func() bool {
		return s.Nodes[later[0]].Group.Recover(patiently(t), []string{"site-1", "site-2", "site-3"}) == nil
	})
	s.Settle()
	expectEverywhere(t, s, "k", "v")
}
