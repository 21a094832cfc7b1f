package rpc

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"meshvault/internal/trust"
)

const (
	handshakeTimeout = 30 * time.Second
	// A crowd is greeted in order of arrival, so that its first hosts get to work
	// while the last are waiting. A slow peer keeps its turn only for handshakeTurn.
	handshakesAtOnce = 256
	handshakeTurn    = time.Second

	// These bound the connections before their handshake has ended, those without a
	// credential, and those of one credential. One more closes the oldest.
	maxUnknown   = 1 << 15
	maxAnonymous = 1 << 10
	maxPerCaller = 1 << 13
	// unknown stands in for the key of a peer whose handshake has not ended.
	unknown trust.Fingerprint = "?"
)

// door hands net/http only connections whose handshake has ended and whose peer
// is known.
type door struct {
	mux           *Mux
	tls           *tls.Config
	nodes, others *lobby
	turns         chan struct{} // holds an element for each handshake that has its turn

	mu    sync.Mutex
	conns map[trust.Fingerprint]*list.List // of net.Conn, oldest first; "" holds the anonymous
}

// lobby is the listener from which one HTTP server takes them.
type lobby struct {
	addr   net.Addr
	ready  chan net.Conn
	closed <-chan struct{}
}

func (l *lobby) Addr() net.Addr { return l.addr }

func (l *lobby) Close() error { return nil }

func (l *lobby) Accept() (net.Conn, error) {
	select {
	case c := <-l.ready:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// acceptedConn is the server's end of a connection.
type acceptedConn struct {
	conn
	peer  trust.Identity
	leave func()
}

func (c *acceptedConn) Close() error {
	c.leave()
	return c.conn.Close()
}

func newDoor(m *Mux, addr net.Addr, closed <-chan struct{}) *door {
	d := &door{
		mux: m, tls: m.creds.ServerTLS(),
		nodes:  &lobby{addr, make(chan net.Conn), closed},
		others: &lobby{addr, make(chan net.Conn), closed},
		turns:  make(chan struct{}, handshakesAtOnce),
		conns:  map[trust.Fingerprint]*list.List{},
	}
	d.tls.NextProtos = []string{"http/1.1", "h2"} // so only those that insist get HTTP/2
	return d
}

// accept runs until the listener is closed, which is an error unless ctx has ended.
func (d *door) accept(ctx context.Context, listener net.Listener) error {
	for {
		tcp, err := listener.Accept()
		switch {
		case err == nil:
			go d.greet(ctx, tcp)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of descriptors, usually
			d.mux.log.Warn("can't accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (d *door) greet(ctx context.Context, tcp net.Conn) {
	s := &socket{Conn: tcp}
	secure := tls.Server(s, d.tls)
	c := &acceptedConn{conn: conn{Conn: secure, socket: s}, leave: d.enter(unknown, tcp, maxUnknown)}
	var err error
	if c.peer, err = d.identify(ctx, secure); err != nil {
		d.mux.log.Debug("refused a connection", "from", tcp.RemoteAddr().String(), "error", err)
		_ = c.Close()
		return
	}
	limit := maxPerCaller
	if c.peer.Role == "" {
		limit = maxAnonymous
	}
	c.leave()
	c.leave = d.enter(c.peer.Key, tcp, limit)
	next := d.others
	if c.peer.Role == trust.Node {
		next = d.nodes
		if secure.ConnectionState().NegotiatedProtocol == "h2" {
			control(tcp, tuneForWAN)
		}
	}
	select {
	case next.ready <- c:
	case <-next.closed:
		_ = c.Close()
	}
}

func (d *door) identify(ctx context.Context, c *tls.Conn) (trust.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	select {
	case d.turns <- struct{}{}:
		endTurn := sync.OnceFunc(func() { <-d.turns })
		defer endTurn()
		defer time.AfterFunc(handshakeTurn, endTurn).Stop()
	case <-ctx.Done():
		return trust.Identity{}, ctx.Err()
	}
	if err := c.HandshakeContext(ctx); err != nil {
		return trust.Identity{}, err
	}
	if chain := c.ConnectionState().PeerCertificates; len(chain) > 0 {
		return d.mux.creds.Verify(chain)
	}
	return trust.Identity{}, nil
}

// enter counts a connection against its holder, and closes the holder's oldest
// if there are more than limit. Calling leave twice is harmless.
func (d *door) enter(holder trust.Fingerprint, c net.Conn, limit int) (leave func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	conns := d.conns[holder]
	if conns == nil {
		conns = list.New()
		d.conns[holder] = conns
	}
	place := conns.PushBack(c)
	if conns.Len() > limit {
		if oldest, ok := conns.Remove(conns.Front()).(net.Conn); ok {
			_ = oldest.Close()
		}
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		conns.Remove(place)
		if conns.Len() == 0 && d.conns[holder] == conns {
			delete(d.conns, holder)
		}
	}
}
