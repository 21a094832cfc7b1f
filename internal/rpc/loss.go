package rpc

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// A kernel acknowledges packets however busy its programs are, even paused ones. So a packet that stays
// unacknowledged although it was sent again shows a fault of the network, which no slow answer does.

// Delivery is what the kernel knows of the packets that a connection has sent.
type Delivery struct {
	// Resent counts those that it has ever sent again, and Timeouts how often it had to wait for that. Linux counts those from 6.7.
	Resent   uint32
	Timeouts uint16
	// Pending says that some have yet to be acknowledged.
	Pending bool
	// Stuck is how often the first of those has been sent again after a timeout, in vain.
	Stuck int
	// MTU is the size that it takes the path to carry.
	MTU uint32
}

// Timeout is one on a connection to a node of the site.
type Timeout struct {
	// Peer is the address that this node dialled, or the name of its caller.
	Peer string
	// Stuck is as in Delivery.
	Stuck int
}

// deliveryOf takes a socket, or a simulated connection that answers in the kernel's place.
func deliveryOf(c any) (d Delivery) {
	switch c := c.(type) {
	case interface{ Delivery() Delivery }:
		return c.Delivery()
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			return deliveryOf(raw)
		}
	case syscall.RawConn:
		_ = c.Control(func(socket uintptr) { d = socketDelivery(socket) }) // A closed one has nothing pending.
	}
	return d
}

// lossWatch has a node's connections within its site that may have packets on their way.
type lossWatch struct {
	mu sync.Mutex
	// active is nil until somebody asks for losses, since only that empties it.
	active map[*watchedConn]struct{}
}

type watchedConn struct {
	conn any
	peer string
	// written says that it was written to since the last look, and reported is its Resent when it was last found stuck.
	written  atomic.Bool
	reported uint32
	timeouts uint16 // at the last look
}

// watch returns what must be called before each write to a connection.
func (l *lossWatch) watch(conn any, peer string) (beforeWrite func()) {
	w := &watchedConn{conn: conn, peer: peer, timeouts: deliveryOf(conn).Timeouts} // Those of its dial have had their own watch.
	return func() {
		if w.written.Swap(true) {
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.active != nil {
			l.active[w] = struct{}{}
		}
	}
}

// Timeouts returns one for each connection that has had any since the last call.
func (m *Mux) Timeouts() (found []Timeout) {
	l := &m.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active == nil {
		l.active = map[*watchedConn]struct{}{}
	}
	for w := range l.active {
		written := w.written.Swap(false)
		switch d := deliveryOf(w.conn); {
		case d.Timeouts > w.timeouts || d.Stuck > 0 && d.Resent != w.reported:
			if w.timeouts = d.Timeouts; d.Stuck > 0 {
				w.reported = d.Resent
			}
			found = append(found, Timeout{w.peer, d.Stuck})
		case !d.Pending && !written:
			delete(l.active, w)
		}
	}
	return found
}

// ResetStuck ends the connections with a peer, by its address or name, on which packets are stuck, and reports no more of
// their timeouts. It is for a link that has come back: the kernel would wait about as long again before its next try.
func (m *Mux) ResetStuck(peer ...string) {
	l := &m.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	for w := range l.active {
		if !slices.Contains(peer, w.peer) || deliveryOf(w.conn).Stuck == 0 {
			continue
		}
		delete(l.active, w)
		if conn, connected := w.conn.(net.Conn); connected {
			dropUnsentOnClose(conn)
			_ = conn.Close()
		}
	}
}
