package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestOnlyAChangeThatMayStillHappenIsSettled(t *testing.T) {
	for name, c := range map[string]struct {
		path string
		// dead says that the node which gives no answer never has the request.
		dead, settled bool
	}{
		"a node took it":        {api.DrainNode.Path, false, true},
		"a node is dead":        {api.DrainNode.Path, true, false},
		"a recovery is refused": {api.RecoverSite.Path, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := rpctest.NewMesh(t)
			silent, refuser := mesh.Serve("s", "s-1"), mesh.Serve("s", "s-2")
			change := rpc.Method[rpc.Empty, rpc.Empty]{Path: c.path, Allow: rpc.Admins, Effect: rpc.ChangesSite}
			change.Handle(silent.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) {
				return nil, rpc.Errorf(rpc.Unavailable, "no leader")
			})
			change.Handle(refuser.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) { return nil, rpc.Errorf(rpc.Denied, "no") })
			var settled atomic.Bool
			rpc.EndRun.Handle(refuser.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) {
				settled.Store(true)
				return &rpc.Empty{}, nil
			})
			api.Ping.Handle(refuser.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
				return &api.PingResponse{Ready: true}, nil
			})
			if c.dead {
				silent.Stop()
			}
			site := client.New("s", mesh.Client(mesh.Admin(), rpc.Options{Site: "s"}), []string{silent.Addr, refuser.Addr})
			site.Timing.Stall, site.Timing.Avoid, site.Timing.FirstContact = time.Hour, time.Hour, time.Hour
			site.SetLive([]string{silent.Addr}) // So that it is tried first.
			if _, err := client.Call(t.Context(), site, change, nil); rpc.CodeOf(err) != rpc.Denied {
				t.Fatal(err)
			}
			if err := site.Settle(t.Context()); err != nil || settled.Load() != c.settled {
				t.Errorf("settled: %v, %v", settled.Load(), err)
			}
		})
	}
}
