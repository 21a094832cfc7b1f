package disk

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestADiskIsReadyOnlyOnceSomeSiteHasPinnedIt(t *testing.T) {
	t.Chdir(t.TempDir())
	mesh := rpctest.NewMesh(t)
	for _, pins := range [][]bool{{false}, {false, false}, {false, true}, {true, false}} {
		ctx, stop := context.WithCancel(t.Context())
		server := Server{Image: Image{Entry: &manifest.Entry{Type: manifest.File}}, Socket: "socket", Ready: stop, Warn: func(error) {}}
		for i, grants := range pins {
			name := fmt.Sprint("site", i)
			node := mesh.Serve(name, name+"-1")
			api.Renew.Handle(node.Mux, func(context.Context, *api.RenewRequest) (*api.RenewResponse, error) {
				if !grants {
					return nil, rpc.Errorf(rpc.NotFound, "it is not listed")
				}
				return &api.RenewResponse{}, nil
			})
			server.Sites = append(server.Sites, client.New(name, mesh.Client(mesh.Host("h"), rpc.Options{Site: name}), []string{node.Addr}))
		}
		err := server.Run(ctx)
		if ready := ctx.Err() != nil; ready != slices.Contains(pins, true) || ready != (err == nil) {
			t.Errorf("with the pins %v, ready is %v, and the error %v", pins, ready, err)
		}
		stop()
	}
}
