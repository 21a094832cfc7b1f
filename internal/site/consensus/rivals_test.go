package consensus_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

// writeDurably leaves a value in the state that every running node has on its disk.
func writeDurably(t *testing.T, s *consensustest.Site, value string) {
	t.Helper()
	for _, key := range []string{"k", "sync", "again"} { // Each sync makes the state before it durable.
		write(t, s.Leader(), key, value)
		expectEverywhere(t, s, key, value)
	}
}

func boot(s *consensustest.Site, nodes ...int) {
	for _, i := range nodes {
		s.Boot(i)
	}
}

// outgrow adds six nodes to a site of three, and leaves all stopped, and the six able to restart it alone.
func outgrow(t *testing.T, s *consensustest.Site) (added []int) {
	t.Helper()
	added = []int{s.Add(), s.Add(), s.Add(), s.Add(), s.Add(), s.Add()}
	for i := range 2 {
		s.Kill(i)
		s.Eventually("its vote to move", func() bool {
			voters := votersOf(s.Leader())
			return len(voters) == 7 && !slices.Contains(voters, s.Nodes[i].Name)
		})
	}
	voters := append([]int{2}, added...)
	s.Kill(voters...)
	s.Restart(voters...)
	writeDurably(t, s, "grown")
	s.Kill(voters...)
	return added
}

func hasty(t *testing.T) consensustest.Options {
	o := options(t, 3)
	o.VoterAbsence, o.ColdPatience = 100*time.Millisecond, time.Second
	return o
}

func TestAnEmptyNodeOfARebuiltSiteDoesNotJoinTheOldMachines(t *testing.T) {
	virtual.Test(t, testAnEmptyNodeOfARebuiltSiteDoesNotJoinTheOldMachines)
}

func testAnEmptyNodeOfARebuiltSiteDoesNotJoinTheOldMachines(t *testing.T) {
	var installation int64
	o := hasty(t)
	o.Configure = func(i int, cfg *consensus.Config) {
		if i < 3 {
			cfg.Installation = installation
		}
	}
	s := consensustest.Start(t, o)
	old := outgrow(t, s)
	installation = 7
	for i := range 3 {
		s.Wipe(i)
	}
	s.Restart(0, 1, 2)
	writeDurably(t, s, "rebuilt")
	life := s.Nodes[0].Group.Lineage()
	s.Kill(0, 1, 2)
	s.Wipe(0)

	s.Restart(old...)
	s.Boot(0)
	expectBlocked(s, 0, "a rebuild lies between this node and site-4, site-5, site-6, site-7, site-8, site-9")
	boot(s, 1, 2)
	s.Eventually("it to join the rebuilt site", func() bool { return s.Nodes[0].Group.Lineage() == life })

	// Emptying the rebuilt site gives it up, even if one of its nodes stays down.
	s.Kill(0, 1, 2)
	s.Wipe(0)
	s.Wipe(1)
	s.Restart(0, 1)
	expectEverywhere(t, s, "k", "grown")
}

func TestALaterHistoryDoesNotUndoWhatARolledBackSiteHasCommitted(t *testing.T) {
	virtual.Test(t, testALaterHistoryDoesNotUndoWhatARolledBackSiteHasCommitted)
}

func testALaterHistoryDoesNotUndoWhatARolledBackSiteHasCommitted(t *testing.T) {
	s := consensustest.Start(t, options(t, 3))
	writeDurably(t, s, "copied")
	copies := []*vfs.MemFS{s.CopyDisk(0), s.CopyDisk(1), s.CopyDisk(2)}
	others := []string{"site-1", "site-2"}
	s.Kill(0, 1)
	expectBlocked(s, 2, "site-1, site-2")
	check(t, s.Nodes[2].Group.Recover(patiently(t), others))
	writeDurably(t, s, "recovered")
	recovered := s.CopyDisk(2)
	for i, disk := range copies {
		s.SetDisk(i, disk)
	}
	s.Restart(0, 1, 2)
	writeDurably(t, s, "rolled back")

	s.Kill(0, 1, 2)
	s.SetDisk(2, recovered)
	boot(s, 2, 0)
	expectBlocked(s, 2, "site-1 are from another life")
	s.Boot(1)
	expectBlocked(s, 0, "site-1, site-2 are from another life")

	if err := s.Nodes[0].Group.Recover(patiently(t), others); rpc.CodeOf(err) != rpc.Unavailable {
		t.Fatalf("a node that is to be given up answers: %v", err)
	}
	done, g, ctx := make(chan error, 1), s.Nodes[2].Group, patiently(t)
	go func() { done <- g.Recover(ctx, others) }()
	for i := range 2 {
		s.Eventually("the refusal", func() bool { return errors.Is(s.Nodes[i].Group.Err(), consensus.ErrDiverged) })
		s.Wipe(i)
		s.Boot(i)
	}
	check(t, <-done)
	s.Settle()
	expectEverywhere(t, s, "k", "recovered")
}

func TestNodesAddedAfterTheCopyDoNotUndoWhatARolledBackSiteHasCommitted(t *testing.T) {
	virtual.Test(t, testNodesAddedAfterTheCopyDoNotUndoWhatARolledBackSiteHasCommitted)
}

func testNodesAddedAfterTheCopyDoNotUndoWhatARolledBackSiteHasCommitted(t *testing.T) {
	s := consensustest.Start(t, hasty(t))
	writeDurably(t, s, "copied")
	copies := []*vfs.MemFS{s.CopyDisk(0), s.CopyDisk(1), s.CopyDisk(2)}
	added := outgrow(t, s)
	for i, disk := range copies {
		s.SetDisk(i, disk)
	}
	s.Restart(0, 1, 2)
	writeDurably(t, s, "rolled back")
	s.Kill(0, 1, 2)

	s.Restart(added...)
	for i := range 3 {
		s.Boot(i)
		expectBlocked(s, i, "keeps its data")
	}
	s.Eventually("the leader to say so", func() bool { return strings.Contains(s.Leader().Group.LeftOut(), "site-1, site-2, site-3 are from") })
	s.Kill(added...)
	s.Settle()
	expectEverywhere(t, s, "k", "rolled back")
}
