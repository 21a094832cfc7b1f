package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

const (
	maxReplyBytes = 1 << 30
	maxErrorBytes = 16 << 10
)

// Options configure a Client.
type Options struct {
	// Site is the site that every server must belong to. Empty accepts any.
	Site string
	// WAN chooses one long-lived connection to each address, tuned for a
	// long path, which only nodes may open. Otherwise each call takes a connection from a pool.
	WAN bool
	// Quiet leaves an idle WAN connection without pings, so its caller must have
	// another way to notice a paused node.
	Quiet bool
	// Local is the calling node's own Mux. Calls to its address skip the network,
	// and nodes that it would refuse as callers are refused as servers.
	Local *Mux
	// Purpose is told to every node. It is not for a WAN client.
	Purpose Purpose
	// Dial, if set, opens connections in place of TCP. The default is that of Local.
	Dial Dialer
}

// Client makes calls with one identity. It is safe for concurrent use.
type Client struct {
	creds        *trust.Credentials
	options      Options
	made         time.Time
	pool         pool
	connected    atomic.Bool
	contacts     sync.Map // of *contact, by address
	dialledAhead sync.Map // of net.Conn, by address

	mu          sync.Mutex
	multiplexed map[string]*multiplexed // by address
}

// NewClient returns a client, which connects when it is first used.
func NewClient(creds *trust.Credentials, options Options) *Client {
	if options.Dial == nil && options.Local != nil {
		options.Dial = options.Local.Dial
	}
	c := &Client{creds: creds, options: options, made: time.Now(), multiplexed: map[string]*multiplexed{}}
	c.pool = pool{dial: c.dial, dialsAtOnce: nodeDials, idle: map[string][]*pooled{}}
	if options.Local == nil { // A host may be far away, where dials in turn would be slow.
		c.pool.dialsAtOnce = maxIdlePerAddr
	}
	return c
}

// Close drops the connections that no call is using. One to another site that is in use ends with its last call.
func (c *Client) Close() {
	c.pool.drop(func(string, *pooled) bool { return true })
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.multiplexed {
		m.closeWhenIdle()
	}
	clear(c.multiplexed)
}

// exchange sends a request and returns the body of the reply.
func (c *Client) exchange(ctx context.Context, addr, path string, request message, room room) ([]byte, error) {
	var reply []byte
	err := ctx.Err()
	switch local := c.options.Local; {
	case err != nil:
	case local != nil && local.addr == addr:
		reply, err = c.exchangeLocally(ctx, path, request, room)
	case !c.options.WAN:
		reply, err = c.pool.exchange(ctx, addr, path, request, room)
	default:
		reply, err = c.exchangeMultiplexed(ctx, addr, path, request, room)
	}
	if err == nil {
		return reply, nil
	}
	failure, classed := errors.AsType[*Error](err)
	if !classed {
		return nil, Errorf(Unavailable, "node %s: %w", addr, err)
	}
	if failure.Code == expired || failure.Code == shutOut {
		return nil, &Error{Code: c.judgeRefusal(failure.Code), Message: failure.Message}
	}
	return nil, err
}

// judgeRefusal returns the class of a node's refusal of this client's credential.
func (c *Client) judgeRefusal(code Code) Code {
	switch {
	case c.options.Local != nil: // Hosts that this node is serving are not at fault, and should try another.
		return Unavailable
	case code == expired && !c.creds.Identity().Expired(time.Now()): // Another node's clock may be right.
		return Unavailable
	}
	return Denied
}

// localStream is a call of a node to itself. It copies the bytes once each way,
// so that who owns them doesn't depend on which node was called.
type localStream struct {
	request message
	room    room
	reply   []byte
}

func (s *localStream) readBody(body []byte) error {
	s.request.copyTo(body)
	return nil
}

func (s *localStream) writeReply(_ context.Context, m message, _ bool) error {
	s.reply = s.room(int(m.size()))
	m.copyTo(s.reply)
	return nil
}

func (c *Client) exchangeLocally(ctx context.Context, path string, request message, room room) ([]byte, error) {
	s := &localStream{request: request, room: room}
	if err := c.options.Local.dispatch(forNodeItself(ctx), call{caller: c.creds.Identity(), path: path, size: request.size(), stream: s}); err != nil {
		return nil, &Error{Code: wireCode(err), Message: err.Error(), cause: ctx.Err()}
	}
	return s.reply, nil
}
