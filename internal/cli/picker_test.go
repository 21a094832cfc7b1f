package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestAnInterruptedChangeSaysHowFarItGot(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	n := mesh.Serve("s", "s-1")
	api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
		return &api.PingResponse{Ready: true}, nil
	})
	api.Identify.Handle(n.Mux, func(context.Context, *api.IdentifyRequest) (*api.IDs, error) { return &api.IDs{}, nil })
	site := client.New("s", mesh.Client(mesh.Admin(), rpc.Options{Site: "s"}), []string{n.Addr})
	a := &app{shared: []*client.Site{site}, messages: ui.NewMessages(io.Discard)}
	var specs []string
	for i := range 2100 {
		specs = append(specs, fmt.Sprintf("%064x", i))
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	batches := 0
	err := (&picker{many: true}).withIDs(ctx, a, specs, func(*client.Site, *api.IDs) error {
		if batches++; batches == 2 {
			interrupt()
		}
		return ctx.Err()
	})
	if said := afterInterruption(err).Error(); !strings.Contains(said, "after 1000 of 2100 snapshots, and the next 1000 may be done") {
		t.Errorf("it says %q", said)
	}
}
