package failover

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/wait"
)

func TestANodeThatLetACommandDownIsAvoidedUntilItAnswersAPing(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	mesh := rpctest.NewMesh(t)
	profile, which := &config.Profile{Credentials: mesh.Host("h")}, rpc.Method[rpc.Empty, string]{Path: "/which", Allow: rpc.Hosts}
	good, bad := mesh.Serve("s", "s-1"), mesh.Serve("s", "s-2")
	serve := func(n *rpctest.Server) {
		which.Handle(n.Mux, func(context.Context, *rpc.Empty) (*string, error) { return &n.Addr, nil })
		api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
			return &api.PingResponse{Ready: true}, nil
		})
	}
	serve(good)
	serve(bad)
	command := func() (site *client.Site, answered string) {
		site = client.New("s", mesh.Client(profile.Credentials, rpc.Options{Site: "s"}), []string{good.Addr, bad.Addr})
		site.Timing.Stall = time.Hour
		site.Avoid(FailedNodes(profile, "s"))
		addr, err := client.Call(client.Preferring(t.Context(), bad.Addr), site, which, nil)
		if err != nil {
			t.Fatal(err)
		}
		return site, *addr
	}

	bad.Stop()
	first, _ := command()
	if RememberFailedNodes(profile, first); !slices.Equal(FailedNodes(profile, "s"), []string{bad.Addr}) {
		t.Fatalf("remembered: %v", FailedNodes(profile, "s"))
	}

	bad.Restart()
	serve(bad)
	second, answered := command()
	if answered != good.Addr {
		t.Error("the next command began at the node that had failed")
	}
	for len(FailedNodes(profile, "s")) > 0 && wait.Sleep(t.Context(), time.Millisecond) {
		RememberFailedNodes(profile, second)
	}
}
