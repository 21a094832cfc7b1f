package rpc_test

import (
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestARoundTripLeavesOutTheWaitForAProcessor(t *testing.T) {
	t.Parallel()
	const starved = 500 * time.Millisecond
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	client := mesh.Client(mesh.Node("b", "b-1"), rpc.Options{Site: "a"})
	waited := false
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectDone: func(string, string, error) {
		time.Sleep(starved)
		waited = true
	}})
	if !client.Accepts(ctx, server.Addr) || !waited {
		t.Fatal("the dial failed, or was not held up")
	}
	if trip := client.RoundTrip(server.Addr); trip == 0 || trip >= starved {
		t.Errorf("the round trip on loopback is %v", trip)
	}
}
