package gossip_test

import (
	"crypto/tls"
	"io"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
)

func TestASiteIsNotTheFirstIfAnotherRunsAnotherVersion(t *testing.T) {
	_, a, b, _ := start(t, 1)
	g, old := a.Gossip(a.Leader()), b.Leader()
	b.Kill(0)
	a.Eventually("a stopped site to be no obstacle", g.MayBeFirst)

	// It proves who it is, and offers none of this version's protocols.
	listener, err := rpc.Listen(t.Context(), old.Addr)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer listener.Close()
	serving.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			serving.Go(func() {
				defer conn.Close()
				_, _ = io.Copy(io.Discard, tls.Server(conn, old.Creds.ServerTLS()))
			})
		}
	})
	a.Eventually("the running site to be one", func() bool { return !g.MayBeFirst() })
}
