package consensus_test

import (
	"context"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

// A command begins with an entry for the audit log, for which its caller is asked. The node then pauses.
func TestAPausedCommandUndoesALaterOneOnlyIfItsCallerStillWaits(t *testing.T) {
	type step func(ctx context.Context, g *consensus.Group, undo bool) error
	object := rpc.Object{Kind: "calls", Name: "/test"}
	for kind, c := range map[string]struct {
		change step
		undone func(*testing.T, *consensustest.Node) bool
	}{
		"a command": {
			func(ctx context.Context, g *consensus.Group, undo bool) error {
				_, err := put.Propose(ctx, g, &pair{"k", map[bool]string{false: "done", true: "undone"}[undo]})
				return err
			},
			func(t *testing.T, n *consensustest.Node) bool { return read(t, n, "t")["k"] == "undone" },
		},
		"a drain": {
			func(ctx context.Context, g *consensus.Group, undo bool) error {
				return g.Drain(ctx, g.Members()[2].Name, !undo)
			},
			func(_ *testing.T, n *consensustest.Node) bool { return !n.Group.Members()[2].Draining },
		},
	} {
		for fate, waits := range map[string]bool{" that is given up": false, " that is awaited": true} {
			virtual.Run(t, kind+fate, func(t *testing.T) {
				method := rpc.Method[bool, rpc.Empty]{Path: "/test/change", Allow: rpc.Admins, Effect: rpc.ChangesSite}
				paused, wake, ended := make(chan uint64, 1), make(chan struct{}), make(chan struct{})
				o := options(t, 4)
				o.Setup = func(n *consensustest.Node) {
					method.Handle(n.Mux, func(ctx context.Context, undo *bool) (*rpc.Empty, error) {
						ctx = context.WithoutCancel(ctx) // The node never hears the caller hang up.
						seen, err := n.Group.Announce(ctx)
						if err == nil && !*undo {
							defer close(ended)
							paused <- seen
							<-wake
						} else if err != nil {
							return nil, err
						}
						return nil, c.change(ctx, n.Group, *undo)
					})
				}
				s := consensustest.Start(t, o)
				g := s.Nodes[0].Group
				check(t, g.RaiseFormat(patiently(t), version.Latest))
				admin := s.Mesh.Client(s.Mesh.Admin(), rpc.Options{Site: "site"})
				first, giveUp := context.WithCancel(patiently(t))
				defer giveUp()
				var calls sync.WaitGroup
				calls.Go(func() {
					if _, err := method.Call(first, admin, s.Nodes[0].Addr, new(false)); (err == nil) != waits {
						t.Errorf("the first call ended with %v", err)
					}
				})
				seen := <-paused
				check(t, g.CheckAnnounced(patiently(t), object, seen))
				if !waits {
					giveUp()
				}
				_, err := s.Nodes[1].Group.Barrier(patiently(t))
				check(t, err)
				_, err = method.Call(patiently(t), admin, s.Nodes[1].Addr, new(true))
				check(t, err)
				if g.CheckAnnounced(patiently(t), object, seen) == nil {
					t.Error("a change outside the log may still be made")
				}
				close(wake)
				<-ended
				if calls.Wait(); c.undone(t, s.Nodes[0]) == waits {
					t.Errorf("the later command stands: %v", waits)
				}
			})
		}
	}
}

func TestBesideRelease05APausedCommandHasNoEffectOnceItsRunHasEnded(t *testing.T) {
	for name, ends := range map[string]bool{"the run ends": true, "it goes on": false} {
		virtual.Run(t, name, func(t *testing.T) {
			method := rpc.Method[rpc.Empty, rpc.Empty]{Path: "/test/change", Allow: rpc.Admins, Effect: rpc.ChangesSite}
			paused, wake := make(chan struct{}), make(chan struct{})
			o := options(t, 3)
			o.Setup = func(n *consensustest.Node) {
				method.Handle(n.Mux, func(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
					close(paused)
					<-wake
					_, err := put.Propose(ctx, n.Group, &pair{"k", "late"})
					return nil, err
				})
			}
			s := consensustest.Start(t, o)
			check(t, s.Nodes[0].Group.RaiseFormat(patiently(t), 5))
			admin := s.Mesh.Client(s.Mesh.Admin(), rpc.Options{Site: "site", Purpose: rpc.Purpose{Command: "forget", Run: "one"}})
			var calls sync.WaitGroup
			calls.Go(func() {
				if _, err := method.Call(patiently(t), admin, s.Nodes[0].Addr, &rpc.Empty{}); (err != nil) != ends {
					t.Errorf("the call ended with %v", err)
				}
			})
			<-paused
			if ends {
				_, err := rpc.EndRun.Call(patiently(t), admin, s.Nodes[1].Addr, &rpc.Empty{})
				check(t, err)
			}
			close(wake)
			if calls.Wait(); (read(t, s.Nodes[0], "t")["k"] == "late") == ends {
				t.Errorf("the command took effect: %v", ends)
			}
		})
	}
}
