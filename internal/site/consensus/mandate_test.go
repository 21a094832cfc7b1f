package consensus_test

import (
	"context"
	"errors"
	"testing"

	"meshvault/internal/site/consensus"
	"meshvault/internal/site/consensus/consensustest"
)

// leadersContext returns the context of a node's leadership as the node has it
// after a pause: it has not ended, whatever has happened since.
func leadersContext(t *testing.T, n *consensustest.Node) (led context.Context) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	n.Group.WhileLeader(ctx, func(ctx context.Context) {
		led = context.WithoutCancel(ctx)
		cancel()
	})
	return led
}

func TestADeposedLeadersCommandsDoNotApply(t *testing.T) {
	s := start(t, 4)
	old := s.Leader()
	led := leadersContext(t, old)
	_, err := put.Propose(led, old.Group, &pair{"k", "in time"})
	check(t, err)

	s.Eventually("another leader", func() bool {
		old.Group.Resign(patiently(t))
		return s.Leader() != old
	})
	if _, err := put.Propose(led, old.Group, &pair{"k", "late"}); !errors.Is(err, consensus.ErrStale) {
		t.Errorf("a command: %v", err)
	}
	if err := old.Group.Remove(led, s.Leader().Name); !errors.Is(err, consensus.ErrStale) || len(old.Group.Members()) != 4 {
		t.Errorf("a change of members: %v", err)
	}
	expectEverywhere(t, s, "k", "in time")
}

func TestADecisionIsMadeAgainWhenTheNodesChange(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(t *testing.T, s *consensustest.Site){
		"the leader resigns": func(t *testing.T, s *consensustest.Site) {
			old := s.Leader()
			s.Eventually("another leader", func() bool {
				old.Group.Resign(patiently(t))
				return s.Leader() != old
			})
		},
		"another node restarts": func(_ *testing.T, s *consensustest.Site) {
			_, _, c := roles(s)
			s.Restart(c)
		},
		"the decider is away for a while": func(_ *testing.T, s *consensustest.Site) {
			a, b, _ := roles(s)
			before := s.Nodes[a].Group.Applied()
			s.Cut(b)
			s.Eventually("its absence to be noted", func() bool { return s.Nodes[a].Group.Applied() > before })
			s.Cut()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3)
			_, b, _ := roles(s)
			g, value := s.Nodes[b].Group, "stale"
			check(t, g.Decide(patiently(t), func(ctx context.Context) error {
				decided := value
				if value == "stale" {
					value = "fresh"
					happen(t, s)
				}
				_, err := put.Propose(ctx, g, &pair{decided, "applied"})
				return err
			}))
			expectEverywhere(t, s, "stale", "")
			expectEverywhere(t, s, "fresh", "applied")
		})
	}
}
