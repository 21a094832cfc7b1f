package rpc

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// HTTP can end a connection safely only with a reply, since a request may cross any other end (RFC 9112, 9.5).
// So a new or idle one is given idleLinger to bring a request.
const idleLinger = 4 * time.Second

// drain watches all that may bring an HTTP request.
type drain struct {
	// begun ends when connections stop being kept alive, and shut when the port is to close.
	begun, shut     context.Context
	begin, shutPort context.CancelFunc

	mu sync.Mutex
	// open has each connection from when it is accepted until it ends or turns out to carry calls. Nil stands for the port.
	open map[*socket]activity
}

type activity struct {
	state http.ConnState
	since time.Time
}

func newDrain() *drain {
	d := &drain{open: map[*socket]activity{}}
	d.begun, d.begin = context.WithCancel(context.Background())
	d.shut, d.shutPort = context.WithCancel(context.Background())
	return d
}

func (d *drain) watch(c *socket, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[c] = activity{state, time.Now()}
	if state == http.StateClosed || state == http.StateHijacked {
		delete(d.open, c)
	}
}

func (d *drain) quiet() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for c, a := range d.open {
		if (c != nil || d.shut.Err() != nil) && (a.state == http.StateActive || time.Since(a.since) < idleLinger) {
			return false
		}
	}
	return true
}

// Drain closes the port, so that clients dial another node, and returns once no HTTP request is under way or ctx ends.
// Each HTTP connection ends with its next reply. Calls go on over the connections that they have, and are
// not waited for, since their callers repeat them at another node.
func (m *Mux) Drain(ctx context.Context) {
	m.drain.begin()
	m.drain.shutPort()
	m.DrainOpen(ctx)
}

// DrainOpen may come before Drain, and leaves the port open. A balancer ends the connections of a node whose port has closed.
func (m *Mux) DrainOpen(ctx context.Context) {
	m.drain.begin()
	for !m.drain.quiet() && ctx.Err() == nil {
		wait.Sleep(ctx, 10*time.Millisecond)
	}
}

// Stopping reports whether Drain or DrainOpen has been called.
func (m *Mux) Stopping() bool { return m.drain.begun.Err() != nil }
