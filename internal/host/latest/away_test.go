package latest

import (
	"context"
	"io"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/wait"
)

func TestASiteThatWasGivenUpIsAskedAgainOnceItAnswers(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	n := mesh.Serve("b", "b-1")
	api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
		return &api.PingResponse{Ready: true}, nil
	})
	api.Completeness.Handle(n.Mux, func(context.Context, *api.CompletenessRequest) (*api.Caveat, error) { return &api.Caveat{}, nil })
	site := client.New("b", mesh.Client(mesh.Admin(), rpc.Options{Site: "b"}), []string{n.Addr})
	f := &Fleet{sites: []*client.Site{client.New("a", mesh.Client(mesh.Admin(), rpc.Options{Site: "a"}), []string{n.Addr}), site}, warn: func(error) {}}
	if f.drop(t.Context(), site, io.EOF); slices.Contains(f.reachable(), site) {
		t.Fatal("it is still asked")
	}
	for waited := 0; !slices.Contains(f.reachable(), site); waited++ {
		if waited == 200 || !wait.Sleep(t.Context(), probeEvery/10) {
			t.Fatal("it is never asked again")
		}
	}
}
