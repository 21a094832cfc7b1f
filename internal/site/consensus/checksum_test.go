package consensus_test

import (
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// erratic returns a command that does something else at the first member to apply it.
func erratic(otherwise func(tx kv.Tx)) consensus.Command[rpc.Empty, rpc.Empty] {
	var done atomic.Bool
	return consensus.Change("test.erratic", func(tx kv.Tx, _ *rpc.Empty) error {
		tx.Set([]byte("tk"), []byte("right"))
		if done.CompareAndSwap(false, true) {
			otherwise(tx)
		}
		return nil
	})
}

func TestAMemberAtWhichACommandPanicsStops(t *testing.T) {
	virtual.Test(t, testAMemberAtWhichACommandPanicsStops)
}

func testAMemberAtWhichACommandPanicsStops(t *testing.T) {
	o, command := options(t, 3), erratic(func(kv.Tx) { panic("a bug") })
	o.Commands = append(o.Commands, command)
	s := consensustest.Start(t, o)
	_, _ = command.Propose(patiently(t), s.Nodes[0].Group, nil) // It fails if that node is the one.
	var stopped *consensustest.Node
	s.Eventually("a member to stop", func() bool {
		for _, stopped = range s.Nodes {
			if errors.Is(stopped.Group.Err(), consensus.ErrCannotApply) {
				return true
			}
		}
		return false
	})
	s.Restart(stopped.Index)
	expectEverywhere(t, s, "k", "right")
}

func TestAMemberWhoseStateDiffersIsGivenTheOthers(t *testing.T) {
	virtual.Test(t, testAMemberWhoseStateDiffersIsGivenTheOthers)
}

func testAMemberWhoseStateDiffersIsGivenTheOthers(t *testing.T) {
	o, command := options(t, 3), erratic(func(tx kv.Tx) {
		tx.Set([]byte("tk"), []byte("wrong"))
		tx.Set([]byte("tstray"), nil)
	})
	o.Commands = append(o.Commands, command)
	o.CompareEvery = 100 * time.Millisecond
	s := consensustest.Start(t, o)
	_, err := command.Propose(patiently(t), s.Nodes[0].Group, nil)
	check(t, err)
	grown := time.Now()
	for _, n := range s.Nodes {
		s.Eventually(n.Name+" to hold the right state", func() bool {
			// A member that is still at one checksum skips the next, and another comes only once the log has grown.
			if time.Since(grown) > 5*time.Second {
				_, _ = count.Propose(patiently(t), n.Group, nil) // The next turn tries again.
				grown = time.Now()
			}
			return maps.Equal(read(t, n, "t"), map[string]string{"k": "right"})
		})
	}
	s.Settle()
	expectColdStarts(t, s, 1)
}

func TestAnIdleSiteGetsOverTheLossOfItsLeader(t *testing.T) {
	virtual.Test(t, testAnIdleSiteGetsOverTheLossOfItsLeader)
}

func testAnIdleSiteGetsOverTheLossOfItsLeader(t *testing.T) {
	s := start(t, 3)
	a, b, c := roles(s)
	s.Eventually("the site to be idle", func() bool { return s.Nodes[a].Group.Idle() && s.Nodes[b].Group.Idle() && s.Nodes[c].Group.Idle() })
	s.Kill(a)
	s.Settle()
	write(t, s.Nodes[b], "k", "v")
	expectColdStarts(t, s, 1)
}
