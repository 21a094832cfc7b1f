package rpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// drainLinger is how long an HTTP connection may still bring a request, after its handshake or its last reply.
const drainLinger = 500 * time.Millisecond

// drain watches the HTTP requests that are under way.
type drain struct {
	begun context.Context
	begin context.CancelFunc

	mu      sync.Mutex
	active  map[net.Conn]bool
	stirred time.Time
}

func newDrain() *drain {
	d := &drain{active: map[net.Conn]bool{}}
	d.begun, d.begin = context.WithCancel(context.Background())
	return d
}

func (d *drain) watch(c net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.active, c)
	switch state {
	case http.StateActive:
		d.active[c] = true
	case http.StateNew, http.StateIdle:
		d.stirred = time.Now()
	}
}

func (d *drain) quiet() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.active) == 0 && time.Since(d.stirred) >= drainLinger
}

// Drain closes the port, so that clients dial another node, and returns once no HTTP request is under way or ctx ends.
// Each HTTP connection ends with its next reply. Calls go on over the connections that they have, and are
// not waited for, since their callers repeat them at another node.
func (m *Mux) Drain(ctx context.Context) {
	m.drain.begin()
	for !m.drain.quiet() && ctx.Err() == nil {
		wait.Sleep(ctx, drainLinger/20)
	}
}

// Stopping reports whether Drain has been called.
func (m *Mux) Stopping() bool { return m.drain.begun.Err() != nil }
