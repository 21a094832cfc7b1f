package rpc

import (
	"context"
	"net"
	"syscall"
	"time"
)

// spareLife is how long a connection that Knock has opened waits for a call.
const spareLife = time.Second

// Knock reports whether addr accepts a connection, which the next call there
// then uses. It makes no handshake, so it may be repeated often.
func (c *Client) Knock(ctx context.Context, addr string) bool {
	tcp, err := c.dialTCP(ctx, addr)
	if err != nil {
		return false
	}
	if _, taken := c.spares.LoadOrStore(addr, tcp); taken {
		_ = tcp.Close()
		return true
	}
	time.AfterFunc(spareLife, func() {
		if c.spares.CompareAndDelete(addr, tcp) {
			_ = tcp.Close()
		}
	})
	return true
}

// openTCP returns the connection that Knock has left, or else a new one.
func (c *Client) openTCP(ctx context.Context, addr string) (net.Conn, error) {
	if spare, ok := c.spares.LoadAndDelete(addr); ok {
		return spare.(net.Conn), nil
	}
	return c.dialTCP(ctx, addr)
}

func (c *Client) dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive()}
	if c.options.WAN {
		dialer.Control = func(_, _ string, raw syscall.RawConn) error { return raw.Control(tuneForWAN) }
	}
	began := time.Now()
	tcp, err := dialer.DialContext(ctx, "tcp", addr)
	if err == nil {
		c.connected.Store(true)
		c.contact(addr).accepted(time.Since(began))
	}
	return tcp, err
}
