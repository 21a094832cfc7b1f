package consensus_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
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
	virtual.Test(t, testADeposedLeadersCommandsDoNotApply)
}

func testADeposedLeadersCommandsDoNotApply(t *testing.T) {
	s := start(t, 4)
	old := s.Leader()
	led := leadersContext(t, old)
	_, err := put.Propose(led, old.Group, &pair{"k", "in time"})
	check(t, err)

	s.Eventually("another leader", func() bool {
		resign(t, old)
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
				resign(t, old)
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
		virtual.Run(t, name, func(t *testing.T) {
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

func TestACallThatANodeHeldBackDoesNotApplyOnceItsClientHasFinished(t *testing.T) {
	virtual.Test(t, testACallThatANodeHeldBackDoesNotApplyOnceItsClientHasFinished)
}

func testACallThatANodeHeldBackDoesNotApplyOnceItsClientHasFinished(t *testing.T) {
	method := rpc.Method[pair, consensus.Position]{Path: "/test/put", Allow: rpc.Admins, Effect: rpc.ChangesSite}
	var first atomic.Bool
	wake, late := make(chan struct{}), make(chan error, 1)
	o := options(t, 3)
	o.Setup = func(n *consensustest.Node) {
		api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
			return &api.PingResponse{Ready: true}, nil
		})
		method.Handle(n.Mux, func(ctx context.Context, p *pair) (*consensus.Position, error) {
			if !first.CompareAndSwap(false, true) {
				return put.Propose(ctx, n.Group, p)
			}
			go func() { // The client hears nothing that it can rely on, and tries another node.
				<-wake
				_, err := put.Propose(context.WithoutCancel(ctx), n.Group, p)
				late <- err
			}()
			return nil, rpc.Errorf(rpc.Unavailable, "the connection broke")
		})
	}
	s := consensustest.Start(t, o)
	admin := s.Mesh.Client(s.Mesh.Admin(), rpc.Options{Site: "site", Purpose: rpc.Purpose{Command: "forget", Run: "one"}})
	site := client.New("site", admin, []string{s.Nodes[0].Addr, s.Nodes[1].Addr})
	_, err := client.Call(patiently(t), site, method, &pair{"k", "forgotten"})
	check(t, err)
	check(t, site.Settle(patiently(t)))
	check(t, site.Settle(patiently(t)))

	write(t, s.Nodes[2], "k", "undeleted")
	close(wake)
	if err := <-late; !errors.Is(err, consensus.ErrCallerGone) {
		t.Errorf("the late copy: %v", err)
	}
	expectEverywhere(t, s, "k", "undeleted")
}
