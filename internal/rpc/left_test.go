package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestACallThatItsCallerHasGivenUpIsNotBegun(t *testing.T) {
	t.Parallel()
	change := rpc.Method[rpc.Empty, rpc.Empty]{Path: "/change", Allow: rpc.Admins | rpc.Hosts}
	mesh := rpctest.NewMesh(t)
	for name, client := range map[string]*rpc.Client{"an operator": mesh.Client(mesh.Admin(), rpc.Options{}), "a host": mesh.Client(mesh.Host("web"), rpc.Options{})} {
		server, changed, ended := mesh.Serve("a", "a-1"), false, make(chan struct{})
		change.Handle(server.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) {
			changed = true
			return &rpc.Empty{}, nil
		})
		ctx, interrupt := context.WithCancel(t.Context())
		server.Mux.Intercept(func(ctx context.Context, _ rpc.Request, handle func() error) error {
			defer close(ended)
			for interrupt(); !rpc.HasLeft(ctx); { // The node is paused for so long.
				time.Sleep(time.Millisecond)
			}
			return handle()
		})
		if _, err := change.Call(ctx, client, server.Addr, nil); err == nil {
			t.Errorf("%s got an answer", name)
		}
		if <-ended; changed {
			t.Errorf("the call of %s took effect", name)
		}
	}
}
