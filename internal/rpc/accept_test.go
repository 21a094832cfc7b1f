package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/rpc/spool"
	"github.com/meshvault/meshvault/internal/trust"
)

// pipeNode serves a Mux on connections in memory, so that a test's clock can be a fake one.
type pipeNode struct {
	*Mux
	queue connQueue
	end   context.CancelFunc
}

type pipePort struct {
	connQueue
	close context.CancelFunc
}

func (p pipePort) Close() error {
	p.close()
	return nil
}

func servePipes(t *testing.T) pipeNode {
	ctx, cancel := context.WithCancel(t.Context())
	listening, closePort := context.WithCancel(ctx)
	n := pipeNode{NewMux(must(must(trust.NewKit()).Node("a", "a-1")), "a", nil), connQueue{&net.TCPAddr{}, make(chan net.Conn), listening.Done()}, cancel}
	n.Spool = spool.New(t.TempDir(), func() int64 { return 1 << 40 })
	var serving sync.WaitGroup
	serving.Go(func() { _ = n.Serve(ctx, pipePort{n.queue, closePort}) })
	t.Cleanup(func() { cancel(); serving.Wait() })
	return n
}

func (n pipeNode) open() net.Conn {
	near, far := net.Pipe()
	n.queue.add(far)
	return near
}

func (n pipeNode) connect(t *testing.T, name string) *pooled { return n.connectAs(t, trust.Host, name) }

func (n pipeNode) connectAs(t *testing.T, role trust.Role, name string) *pooled {
	key := must(trust.NewKey())
	chain := must(n.creds.Issue(trust.Identity{Role: role, Name: name, Expires: time.Now().Add(time.Hour)}, must(key.Public())))
	return newPooled(must(NewClient(must(n.creds.Adopt(key, chain)), Options{}).handshake(t.Context(), "a", n.open())))
}

func newRoom(size int) []byte { return make([]byte, size) }

// stalledConn sends its hello, and reads nothing of the answer.
type stalledConn struct {
	net.Conn
	done <-chan struct{}
}

func (c stalledConn) Read([]byte) (int, error) {
	<-c.done
	return 0, net.ErrClosed
}

func TestConnectionsThatStallInTheirHandshakeDelayNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := servePipes(t), time.Now()
		for range 2 * handshakesAtOnce {
			n.open()
			must(n.open().Write([]byte{22}))
			go func() {
				_ = tls.Client(stalledConn{n.open(), t.Context().Done()}, n.creds.ClientTLS("", nil)).Handshake()
			}()
		}
		synctest.Wait()
		if _, _, err := n.connect(t, "web").call(t.Context(), Ping.Path, must(encode(&Empty{})), newRoom); err != nil || time.Since(began) > 0 {
			t.Errorf("a call took %v; error: %v", time.Since(began), err)
		}
	})
}
