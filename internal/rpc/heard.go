package rpc

import (
	"net"
	"sync/atomic"
	"time"
)

// contact is what a client's connections to one address have seen of it.
type contact struct {
	// heard is when bytes last arrived.
	heard atomic.Pointer[time.Time]
	// roundTrip is the quickest that a connection has been accepted.
	roundTrip atomic.Int64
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
		c.roundTrip.Store(int64(took))
	}
}

// heeded is a connection that notes when bytes arrive.
type heeded struct {
	net.Conn
	contact *contact
}

func (h heeded) Read(p []byte) (int, error) {
	n, err := h.Conn.Read(p)
	if n > 0 {
		h.contact.heard.Store(new(time.Now()))
	}
	return n, err
}

// RoundTrip returns the quickest that addr has accepted a connection, or zero if it never has.
func (c *Client) RoundTrip(addr string) time.Duration {
	return time.Duration(c.contact(addr).roundTrip.Load())
}

// Greeted reports whether anything has ever arrived from addr.
func (c *Client) Greeted(addr string) bool { return c.contact(addr).heard.Load() != nil }

// Silent reports whether nothing has arrived from addr, on any connection, for
// the given time and a few round trips. On a long or full path an answer can be
// slow for reasons that another node would share.
func (c *Client) Silent(addr string, limit time.Duration) bool {
	contact := c.contact(addr)
	heard := contact.heard.Load()
	return heard == nil || time.Since(*heard) >= limit+4*time.Duration(contact.roundTrip.Load())
}
