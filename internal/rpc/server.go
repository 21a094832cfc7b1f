package rpc

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

// idleTimeout closes a connection that carries no request, unless it is a node's.
const idleTimeout = 2 * time.Minute

// Listen opens the port of a node that others reach at addr. It binds that
// address if it is one of this machine's. If it is not, as behind NAT, or if it
// is a name, which may resolve differently here than elsewhere, it binds all.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{KeepAliveConfig: keepAlive()}
	config.SetMultipathTCP(false) // It would hide the TCP options that tuneForWAN sets.
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" {
		listener, err := config.Listen(ctx, "tcp", addr)
		if !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return listener, err
		}
	}
	return config.Listen(ctx, "tcp", ":"+port)
}

// Serve answers calls on listener until ctx ends. It then closes the listener
// and every connection, and returns nil once every handler has returned.
func (m *Mux) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var handlers sync.RWMutex // held for reading by each HTTP handler
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handlers.RLock()
		defer handlers.RUnlock()
		if ctx.Err() != nil {
			panic(http.ErrAbortHandler)
		}
		m.serveHTTP(w, r)
	})

	pages := m.httpServer(ctx, listener.Addr(), handler)
	var serving sync.WaitGroup
	serving.Go(pages.run)
	closeListener := sync.OnceValue(listener.Close) // A second Close would return before the first has freed the port.
	context.AfterFunc(ctx, func() { _ = closeListener() })
	defer context.AfterFunc(m.drain.shut, func() { _ = closeListener() })()
	err := newAcceptor(m, func(c *acceptedConn) {
		control(c.socket.Conn, dropWhenSilent)
		switch {
		case c.protocol == frameProtocol:
			m.drain.watch(c.socket, http.StateHijacked)
			c.socket.patience = stallTimeout
			if c.peer.Role == trust.Node && c.peer.Site == m.site {
				c.socket.onWrite = m.losses.watch(c.socket.Conn, c.peer.Name)
			} else if c.peer.Role != trust.Node {
				m.dismissable.Store(c, nil)
				defer m.dismissable.Delete(c)
			}
			m.serveFrames(ctx, c)
		case c.protocol == multiplexProtocol && c.peer.Role == trust.Node:
			m.drain.watch(c.socket, http.StateHijacked)
			c.socket.patience = stallTimeout
			control(c.socket.Conn, tuneForWAN)
			c.socket.onWrite = govern(c.socket.Conn, true)
			m.serveMultiplexed(ctx, c)
		default:
			c.socket.arrival.expect(c.socket.arrival.waited()) // The first request has waited for the handshake too.
			pages.queue.add(c)
		}
	}).run(ctx, listener, &serving)
	if m.Stopping() {
		<-ctx.Done()
		err = nil
	}

	cancel()
	serving.Wait()
	_, _ = closeListener(), pages.Close()
	handlers.Lock()
	defer handlers.Unlock()
	return err
}

// httpServer serves the connections that are added to its queue.
type httpServer struct {
	*http.Server
	queue connQueue
}

func (s httpServer) run() { _ = s.Serve(s.queue) } // The queue fails only by closing.

func (m *Mux) httpServer(ctx context.Context, addr net.Addr, handler http.Handler) httpServer {
	server := &http.Server{
		Handler:     handler,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return WithCaller(context.WithValue(ctx, connKey{}, c), c.(*acceptedConn).peer)
		},
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(m.log.Handler(), slog.LevelDebug),
		ConnState: func(c net.Conn, state http.ConnState) {
			s := c.(*acceptedConn).socket
			if state == http.StateIdle {
				s.arrival.expect(0)
			}
			m.drain.watch(s, state)
		},
		ReadHeaderTimeout: idleTimeout,
		IdleTimeout:       idleTimeout,
	}
	return httpServer{server, connQueue{addr, make(chan net.Conn), ctx.Done()}}
}

// connQueue is a net.Listener for connections that have been accepted already.
type connQueue struct {
	addr   net.Addr
	ready  chan net.Conn
	closed <-chan struct{}
}

func (q connQueue) Addr() net.Addr { return q.addr }

func (q connQueue) Close() error { return nil }

func (q connQueue) Accept() (net.Conn, error) {
	select {
	case c := <-q.ready:
		return c, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q connQueue) add(c net.Conn) {
	select {
	case q.ready <- c:
	case <-q.closed:
		_ = c.Close()
	}
}
