package consensus_test

import (
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAFollowerThatLagsIsPassedOverAndStaysUp(t *testing.T) {
	t.Parallel()
	for name, thirdIsDown := range map[string]bool{"of three": false, "of two": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s, costs := startWithSlowAppliers(t)
			a, b, c := roles(s)
			if thirdIsDown {
				s.Kill(b)
			}
			costs[c].Store(int64(15 * time.Millisecond))
			keepBusy(s, s.Nodes[a], 800, func() {})
			time.Sleep(5 * time.Second)
			leader, slow := s.Nodes[a].Group, s.Nodes[c].Group
			if slow.KeepsUp() || !strings.Contains(slow.Blocked(), "lags") {
				t.Errorf("%d entries behind, the node says %q", leader.Applied()-slow.Applied(), slow.Blocked())
			}
			for _, n := range s.Running() {
				if g := n.Group; g.IsCurrent(slow.Self()) || !g.Up(slow.Self().ID) || len(g.Current()) != len(s.Running())-1 {
					t.Errorf("%s gives work to %v, and counts %v as up", n.Name, g.Current(), g.Live())
				}
			}
			if err := slow.CatchUp(t.Context()); err != nil {
				t.Errorf("a caller who has no other node was not waited for: %v", err)
			}
			s.Eventually("the node to serve again", func() bool { return slow.Blocked() == "" && leader.IsCurrent(slow.Self()) })
		})
	}
}

func TestAFollowerThatIsCutFromItsLeaderIsPassedOverByTheThird(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		a, b, c := roles(s)
		s.Sever(a, b)
		third, cut := s.Nodes[c].Group, s.Nodes[b].Group.Self()
		s.Eventually("it to be passed over", func() bool { return !third.IsCurrent(cut) && third.Up(cut.ID) && len(third.Current()) == 2 })
	})
}

// So few entries are no backlog, but each takes long.
func TestANodeThatIsElectedBehindCostlyEntriesPassesTheLeadOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, costs := startWithSlowAppliers(t)
		a, _, c := roles(s)
		costs[c].Store(int64(100 * time.Millisecond))
		defer costs[c].Store(0)
		keepBusy(s, s.Nodes[a], consensus.MaxBacklog/2, func() {})
		slow, term := s.Nodes[c].Group, s.Nodes[c].Group.LastTerm()
		s.Nodes[a].Group.PassLeadTo(slow.Self())
		s.Eventually("the slow node to be elected", func() bool { return slow.LastTerm() > term })
		time.Sleep(5 * time.Second)
		if leader, _ := s.Nodes[a].Group.Leader(); leader.Name == slow.Self().Name {
			t.Error("the site still waits for it")
		}
	})
}
