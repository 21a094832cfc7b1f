package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestEveryNodeOfALargeSiteLearnsOfADeathAndAReturn(t *testing.T) {
	virtual.Test(t, testEveryNodeOfALargeSiteLearnsOfADeathAndAReturn)
}

func testEveryNodeOfALargeSiteLearnsOfADeathAndAReturn(t *testing.T) {
	s := consensustest.Start(t, options(t, 22))
	leader := slices.Index(s.Nodes, s.Leader())
	victim := (leader + 1) % len(s.Nodes)
	allCount := func(live int) func() bool {
		return func() bool {
			return !slices.ContainsFunc(slices.Delete(slices.Clone(s.Nodes), victim, victim+1), func(n *consensustest.Node) bool {
				return len(n.Group.Live()) != live
			})
		}
	}
	s.Eventually("all are up", allCount(22))
	time.Sleep(time.Second) // The followers calm down.
	s.Kill(victim)
	s.Eventually("one is down", allCount(21))
	s.Restart(victim)
	s.Eventually("it is back", allCount(22))
}
