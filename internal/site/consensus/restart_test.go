package consensus_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

// expectStuck checks that the running nodes commit and vouch for nothing, for
// longer than an election or a cold start takes.
func expectStuck(t *testing.T, s *consensustest.Site) {
	t.Helper()
	ctx := within(t, 3*time.Second)
	var tries sync.WaitGroup
	for _, n := range s.Running() {
		tries.Go(func() {
			if _, err := n.Group.Barrier(ctx); rpc.CodeOf(err) != rpc.Unavailable {
				t.Errorf("%s answered a read: %v", n.Name, err)
			}
		})
	}
	tries.Wait()
}

func expectBlocked(s *consensustest.Site, i int, text string) {
	s.Eventually(fmt.Sprintf("node %d to say %q", i, text), func() bool { return strings.Contains(s.Nodes[i].Group.Blocked(), text) })
}

func TestASiteFormsOnlyWithAllItsNodes(t *testing.T) {
	virtual.Test(t, testASiteFormsOnlyWithAllItsNodes)
}

func testASiteFormsOnlyWithAllItsNodes(t *testing.T) {
	s := consensustest.New(t, options(t, 3))
	s.Boot(0)
	s.Boot(1)
	expectStuck(t, s)
	expectBlocked(s, 1, "waiting for site-3")
	s.Restart(2)
	expectColdStarts(t, s, 1)
}

func TestARollingRestartNeedsNoColdStart(t *testing.T) {
	virtual.Test(t, testARollingRestartNeedsNoColdStart)
}

func testARollingRestartNeedsNoColdStart(t *testing.T) {
	s := start(t, 3)
	for i := range 6 {
		write(t, s.Nodes[i%3], "k", fmt.Sprint(i))
		s.Restart(i % 3)
		expectEverywhere(t, s, "k", fmt.Sprint(i))
	}
	expectColdStarts(t, s, 1)
}

func TestAnEmptyDiskReplacesTheMemberOfItsName(t *testing.T) {
	virtual.Test(t, testAnEmptyDiskReplacesTheMemberOfItsName)
}

func testAnEmptyDiskReplacesTheMemberOfItsName(t *testing.T) {
	s := start(t, 3)
	a, _, _ := roles(s)
	write(t, s.Nodes[a], "k", "v")
	old := s.Nodes[a].Group.Self()
	s.Wipe(a)
	s.Restart(a)
	expectEverywhere(t, s, "k", "v")
	now := s.Nodes[a].Group.Self()
	if members := s.Leader().Group.Members(); now.ID == old.ID || !now.Voter || len(members) != 3 || members[a] != now {
		t.Errorf("was %+v, is %+v, among %+v", old, now, members)
	}
}

// The leader has seen the node acknowledge entries that its old disk lacks. Plain
// Raft would tell it to commit past the end of its log, and never send them again.
func TestAnOldDiskCatchesUpUnderTheSameLeader(t *testing.T) {
	virtual.Test(t, testAnOldDiskCatchesUpUnderTheSameLeader)
}

func testAnOldDiskCatchesUpUnderTheSameLeader(t *testing.T) {
	s := start(t, 3)
	a, b, _ := roles(s)
	old, id := s.CopyDisk(b), s.Nodes[b].Group.Self().ID
	write(t, s.Nodes[b], "k", "v")
	s.SetDisk(b, old)
	s.Restart(b)
	expectEverywhere(t, s, "k", "v")
	if s.Nodes[b].Group.Self().ID != id {
		t.Error("the disk's identity changed")
	}
	if s.Leader().Index != a {
		t.Error("the leader changed")
	}
}

// hardCase leaves the last commit on the dead leader alone: its only other copy
// was on b, which is back on an old or empty disk, and c never had it.
func hardCase(t *testing.T, empty bool) (s *consensustest.Site, a, b, c int) {
	t.Helper()
	s = start(t, 3)
	a, b, c = roles(s)
	write(t, s.Nodes[c], "k", "old")
	expectEverywhere(t, s, "k", "old")
	old := s.CopyDisk(b)
	if empty {
		old = vfs.NewCrashableMem()
	}
	s.Kill(c)
	write(t, s.Nodes[a], "k", "last")
	s.Kill(a, b)
	s.SetDisk(b, old)
	s.Boot(b)
	s.Boot(c)
	return s, a, b, c
}

func TestTheLastCommitOutlivesAnOldDiskAndTheLeader(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]bool{"old": false, "empty": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s, a, _, c := hardCase(t, empty)
			expectStuck(t, s)
			expectBlocked(s, c, "node recover --without "+s.Nodes[a].Name)
			s.Restart(a)
			expectEverywhere(t, s, "k", "last")
			expectColdStarts(t, s, 2)
		})
	}
}

// A voter that never stopped gets no vote from one that did.
func TestARestartedVoterHelpsElectNobody(t *testing.T) {
	virtual.Test(t, testARestartedVoterHelpsElectNobody)
}

func testARestartedVoterHelpsElectNobody(t *testing.T) {
	s := start(t, 3)
	a, b, _ := roles(s)
	old := s.CopyDisk(b)
	write(t, s.Nodes[a], "k", "last")
	s.Kill(a, b)
	s.SetDisk(b, old)
	s.Boot(b)
	expectStuck(t, s)
	if s.Nodes[b].Group.Ready() {
		t.Error("the old disk is ready")
	}
	s.Restart(a)
	expectEverywhere(t, s, "k", "last")
}

// withoutOne returns a site in which a has been down long enough to lose its vote.
func withoutOne(t *testing.T) (s *consensustest.Site, a, b, c int) {
	t.Helper()
	o := options(t, 3)
	o.VoterAbsence = 100 * time.Millisecond
	s = consensustest.Start(t, o)
	a, b, c = roles(s)
	s.Kill(a)
	s.Eventually("the vote to lapse", func() bool { return !s.Nodes[b].Group.Members()[a].Voter && !s.Nodes[c].Group.Members()[a].Voter })
	return s, a, b, c
}

func TestTwoNodesRestartWithoutAThirdThatHasLongBeenDown(t *testing.T) {
	virtual.Test(t, testTwoNodesRestartWithoutAThirdThatHasLongBeenDown)
}

func testTwoNodesRestartWithoutAThirdThatHasLongBeenDown(t *testing.T) {
	s, a, b, c := withoutOne(t)
	old := s.CopyDisk(b)
	for i, fault := range []func(){
		func() { s.Boot(b) },
		func() { s.Kill(b, c); s.Boot(b); s.Boot(c) },
		func() { s.SetDisk(b, old); s.Boot(b) },
		func() { s.Kill(c); s.Wipe(c); s.Boot(c) },
	} {
		write(t, s.Nodes[c], "k", fmt.Sprint(i))
		fault()
		expectEverywhere(t, s, "k", fmt.Sprint(i))
	}
	s.Restart(a)
	s.Eventually("the vote to return", func() bool { return s.Leader().Group.Members()[a].Voter })
}

// The old disk says that a has no vote. The other survivor knows better.
func TestAnOldDiskCannotHideThatAVoterHasReturned(t *testing.T) {
	virtual.Test(t, testAnOldDiskCannotHideThatAVoterHasReturned)
}

func testAnOldDiskCannotHideThatAVoterHasReturned(t *testing.T) {
	s, a, b, c := withoutOne(t)
	old := s.CopyDisk(b)
	s.Restart(a)
	s.Eventually("the vote to return", func() bool { return s.Leader().Group.Members()[a].Voter })
	s.Kill(c)
	write(t, s.Nodes[a], "k", "last")
	s.Kill(a, b)
	s.SetDisk(b, old)
	s.Boot(b)
	s.Boot(c)
	expectStuck(t, s)
	s.Restart(a)
	expectEverywhere(t, s, "k", "last")
}

func TestRecoverGoesOnWithoutAVoter(t *testing.T) {
	virtual.Test(t, testRecoverGoesOnWithoutAVoter)
}

func testRecoverGoesOnWithoutAVoter(t *testing.T) {
	s, a, b, c := hardCase(t, false)
	expectBlocked(s, c, "--without "+s.Nodes[a].Name)
	s.Eventually("the survivors to meet", func() bool { return !strings.Contains(s.Nodes[c].Group.Blocked(), s.Nodes[b].Name) })
	g := s.Nodes[c].Group
	for name, code := range map[string]rpc.Code{s.Nodes[b].Name: rpc.Conflict, "typo": rpc.Invalid} {
		if err := g.Recover(patiently(t), []string{name}); rpc.CodeOf(err) != code {
			t.Errorf("recovering without %s: %v", name, err)
		}
	}
	check(t, g.Recover(patiently(t), []string{s.Nodes[a].Name}))
	expectEverywhere(t, s, "k", "old")
	check(t, g.Recover(patiently(t), []string{s.Nodes[a].Name}))
	expectColdStarts(t, s, 2)

	// The lost voter's last entries give way to the site's history. Whether its disk
	// has any of them as applied depends on when it last synced. If so, the disk is refused.
	parted := slices.Max(coldStarts(t, s))
	s.Boot(a)
	back := s.Nodes[a].Group
	s.Eventually("a verdict on the lost voter", func() bool { return back.Ready() || back.Err() != nil })
	if errors.Is(back.Err(), consensus.ErrDiverged) && back.Applied() >= parted {
		s.Wipe(a)
		s.Boot(a)
	}
	s.Settle()
	expectEverywhere(t, s, "k", "old")
}

func TestRecoverStopsALoneSurvivorWaitingForAnElection(t *testing.T) {
	virtual.Test(t, testRecoverStopsALoneSurvivorWaitingForAnElection)
}

func testRecoverStopsALoneSurvivorWaitingForAnElection(t *testing.T) {
	s := start(t, 3)
	write(t, s.Nodes[0], "k", "v")
	s.Kill(1, 2)
	expectBlocked(s, 0, "site-2, site-3")
	check(t, s.Nodes[0].Group.Recover(patiently(t), []string{"site-2", "site-3"}))
	s.Restart(1, 2)
	expectEverywhere(t, s, "k", "v")
}

func TestMostDisksEmptyNeedAnOperator(t *testing.T) {
	virtual.Test(t, testMostDisksEmptyNeedAnOperator)
}

func testMostDisksEmptyNeedAnOperator(t *testing.T) {
	s := start(t, 3)
	write(t, s.Nodes[2], "k", "v")
	s.Kill(0, 1)
	for i := range 2 {
		s.Wipe(i)
		s.Boot(i)
	}
	expectStuck(t, s)
	expectBlocked(s, 2, "--without site-1,site-2")
	check(t, s.Nodes[2].Group.Recover(patiently(t), []string{"site-1", "site-2"}))
	s.Settle()
	expectEverywhere(t, s, "k", "v")
}

func TestADiskFromAnAbandonedHistoryIsRefused(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"rolled back", "formed again"} {
		virtual.Run(t, site, func(t *testing.T) {
			s := start(t, 3)
			old := []*vfs.MemFS{s.CopyDisk(0), s.CopyDisk(1), s.CopyDisk(2)}
			for range 3 { // Each sync makes the state before it durable.
				write(t, s.Nodes[2], "k", "abandoned")
			}
			future := s.CopyDisk(2)
			s.Kill(0, 1, 2)
			for i := range old {
				s.SetDisk(i, old[i])
				if site == "formed again" {
					s.Wipe(i)
				}
			}
			s.Restart(0, 1, 2)
			for range 5 {
				write(t, s.Nodes[0], "other", "v")
			}
			s.SetDisk(2, future)
			s.Boot(2)
			s.Eventually("the refusal", func() bool { return errors.Is(s.Nodes[2].Group.Err(), consensus.ErrDiverged) })
			s.Wipe(2)
			s.Restart(2)
			expectEverywhere(t, s, "k", "")
		})
	}
}

func TestEveryNodeSaysWhyTheFirstWillNotFormTheSite(t *testing.T) {
	virtual.Test(t, testEveryNodeSaysWhyTheFirstWillNotFormTheSite)
}

func testEveryNodeSaysWhyTheFirstWillNotFormTheSite(t *testing.T) {
	o := options(t, 3)
	o.WhyNotForm = func() string { return "the data may be unmounted" }
	s := consensustest.New(t, o)
	for i := range s.Nodes {
		s.Boot(i)
	}
	for i := range s.Nodes {
		expectBlocked(s, i, "the data may be unmounted")
	}
}

func TestOnlyARecoveryWithoutMostVotersNeedsTheKit(t *testing.T) {
	virtual.Test(t, testOnlyARecoveryWithoutMostVotersNeedsTheKit)
}

func testOnlyARecoveryWithoutMostVotersNeedsTheKit(t *testing.T) {
	s, a, b, c := hardCase(t, false)
	s.Kill(b)
	g, both := s.Nodes[c].Group, []string{s.Nodes[a].Name, s.Nodes[b].Name}
	expectBlocked(s, c, "--kit")
	s.Eventually("the node to be alone", func() bool { return len(g.InReach()) == 0 })
	if err := g.RecoverWithoutKit(patiently(t), both); rpc.CodeOf(err) != rpc.Denied {
		t.Fatalf("a lone node was recovered: %v", err)
	}
	s.Boot(b)
	s.Eventually("the survivors to meet", func() bool { return len(g.InReach()) == 1 })
	check(t, g.RecoverWithoutKit(patiently(t), both[:1]))
	expectEverywhere(t, s, "k", "old")
}
