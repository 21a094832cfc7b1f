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
	var handlers sync.RWMutex // held for reading by each handler
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handlers.RLock()
		defer handlers.RUnlock()
		if ctx.Err() != nil {
			panic(http.ErrAbortHandler)
		}
		m.serveHTTP(w, r)
	})

	// Only nodes get HTTP/2, whose windows let a peer fill this node's memory
	// before any of its calls is admitted, and only they may stay idle.
	nodes, others := m.httpServer(ctx, handler), m.httpServer(ctx, handler)
	nodes.Protocols.SetUnencryptedHTTP2(true)
	nodes.HTTP2 = wanHTTP2()
	others.ReadHeaderTimeout, others.IdleTimeout = idleTimeout, idleTimeout

	d := newDoor(m, listener.Addr(), ctx.Done())
	var serving sync.WaitGroup
	serving.Go(func() { _ = nodes.Serve(d.nodes) }) // A lobby fails only by closing.
	serving.Go(func() { _ = others.Serve(d.others) })
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	err := d.accept(ctx, listener)

	cancel()
	serving.Wait()
	_, _, _ = listener.Close(), nodes.Close(), others.Close()
	handlers.Lock()
	defer handlers.Unlock()
	return err
}

func (m *Mux) httpServer(ctx context.Context, handler http.Handler) *http.Server {
	server := &http.Server{ //nolint:gosec // Serve sets the timeouts.
		Handler:     handler,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			accepted, pace := c.(*acceptedConn), new(governor)
			return WithCaller(withTurns(ctx, func() { control(accepted.socket.Conn, pace.apply) }), accepted.peer)
		},
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(m.log.Handler(), slog.LevelDebug),
		Protocols:      new(http.Protocols),
	}
	server.Protocols.SetHTTP1(true)
	return server
}
