package consensus_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

func votersOf(n *consensustest.Node) []string {
	var names []string
	for _, m := range n.Group.Members() {
		if m.Voter {
			names = append(names, m.Name)
		}
	}
	return names
}

func awaitVoters(s *consensustest.Site, count int, without string) {
	s.Eventually("the voters to change", func() bool {
		return !slices.ContainsFunc(s.Running(), func(n *consensustest.Node) bool {
			voters := votersOf(n)
			return len(voters) != count || slices.Contains(voters, without)
		})
	})
}

func TestVotersFollowTheSizeOfTheSite(t *testing.T) {
	virtual.Test(t, testVotersFollowTheSizeOfTheSite)
}

func testVotersFollowTheSizeOfTheSite(t *testing.T) {
	s := start(t, 1)
	write(t, s.Nodes[0], "k", "v")
	for _, voters := range []int{2, 3, 3, 5, 5} {
		s.Add()
		awaitVoters(s, voters, "")
	}
	for i, voters := range []int{5, 3, 3, 2, 1} {
		leaver := s.Nodes[i]
		check(t, s.Nodes[5].Group.Remove(patiently(t), leaver.Name))
		s.Kill(i)
		s.Settle()
		awaitVoters(s, voters, leaver.Name)
	}
	expectEverywhere(t, s, "k", "v")
	if err := s.Nodes[5].Group.Remove(patiently(t), "site-6"); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("removing the last node: %v", err)
	}
}

func TestALearnerTakesTheVoteOfADeadNode(t *testing.T) {
	virtual.Test(t, testALearnerTakesTheVoteOfADeadNode)
}

func testALearnerTakesTheVoteOfADeadNode(t *testing.T) {
	s := start(t, 4)
	first := s.Leader()
	s.Kill(first.Index)
	awaitVoters(s, 3, first.Name)
	s.Kill(s.Leader().Index)
	write(t, s.Running()[0], "k", "v")
}

func TestADrainingLeaderGivesUpItsVote(t *testing.T) {
	virtual.Test(t, testADrainingLeaderGivesUpItsVote)
}

func testADrainingLeaderGivesUpItsVote(t *testing.T) {
	s := start(t, 4)
	leader := s.Leader()
	check(t, leader.Group.Drain(patiently(t), leader.Name, true))
	awaitVoters(s, 3, leader.Name)
	s.Restart(leader.Index)
	if self := s.Nodes[leader.Index].Group.Self(); !self.Draining || self.Voter {
		t.Errorf("after a restart: %+v", self)
	}
}

func TestARemovedNodeStopsAndStaysOutUntilAllowed(t *testing.T) {
	virtual.Test(t, testARemovedNodeStopsAndStaysOutUntilAllowed)
}

func testARemovedNodeStopsAndStaysOutUntilAllowed(t *testing.T) {
	s := start(t, 4)
	removed := func() bool { return errors.Is(s.Nodes[3].Group.Err(), consensus.ErrRemoved) }
	check(t, s.Nodes[0].Group.Remove(patiently(t), "site-4"))
	s.Eventually("the running node to stop", removed)
	s.Wipe(3)
	s.Boot(3)
	s.Eventually("the empty node to stop", removed)
	check(t, s.Nodes[0].Group.Allow(patiently(t), "site-4", ""))
	s.Restart(3)
}

func TestRemoveKeepsALiveMajority(t *testing.T) {
	virtual.Test(t, testRemoveKeepsALiveMajority)
}

func testRemoveKeepsALiveMajority(t *testing.T) {
	s := start(t, 3)
	s.Kill(2)
	s.Settle()
	if err := s.Nodes[0].Group.Remove(patiently(t), "site-2"); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("removing one of the two live nodes: %v", err)
	}
	check(t, s.Nodes[0].Group.Remove(patiently(t), "site-3"))
}

func TestANewNodeFindsALeaderThatItKnowsUnderAnOldAddress(t *testing.T) {
	virtual.Test(t, testANewNodeFindsALeaderThatItKnowsUnderAnOldAddress)
}

func testANewNodeFindsALeaderThatItKnowsUnderAnOldAddress(t *testing.T) {
	site := consensustest.Start(t, consensustest.Options{})
	site.Misdirect(site.Leader().Index)
	if added := site.Add(); !site.Nodes[added].Group.Ready() {
		t.Error("the node did not join")
	}
}

func TestANodeThatIsRemovedBeforeItJoinsStaysOut(t *testing.T) {
	virtual.Test(t, testANodeThatIsRemovedBeforeItJoinsStaysOut)
}

func testANodeThatIsRemovedBeforeItJoinsStaysOut(t *testing.T) {
	s := start(t, 3)
	g, late := s.Nodes[0].Group, s.Grow()
	if err := g.Remove(patiently(t), "site-4"); rpc.CodeOf(err) != rpc.NotFound {
		t.Fatalf("removing a name that nothing vouches for: %v", err)
	}
	check(t, g.Bar(patiently(t), "site-4", 3))
	s.Boot(late)
	s.Eventually("the node to stop", func() bool { return errors.Is(s.Nodes[late].Group.Err(), consensus.ErrRemoved) })
	check(t, g.Allow(patiently(t), "site-4", ""))
	s.Restart(late)
}

func TestADrainEndsOnlyWithTheMachineThatIsReplaced(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string][]int{"it joins": {3}, "in a cold start": {0, 1, 2, 3}} {
		virtual.Run(t, name, func(t *testing.T) {
			s := start(t, 4)
			expect := func(when string, empty, draining bool) {
				s.Kill(restart...)
				if empty {
					s.Wipe(3)
				}
				s.Restart(restart...)
				if self := s.Nodes[3].Group.Self(); self.Draining != draining {
					t.Fatalf("%s: %+v", when, self)
				}
			}
			check(t, s.Nodes[0].Group.Drain(patiently(t), "site-4", true))
			expect("after a lost disk", true, true)
			check(t, s.Nodes[0].Group.AllowReplacement(patiently(t), "site-4", ""))
			expect("after a restart of the old machine", false, true)
			expect("on the new machine", true, false)
			check(t, s.Nodes[0].Group.Drain(patiently(t), "site-4", true))
			expect("after that has lost its disk", true, true)
		})
	}
}
