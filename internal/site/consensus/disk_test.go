package consensus

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A request's handler recovers from any panic, so the panic alone would stop nothing.
func TestAStateThatCannotBeReadStopsTheMember(t *testing.T) {
	mesh := rpctest.NewMemoryMesh(t)
	server := mesh.Serve("site", "site-1")
	g, err := Open(Config{Self: Peer{"site-1", server.Addr}, FS: vfs.NewMem(), Dir: "state", Mux: server.Mux, Client: server.Client})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	read := rpc.Method[rpc.Empty, rpc.Empty]{Path: "/test/read", Allow: rpc.SiteNodes}
	read.Handle(server.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) {
		g.Look(func(kv.Reader) { must(syscall.EIO) })
		return &rpc.Empty{}, nil
	})
	caller := mesh.Client(mesh.Node("site", "site-2"), rpc.Options{Site: "site"})
	if _, err := read.Call(t.Context(), caller, server.Addr, nil); rpc.CodeOf(err) != rpc.Unavailable || !errors.Is(g.Err(), syscall.EIO) {
		t.Errorf("the caller got %v, and the member %v", err, g.Err())
	}
}
