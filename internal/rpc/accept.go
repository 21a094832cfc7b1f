package rpc

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	handshakeTimeout = 30 * time.Second
	// A crowd's handshakes are computed in order of arrival, so that its first hosts get to work
	// while the last are waiting. One that waits for its peer takes no part in this.
	handshakesAtOnce = 64

	// These bound the connections before their handshake has ended, those without a
	// credential, and those of one credential. One more closes the oldest.
	maxUnknown   = 1 << 15
	maxAnonymous = 1 << 10
	maxPerCaller = 1 << 13
	// unknown stands in for the key of a peer whose handshake has not ended.
	unknown trust.Fingerprint = "?"
)

// acceptor passes on connections once their handshake has ended and their peer is known.
type acceptor struct {
	mux   *Mux
	serve func(*acceptedConn)
	// turns holds an element for each handshake that is being computed. HTTP clients have
	// their own, or a balancer would take a node for dead while it greets a crowd of hosts.
	turns, httpTurns chan struct{}
	// maxUnknown leaves the node half of its file descriptors.
	maxUnknown int

	mu    sync.Mutex
	conns map[trust.Fingerprint]*list.List // of net.Conn, oldest first; "" holds the anonymous
}

// acceptedConn is the server's end of a connection.
type acceptedConn struct {
	conn
	peer     trust.Identity
	protocol string
	oldTLS   bool // It is only for the Door.
	acceptor *acceptor

	mu     sync.Mutex
	holder trust.Fingerprint
	leave  func() // nil once the connection is closed
}

func (c *acceptedConn) Close() error {
	c.mu.Lock()
	if c.leave != nil {
		c.leave()
		c.leave = nil
	}
	c.mu.Unlock()
	return c.conn.Close()
}

// moveTo counts the connection against another holder.
func (c *acceptedConn) moveTo(holder trust.Fingerprint, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leave != nil && c.holder != holder {
		c.leave()
		c.holder, c.leave = holder, c.acceptor.enter(holder, c.socket.Conn, limit)
	}
}

func newAcceptor(m *Mux, serve func(*acceptedConn)) *acceptor {
	return &acceptor{
		mux: m, serve: serve, turns: make(chan struct{}, handshakesAtOnce), httpTurns: make(chan struct{}, handshakesAtOnce),
		maxUnknown: min(maxUnknown, descriptorLimit()/2), conns: map[trust.Fingerprint]*list.List{},
	}
}

// run returns when the listener is closed, which is an error unless ctx has ended.
// It serves each connection in a goroutine of the group.
func (a *acceptor) run(ctx context.Context, listener net.Listener, group *sync.WaitGroup) error {
	a.mux.drain.watch(nil, http.StateActive)
	defer a.mux.drain.watch(nil, http.StateClosed)
	for {
		tcp, err := listener.Accept()
		switch {
		case err == nil:
			s, leave := &socket{Conn: direct(tcp)}, a.enter(unknown, tcp, a.maxUnknown)
			s.arrival.expect(0)
			a.mux.drain.watch(s, http.StateNew)
			group.Go(func() { a.admit(ctx, s, leave) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of descriptors, usually
			a.mux.log.Warn("can't accept a connection", "error", err)
			wait.Sleep(ctx, 100*time.Millisecond)
		}
	}
}

func (a *acceptor) admit(ctx context.Context, s *socket, leave func()) {
	c, err := a.handshake(ctx, s)
	leave()
	if err != nil {
		a.mux.log.Debug("refused a connection", "from", s.RemoteAddr().String(), "error", err)
		_ = s.Conn.Close()
		a.mux.drain.watch(s, http.StateClosed)
		return
	}
	limit := maxPerCaller
	if c.peer.Role == "" {
		limit = maxAnonymous
	}
	c.leave = a.enter(c.peer.Key, s.Conn, limit)
	a.serve(c)
}

func (a *acceptor) handshake(ctx context.Context, s *socket) (*acceptedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()

	// The turn lasts from when the peer's hello is whole until the answer is ready.
	hasTurn, turns := false, a.turns
	endTurn := func() {
		if hasTurn {
			<-turns
			hasTurn = false
		}
	}
	defer endTurn()
	config := a.mux.creds.ServerTLS()
	config.NextProtos = []string{frameProtocol, multiplexProtocol, "http/1.1"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !isOwn(hello) {
			turns = a.httpTurns
		}
		select {
		case turns <- struct{}{}:
			hasTurn = true
			a.mux.welcomeDoor(config, hello)
			return config, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	s.onWrite = endTurn
	secure := tls.Server(s, config)
	err := secure.HandshakeContext(ctx)
	if err != nil {
		return nil, err
	}
	s.onWrite = nil

	state := secure.ConnectionState()
	c := &acceptedConn{conn: conn{Conn: secure, socket: s}, protocol: state.NegotiatedProtocol, oldTLS: state.Version < tls.VersionTLS13, acceptor: a}
	if len(state.PeerCertificates) > 0 {
		c.peer, err = a.mux.creds.Verify(state.PeerCertificates)
	}
	s.patient = c.peer.Role == trust.Node
	return c, err
}

// enter counts a connection against its holder, and closes the holder's oldest
// if there are more than limit. Calling leave twice is harmless.
func (a *acceptor) enter(holder trust.Fingerprint, c net.Conn, limit int) (leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	conns := a.conns[holder]
	if conns == nil {
		conns = list.New()
		a.conns[holder] = conns
	}
	place := conns.PushBack(c)
	if conns.Len() > limit {
		_ = conns.Remove(conns.Front()).(net.Conn).Close()
	}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		conns.Remove(place)
		if conns.Len() == 0 && a.conns[holder] == conns {
			delete(a.conns, holder)
		}
	}
}
