package rpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// HTTP can end a connection safely only with a reply, since a request may cross any other end.
	// So an idle one is given idleLinger to bring a request.
	idleLinger = 4 * time.Second
	// handshakeLinger is for a connection that was accepted just before the port closed.
	handshakeLinger = 250 * time.Millisecond
)

// drain watches the HTTP connections.
type drain struct {
	begun context.Context
	begin context.CancelFunc

	mu      sync.Mutex
	open    map[net.Conn]http.ConnState
	stirred time.Time
}

func newDrain() *drain {
	d := &drain{open: map[net.Conn]http.ConnState{}}
	d.begun, d.begin = context.WithCancel(context.Background())
	return d
}

func (d *drain) watch(c net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[c], d.stirred = state, time.Now()
	if state == http.StateClosed || state == http.StateHijacked {
		delete(d.open, c)
	}
}

func (d *drain) quiet() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	linger := handshakeLinger
	for _, state := range d.open {
		if state == http.StateActive {
			return false
		}
		linger = idleLinger
	}
	return time.Since(d.stirred) >= linger
}

// Drain closes the port, so that clients dial another node, and returns once no HTTP request is under way or ctx ends.
// Each HTTP connection ends with its next reply. Calls go on over the connections that they have, and are
// not waited for, since their callers repeat them at another node.
func (m *Mux) Drain(ctx context.Context) {
	m.drain.begin()
	for !m.drain.quiet() && ctx.Err() == nil {
		wait.Sleep(ctx, handshakeLinger/10)
	}
}

// Stopping reports whether Drain has been called.
func (m *Mux) Stopping() bool { return m.drain.begun.Err() != nil }
