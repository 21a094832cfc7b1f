package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// arrival learns from the kernel when some bytes reached the machine, which is long before they are read if the process was paused.
type arrival struct {
	expected atomic.Bool

	mu sync.Mutex
	// at is when they came, or zero if that is unknown. Their sender had been held up for held before that.
	at   time.Time
	held time.Duration
	// awaited is since when they have been expected.
	awaited time.Time

	// kept is the Door's.
	kept any
}

// expect says that the next bytes to be read are the first of something.
func (a *arrival) expect(held time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.at, a.held, a.awaited = time.Time{}, held, time.Now().Add(-held)
	a.expected.Store(true)
}

// await must be called before each read.
func (a *arrival) await(c net.Conn) {
	if a.expected.Load() && a.expected.Swap(false) {
		at := awaitBytes(c)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.at = at
	}
}

func (a *arrival) waited() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at.IsZero() {
		return a.held
	}
	return a.held + time.Since(a.at)
}

// Waited returns how long the Door's request has been at this machine. The first on a connection counts the handshake too.
func Waited(ctx context.Context) time.Duration {
	if c, ok := ctx.Value(connKey{}).(*acceptedConn); ok {
		return c.socket.arrival.waited()
	}
	return 0
}

// DoorConnection returns the T that the Door keeps for the connection of its request, and a time before which the
// client can't have sent that request: the end of the last answer, or the start of the handshake.
func DoorConnection[T any](ctx context.Context) (kept *T, awaited time.Time) {
	c, ok := ctx.Value(connKey{}).(*acceptedConn)
	if !ok {
		return new(T), time.Now()
	}
	a := &c.socket.arrival
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.kept == nil {
		a.kept = new(T)
	}
	return a.kept.(*T), a.awaited
}
