package consensus_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// proposers is how many commands a busy node has under way.
const proposers = 200

// toil returns a command that takes that long to apply.
func toil(cost *atomic.Int64) consensus.Command[rpc.Empty, rpc.Empty] {
	return consensus.Command[rpc.Empty, rpc.Empty]{Kind: "test.toil", Apply: func(kv.Tx, consensus.Position, *rpc.Empty) (*rpc.Empty, error) {
		time.Sleep(time.Duration(cost.Load()))
		return &rpc.Empty{}, nil
	}}
}

// startWithSlowAppliers returns a site of three, and how long each node takes to apply toil.
func startWithSlowAppliers(t *testing.T) (*consensustest.Site, *[3]atomic.Int64) {
	t.Helper()
	o, costs := options(t, 3), new([3]atomic.Int64)
	o.Configure = func(i int, cfg *consensus.Config) {
		costs[i].CompareAndSwap(0, int64(200*time.Microsecond))
		cfg.Commands = []consensus.AnyCommand{put, toil(&costs[i])}
	}
	return consensustest.Start(t, o), costs
}

// keepBusy has a node propose as fast as it applies, until it has applied that many entries. It keeps calling watch.
func keepBusy(s *consensustest.Site, n *consensustest.Node, entries uint64, watch func()) {
	done := func() bool { return n.Group.Applied() >= entries }
	for range proposers {
		n.Go(func(life context.Context) {
			for life.Err() == nil && !done() {
				_, _ = toil(nil).Propose(life, n.Group, &rpc.Empty{})
			}
		})
	}
	s.Eventually("the entries to be applied", func() bool {
		watch()
		return done()
	})
}

func TestALeaderCommitsNoFasterThanItApplies(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, costs := startWithSlowAppliers(t)
		a, b, _ := roles(s)
		costs[a].Store(2 * costs[b].Load())
		leader, worst := s.Nodes[a].Group, uint64(0)
		keepBusy(s, s.Nodes[b], 8*consensus.MaxBacklog, func() {
			applied := leader.Applied()
			worst = max(worst, leader.Committed()-applied)
		})
		if worst > consensus.MaxBacklog+2*proposers {
			t.Errorf("the leader fell %d entries behind", worst)
		}
		if now := s.Leader(); now.Index != a {
			t.Errorf("the lead passed to %s", now.Name)
		}
	})
}

func TestANodeThatIsElectedFarBehindPassesTheLeadOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, costs := startWithSlowAppliers(t)
		a, b, c := roles(s)
		costs[c].Store(int64(5 * time.Millisecond))
		defer costs[c].Store(0)
		keepBusy(s, s.Nodes[b], 8*consensus.MaxBacklog, func() {})
		slow, term := s.Nodes[c].Group, s.Nodes[c].Group.LastTerm()
		s.Nodes[a].Group.PassLeadTo(slow.Self())
		s.Eventually("the slow node to be elected", func() bool { return slow.LastTerm() > term })
		began := time.Now()
		write(t, s.Nodes[b], "k", "v")
		if got := read(t, s.Leader(), "t")["k"]; got != "v" || time.Since(began) > 3*time.Second {
			t.Errorf("the leader had %q after %v", got, time.Since(began))
		}
	})
}

// The bound on its backlog keeps such a leader from ever falling far behind.
func TestALeaderThatHoldsTheSiteUpPassesTheLeadOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, costs := startWithSlowAppliers(t)
		a, b, _ := roles(s)
		costs[a].Store(int64(10 * time.Millisecond))
		defer costs[a].Store(0)
		began := time.Now()
		keepBusy(s, s.Nodes[b], 4*consensus.MaxBacklog, func() {})
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("the others took %v for a second's work", took)
		}
	})
}

func TestASiteThatIsSlowAsAWholeKeepsItsLeader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, costs := startWithSlowAppliers(t)
		_, b, _ := roles(s)
		for i := range costs {
			costs[i].Store(int64(2500 * time.Microsecond))
		}
		n := s.Nodes[b]
		term := n.Group.LastTerm()
		for range 3 * consensus.MaxBacklog {
			n.Go(func(life context.Context) { _, _ = toil(nil).Propose(life, n.Group, &rpc.Empty{}) })
		}
		keepBusy(s, n, 4*consensus.MaxBacklog, func() {})
		if now := n.Group.LastTerm(); now != term {
			t.Errorf("there were %d elections", now-term)
		}
	})
}
