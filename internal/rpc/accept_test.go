package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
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

func (n pipeNode) connect(t *testing.T, name string) *pooled {
	key := must(trust.NewKey())
	chain := must(n.creds.Issue(trust.Identity{Role: trust.Host, Name: name, Expires: time.Now().Add(time.Hour)}, must(key.Public())))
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

func TestCallersOnSlowLinesLeaveTheOthersTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 16 << 20
		n, upload := servePipes(t), Method[Bulk, Empty]{Path: "/upload", Allow: Hosts, MaxBytes: size}
		upload.Handle(n.Mux, func(context.Context, *Bulk) (*Empty, error) { return nil, nil })
		for i := range budget.Receiving.Most()/size + 1 {
			c := n.connect(t, "slow-"+string(rune('a'+i)))
			go func() { _, _ = io.Copy(io.Discard, c) }()
			must(c.Write(frame{requestFrame, upload.Path, 1}.append(nil)))
			time.Sleep(slowTransfer)
			must(c.Write([]byte{0xa0}))
			synctest.Wait()
			must(c.Write(frame{requestFrame, upload.Path, size}.append(nil)))
		}
		synctest.Wait()
		began, request := time.Now(), must(encode(&Bulk{Parts: [][]byte{make([]byte, size-1)}}))
		ctx := WithTrace(t.Context(), &Trace{Received: func(time.Duration, uint64) {}, Heartbeat: func(bool) {}})
		if _, _, err := n.connect(t, "near").call(ctx, upload.Path, request, newRoom); err != nil || time.Since(began) > 0 {
			t.Errorf("an upload took %v; error: %v", time.Since(began), err)
		}
	})
}
