package rpc

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// contact is what a client's connections to one address have seen of it.
type contact struct {
	// heard is when bytes last arrived, in nanoseconds since the client was made.
	heard atomic.Int64
	// flowed is when bytes of a large reply last did.
	flowed atomic.Int64
	// roundTrip is the quickest that a connection has been accepted.
	roundTrip atomic.Int64
	// lastAccepted is when one last was, as heard is.
	lastAccepted atomic.Int64
	// mtu is that of the last connection's path, or zero.
	mtu atomic.Uint32
}

func (c *Client) contact(addr string) *contact {
	found, ok := c.contacts.Load(addr)
	if !ok {
		found, _ = c.contacts.LoadOrStore(addr, &contact{})
	}
	return found.(*contact)
}

func (c *contact) accepted(took time.Duration) {
	if best := c.roundTrip.Load(); best == 0 || int64(took) < best {
		c.roundTrip.Store(max(1, int64(took)))
	}
}

// Connected reports whether any machine has accepted a connection from this
// client. If so and it doesn't answer, it may only be greeting a crowd.
func (c *Client) Connected() bool { return c.connected.Load() }

// RoundTrip returns the quickest that addr has accepted a connection, or zero if it never has.
func (c *Client) RoundTrip(addr string) time.Duration {
	return time.Duration(c.contact(addr).roundTrip.Load())
}

// LargestPacket returns the size of the packets that the kernel may send to addr. If it does not tell, that is a jumbo frame's.
func (c *Client) LargestPacket(addr string) int {
	return int(min(cmp.Or(c.contact(addr).mtu.Load(), 9000), 1<<16))
}

// Heard returns when bytes last arrived from addr on any connection, or zero if
// none ever have. During a call a node that runs is heard at every Heartbeat.
func (c *Client) Heard(addr string) time.Time { return c.timeOf(&c.contact(addr).heard) }

// Flowed returns when bytes of a large reply last arrived from addr, or zero. A node that only shakes hands and sends heartbeats has none.
func (c *Client) Flowed(addr string) time.Time { return c.timeOf(&c.contact(addr).flowed) }

// Accepted returns when addr last accepted a connection, or zero if it never has. A paused node's kernel does.
func (c *Client) Accepted(addr string) time.Time { return c.timeOf(&c.contact(addr).lastAccepted) }

func (c *Client) stamp(at *atomic.Int64) { at.Store(int64(time.Since(c.made)) + 1) }

func (c *Client) timeOf(at *atomic.Int64) time.Time {
	if since := at.Load(); since > 0 {
		return c.made.Add(time.Duration(since))
	}
	return time.Time{}
}

// Received returns when a WAN client last received anything from those addresses, or from any if none are given, or zero.
// Unlike Heard, it counts what the kernel keeps back from a Quiet client until it has a whole batch.
func (c *Client) Received(from ...string) (last time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for addr, m := range c.multiplexed {
		if len(from) > 0 && !slices.Contains(from, addr) {
			continue
		}
		m.mu.Lock()
		socket := m.socket
		m.mu.Unlock()
		last = slices.MaxFunc([]time.Time{last, c.Heard(addr), lastReceived(socket)}, time.Time.Compare)
	}
	return last
}

// Trace follows one call. Its functions must not block.
type Trace struct {
	// Sent, if set, is called when the request goes onto a connection whose handshake has ended. A node that runs is then heard, however busy.
	Sent func()
	// Received is called when the node has the whole of a large request, with how long its
	// bytes took. On a quick line that leaves out the time for which the node kept the call waiting.
	// rate is the line's bytes a second by the kernel's measure, or zero.
	Received func(took time.Duration, rate uint64)
	// Heartbeat is called for each, with whether the node said that it can serve.
	Heartbeat func(ready bool)
	// Piece is called as each piece of a reply from another site begins to arrive. Such a call uses none of the others.
	Piece func()
}

type traceKey struct{}

// WithTrace returns a context whose call reports to t.
func WithTrace(ctx context.Context, t *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, t)
}

func traceOf(ctx context.Context) *Trace {
	t, _ := ctx.Value(traceKey{}).(*Trace)
	return t
}
