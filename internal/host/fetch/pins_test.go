package fetch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestPinsMoveOnFromASiteThatHasDroppedTheSnapshot(t *testing.T) {
	mesh, id := rpctest.NewMesh(t), record.ID{1}
	var sites []*client.Site
	var pinnedAt atomic.Value
	for _, name := range []string{"branch", "keeper"} {
		n := mesh.Serve(name, name+"-1")
		api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
			return &api.PingResponse{Ready: true}, nil
		})
		api.End.Handle(n.Mux, func(context.Context, *api.EndRequest) (*rpc.Empty, error) { return &rpc.Empty{}, nil })
		api.Renew.Handle(n.Mux, func(context.Context, *api.RenewRequest) (*api.RenewResponse, error) {
			pinnedAt.Store(name)
			return &api.RenewResponse{Lease: time.Hour}, nil
		})
		sites = append(sites, client.New(name, mesh.Client(mesh.Admin(), rpc.Options{Site: name}), []string{n.Addr}))
	}
	pins := &Pins{}
	defer pins.Close()
	pins.Locate(id, sites...)
	for _, c := range []struct{ dropped, asked string }{{"", "branch "}, {"branch", "branch keeper "}, {"branch", "keeper "}} {
		asked := ""
		err := pins.At(t.Context(), id, func(site *client.Site) error {
			if asked += site.Name + " "; site.Name == c.dropped {
				return rpc.Errorf(rpc.NotFound, "it does not list that")
			}
			if pinnedAt.Load() != site.Name {
				t.Errorf("%s is read without a pin", site.Name)
			}
			return nil
		})
		if err != nil || asked != c.asked {
			t.Errorf("it asked %q, and not %q: %v", asked, c.asked, err)
		}
	}
}
