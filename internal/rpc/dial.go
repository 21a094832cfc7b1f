package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

const (
	dialTimeout = 10 * time.Second
	// dialledAheadLife is how long a connection that Accepts has opened waits for a call.
	dialledAheadLife = time.Second
)

// Dialer opens a connection as net.Dialer's DialContext does. Tests have one for a network in memory.
type Dialer func(ctx context.Context, network, addr string) (net.Conn, error)

// Accepts reports whether addr accepts a connection, which the next call there
// then uses. It makes no handshake, so it may be repeated often.
func (c *Client) Accepts(ctx context.Context, addr string) bool {
	tcp, err := c.dialTCP(ctx, addr)
	if err != nil {
		return false
	}
	if _, taken := c.dialledAhead.LoadOrStore(addr, tcp); taken {
		_ = tcp.Close()
		return true
	}
	time.AfterFunc(dialledAheadLife, func() {
		if c.dialledAhead.CompareAndDelete(addr, tcp) {
			_ = tcp.Close()
		}
	})
	return true
}

// Preconnect opens one more connection to addr, for a call that is soon to come.
// A failure is left for that call to meet. It is not for a WAN client.
func (c *Client) Preconnect(ctx context.Context, addr string) {
	if conn, err := c.dial(ctx, addr); err == nil {
		c.pool.put(addr, newPooled(conn))
	}
}

// dial returns a connection that is ready for calls.
func (c *Client) dial(ctx context.Context, addr string) (*conn, error) {
	tcp, err := c.openTCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	secure, err := c.handshake(ctx, addr, tcp)
	if err != nil {
		_ = tcp.Close()
	}
	return secure, err
}

func (c *Client) handshake(ctx context.Context, addr string, tcp net.Conn) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	contact := c.contact(addr)
	s := &socket{Conn: direct(tcp)}
	s.onRead = func() {
		c.stamp(&contact.heard)
		if s.inLargeReply.Load() {
			c.stamp(&contact.flowed)
		}
	}
	s.patient = c.options.Quiet || c.options.Local != nil && !c.options.WAN
	if c.options.WAN {
		s.onWrite = govern(tcp, false)
	} else if local := c.options.Local; local != nil {
		s.onWrite = local.losses.watch(tcp, addr)
	}
	secure := &conn{socket: s}

	// A node that is revoked later must not be told more over a connection that is open.
	config := c.creds.ClientTLS(c.options.Site, func(server trust.Identity) error {
		if local := c.options.Local; local != nil {
			secure.allowed = func() error { return local.vetServer(server) }
			return secure.allowed()
		}
		return nil
	})
	config.NextProtos = []string{frameProtocol, "http/1.1"} // Another version takes the second.
	if c.options.WAN {
		config.NextProtos[0] = multiplexProtocol
	}
	client := tls.Client(s, config)
	secure.Conn = client
	if err := client.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	if client.ConnectionState().NegotiatedProtocol != config.NextProtos[0] {
		err := versionError(addr)
		if local := c.options.Local; local != nil {
			local.warnOfVersion(err)
		}
		return nil, err
	}
	if c.options.Local == nil && !c.options.WAN {
		if err := secure.writeFrame(purposeFrame, confirmsLabel, nil); err != nil {
			return nil, err
		}
	}
	if c.options.Purpose != (Purpose{}) {
		return secure, secure.writeFrame(purposeFrame, c.options.Purpose.label(), nil)
	}
	return secure, nil
}

// openTCP returns the connection that Accepts has left, or else a new one.
func (c *Client) openTCP(ctx context.Context, addr string) (net.Conn, error) {
	if waiting, ok := c.dialledAhead.LoadAndDelete(addr); ok {
		return waiting.(net.Conn), nil
	}
	return c.dialTCP(ctx, addr)
}

func (c *Client) dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive()}
	if c.options.WAN {
		dialer.Control = func(_, _ string, raw syscall.RawConn) error { return raw.Control(tuneForWAN) }
	} else if local := c.options.Local; local != nil {
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			local.losses.watch(raw, addr)()
			return nil
		}
	}
	dial := c.options.Dial
	if dial == nil {
		dial = dialer.DialContext
	}
	began := time.Now()
	tcp, err := dial(ctx, "tcp", addr)
	if err == nil {
		if c.creds.Identity().Role != trust.Node { // A request that a cut has held up must not arrive after its command has ended.
			dropUnsentOnClose(tcp)
		}
		took := time.Since(began)
		// The kernel's figure leaves out the wait for a processor, which would make a busy host take its site for distant.
		if least, _ := roundTrips(tcp); least > 0 {
			took = min(took, least)
		}
		c.contact(addr).accepted(took)
		c.stamp(&c.contact(addr).lastAccepted)
		c.contact(addr).mtu.Store(deliveryOf(tcp).MTU)
		c.connected.Store(true)
	}
	return tcp, err
}
