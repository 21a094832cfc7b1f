package consensus_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

// mute makes the calls of node i to node j fail, and not the other way round, until undo is called.
func mute(s *consensustest.Site, i, j int) (undo func()) {
	name, mux := s.Nodes[i].Name, s.Nodes[j].Mux
	mux.Intercept(func(ctx context.Context, _ rpc.Request, handle func() error) error {
		if rpc.Caller(ctx).Name == name {
			return rpc.Errorf(rpc.Unavailable, "no route")
		}
		return handle()
	})
	return func() { mux.Intercept(nil) }
}

// loseJumboFrames makes a call of node i to node j fail if the chosen part of it would fill a jumbo frame.
func loseJumboFrames(s *consensustest.Site, i, j int, part func(rpc.Request) any) (undo func()) {
	name, mux := s.Nodes[i].Name, s.Nodes[j].Mux
	mux.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if err := handle(); err != nil || rpc.Caller(ctx).Name != name {
			return err
		}
		encoded, err := cbor.Marshal(part(call))
		if len(encoded) > 9216 {
			return rpc.Errorf(rpc.Unavailable, "timed out")
		}
		return err
	})
	return func() { mux.Intercept(nil) }
}

func expectSpare(s *consensustest.Site, want int, nodes ...int) {
	for _, i := range nodes {
		s.Eventually("the margin to follow", func() bool {
			spare, full := s.Nodes[i].Group.Margin()
			return spare == want && full == (want > 0)
		})
	}
}

func TestANodeThatHearsItsLeaderButCannotCallItIsNotUp(t *testing.T) {
	virtual.Test(t, testANodeThatHearsItsLeaderButCannotCallItIsNotUp)
}

func testANodeThatHearsItsLeaderButCannotCallItIsNotUp(t *testing.T) {
	s := start(t, 3)
	a, b, c := roles(s)
	undo := []func(){mute(s, b, a), mute(s, b, c)}
	id := s.Nodes[b].Group.Self().ID
	s.Eventually("the others to go around it", func() bool { return !s.Nodes[a].Group.Up(id) && !s.Nodes[c].Group.Up(id) })
	expectBlocked(s, b, "cannot call")
	expectSpare(s, 0, a, c)
	write(t, s.Nodes[c], "k", "v")

	for _, heal := range undo {
		heal()
	}
	s.Settle()
	expectSpare(s, 1, a, b, c)
	expectEverywhere(t, s, "k", "v")
}

func TestANodeWhoseLargestPacketsAreLostIsNotUp(t *testing.T) {
	t.Parallel()
	for name, part := range map[string]func(rpc.Request) any{
		"outward": func(call rpc.Request) any { return call.Body },
		"inward":  func(call rpc.Request) any { return call.Reply() },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s := consensustest.Start(t, options(t, 3))
			a, b, c := roles(s)
			s.Nodes[b].Group.SetEchoPatience(time.Second)
			undo := []func(){loseJumboFrames(s, b, a, part), loseJumboFrames(s, b, c, part)}
			id := s.Nodes[b].Group.Self().ID
			s.Eventually("the others to go around it", func() bool { return !s.Nodes[a].Group.Up(id) && !s.Nodes[c].Group.Up(id) })
			expectBlocked(s, b, "MTU")

			for _, heal := range undo {
				heal()
			}
			s.Settle()
			expectSpare(s, 1, a, b, c)
		})
	}
}

// Without the third they could not agree on anything.
func TestTwoVotersThatCannotTalkLeaveNoneToSpare(t *testing.T) {
	virtual.Test(t, testTwoVotersThatCannotTalkLeaveNoneToSpare)
}

func testTwoVotersThatCannotTalkLeaveNoneToSpare(t *testing.T) {
	s := start(t, 3)
	a, b, c := roles(s)
	heal := mute(s, b, c)
	expectSpare(s, 0, a, b, c)
	heal()
	expectSpare(s, 1, a, b, c)
}

func TestANodeWithoutAVoteNamesThoseThatItCannotCall(t *testing.T) {
	virtual.Test(t, testANodeWithoutAVoteNamesThoseThatItCannotCall)
}

func testANodeWithoutAVoteNamesThoseThatItCannotCall(t *testing.T) {
	o := options(t, 4)
	o.VoterAbsence = time.Hour
	s := consensustest.Start(t, o)
	leader := s.Leader()
	learner := slices.IndexFunc(s.Nodes, func(n *consensustest.Node) bool { return !slices.Contains(votersOf(leader), n.Name) })
	other := slices.IndexFunc(s.Nodes, func(n *consensustest.Node) bool { return n != leader && n.Index != learner })
	mute(s, learner, other)
	s.Eventually("the leader to know, and to count all the voters", func() bool {
		unreached := leader.Group.Unreached(s.Nodes[learner].Group.Self())
		spare, full := leader.Group.Margin()
		return slices.Equal(unreached, []string{s.Nodes[other].Name}) && spare == 1 && full
	})
}

// Its open connections carry Raft's messages, so it keeps its majority while all its probes fail.
func TestALeaderThatCannotCallMostVotersHandsOverToOneThatCan(t *testing.T) {
	virtual.Test(t, testALeaderThatCannotCallMostVotersHandsOverToOneThatCan)
}

func testALeaderThatCannotCallMostVotersHandsOverToOneThatCan(t *testing.T) {
	o := options(t, 3)
	o.VoterAbsence = 500 * time.Millisecond
	onBoot := func() {}
	o.Setup = func(*consensustest.Node) { onBoot() }
	s := consensustest.Start(t, o)
	a, b, c := roles(s)
	write(t, s.Nodes[a], "k", "before")
	expectEverywhere(t, s, "k", "before")
	mute(s, a, b)
	onBoot = func() { mute(s, a, c) }
	s.Boot(c)
	s.Eventually("the restarted node to vote", func() bool { return s.Nodes[c].Group.Ready() && s.Nodes[c].Group.Self().Voter })
	write(t, s.Nodes[b], "k", "after")
}
