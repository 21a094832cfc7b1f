package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOnlyACallThatParksHasSlowHeartbeats(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		mesh := rpctest.NewMemoryMesh(t)
		server, client := mesh.Serve("s", "s-1"), mesh.Client(mesh.Host("h"), rpc.Options{})
		for _, c := range []struct {
			method rpc.Method[rpc.Empty, rpc.Empty]
			beats  int
		}{
			{rpc.Method[rpc.Empty, rpc.Empty]{Path: "/parks", Allow: rpc.Hosts, Parks: true}, 5},
			{rpc.Method[rpc.Empty, rpc.Empty]{Path: "/works", Allow: rpc.Hosts}, 40},
		} {
			c.method.Handle(server.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) {
				time.Sleep(10100 * time.Millisecond)
				return &rpc.Empty{}, nil
			})
			beats := 0
			ctx := rpc.WithTrace(t.Context(), &rpc.Trace{Heartbeat: func(bool) { beats++ }})
			if _, err := c.method.Call(ctx, client, server.Addr, &rpc.Empty{}); err != nil || beats != c.beats {
				t.Errorf("%s had %d heartbeats in ten seconds: %v", c.method.Path, beats, err)
			}
		}
	})
}
