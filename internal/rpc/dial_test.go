package rpc_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestAcceptsTellsWhetherANodeListensAndLeavesTheClientFitForCalls(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	client := mesh.Client(mesh.Node("b", "b-1"), rpc.Options{Site: "a", WAN: true})
	server.Stop()
	if client.Accepts(t.Context(), server.Addr) || client.Connected() {
		t.Error("a stopped node accepted a connection")
	}
	server.Restart()
	for range 2 {
		if !client.Accepts(t.Context(), server.Addr) {
			t.Fatal("a running node accepted no connection")
		}
	}
	if _, err := rpc.Ping.Call(t.Context(), client, server.Addr, nil); err != nil {
		t.Error(err)
	}
}
