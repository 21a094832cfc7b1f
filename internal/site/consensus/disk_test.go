package consensus

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A request's handler recovers from any panic, so the panic alone would stop nothing.
func TestAStateThatCannotBeReadStopsTheMember(t *testing.T) {
	server := rpctest.NewMesh(t).Serve("site", "site-1")
	g, err := Open(Config{Self: Peer{"site-1", server.Addr}, FS: vfs.NewMem(), Dir: "state", Mux: server.Mux, Client: server.Client})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	defer func() {
		if recover() == nil || !errors.Is(g.Err(), syscall.EIO) {
			t.Errorf("the read went on, or the member did: %v", g.Err())
		}
	}()
	g.Look(func(kv.Reader) { must(syscall.EIO) })
}
