package rpc

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A kernel acknowledges packets however busy its programs are, even paused ones. So a packet that stays
// unacknowledged although it was sent again shows a fault of the network, which no slow answer does.

// A busy network causes timeouts on all links. They count as loss if manyTimeouts come within burstTime
// on the connections to one node, and that node has had seven in eight of the latest keptTimeouts, as far back as timeoutMemory.
const (
	manyTimeouts, burstTime     = 3, 2 * time.Second
	keptTimeouts, timeoutMemory = 32, time.Minute
)

// Delivery is what the kernel knows of the packets that a connection has sent.
type Delivery struct {
	// Resent counts those that it has ever sent again, and Timeouts how often it had to wait for that. Linux counts those from 6.7.
	Resent   uint32
	Timeouts uint16
	// Pending says that some have yet to be acknowledged, and Stuck that the first was lost again after a timeout.
	Pending, Stuck bool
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
	active   map[*watchedConn]struct{}
	timeouts []timeout // oldest first
}

type timeout struct {
	peer string
	at   time.Time
}

type watchedConn struct {
	conn any
	peer string
	// written says that it was written to since the last look, and reported is its Resent at the last loss.
	written  atomic.Bool
	reported uint32
	timeouts uint16 // at the last look
}

// watch returns what must be called before each write to a connection.
func (l *lossWatch) watch(conn any, peer string) (beforeWrite func()) {
	w := &watchedConn{conn: conn, peer: peer}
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

// Losses returns the nodes of the site to which a connection has become Stuck since the last call, or has lost its packet
// once more, or to which timeouts have piled up. Those that this node dialled are given by address, and its callers by name.
// A connection is Stuck for a third of a second or more.
func (m *Mux) Losses() (peers []string) {
	l := &m.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active == nil {
		l.active = map[*watchedConn]struct{}{}
	}
	for w := range l.active {
		written := w.written.Swap(false)
		switch d := deliveryOf(w.conn); {
		case l.piledUp(w, d.Timeouts) || d.Stuck && d.Resent != w.reported:
			w.reported, peers = d.Resent, append(peers, w.peer)
		case !d.Pending && !written:
			delete(l.active, w)
		}
	}
	return peers
}

// piledUp notes a connection's new timeouts, and reports whether they make many.
func (l *lossWatch) piledUp(w *watchedConn, timeouts uint16) bool {
	if timeouts <= w.timeouts {
		return false
	}
	w.timeouts = timeouts
	l.timeouts = append(l.timeouts[max(0, len(l.timeouts)+1-keptTimeouts):], timeout{w.peer, time.Now()})
	l.timeouts = slices.DeleteFunc(l.timeouts, func(t timeout) bool { return time.Since(t.at) > timeoutMemory })
	own := slices.DeleteFunc(slices.Clone(l.timeouts), func(t timeout) bool { return t.peer != w.peer })
	return len(own) >= manyTimeouts && time.Since(own[len(own)-manyTimeouts].at) < burstTime && 8*len(own) >= 7*len(l.timeouts)
}
