package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"meshvault/internal/trust"
)

const (
	dialTimeout   = 10 * time.Second
	maxReplyBytes = 1 << 30
	maxErrorBytes = 16 << 10
)

// Options configure a Client.
type Options struct {
	// Site is the site that every server must belong to. Empty accepts any.
	Site string
	// WAN chooses one long-lived HTTP/2 connection to each address, tuned for a
	// long path, which only nodes may open. Otherwise calls use a pool of HTTP/1.1 connections.
	WAN bool
	// Quiet leaves an idle WAN connection without pings, so its caller must have
	// another way to notice a paused node. BBR stalls a connection for half a
	// second once in ten, and only one that was quiet begins with all ten ahead of it.
	Quiet bool
	// Local is the calling node's own Mux. Calls to its address skip the network,
	// and nodes that it would refuse as callers are refused as servers.
	Local *Mux
}

// Client makes calls with one identity. It is safe for concurrent use.
type Client struct {
	creds     *trust.Credentials
	options   Options
	tls       *tls.Config
	pool      pool
	transport *http.Transport // nil unless options.WAN
	connected atomic.Bool
	contacts  sync.Map // of *contact, by address
	spares    sync.Map // of net.Conn, by address
}

// NewClient returns a client, which connects when it is first used.
func NewClient(creds *trust.Credentials, options Options) *Client {
	var accept func(trust.Identity) error
	dials := maxIdlePerAddr // A host may be far away, where dials in turn would be slow.
	if options.Local != nil {
		accept, dials = options.Local.vet, nodeDials
	}
	c := &Client{creds: creds, options: options, tls: creds.ClientTLS(options.Site, accept)}
	c.pool = pool{dial: c.dial, dialsAtOnce: dials, idle: map[string][]*pooled{}}
	if options.WAN {
		c.tls.NextProtos = []string{"h2"}
		c.transport = &http.Transport{
			DialContext: c.dial, DisableCompression: true, Protocols: new(http.Protocols), HTTP2: wanHTTP2(), MaxConnsPerHost: 1,
		}
		if !options.Quiet {
			c.transport.HTTP2.SendPingTimeout, c.transport.HTTP2.PingTimeout = wanIdle, wanSilence-wanIdle
		}
		c.transport.Protocols.SetUnencryptedHTTP2(true)
	}
	return c
}

// Close drops the connections that no call is using.
func (c *Client) Close() {
	c.pool.drop(func(string, *pooled) bool { return true })
	if c.transport != nil {
		c.transport.CloseIdleConnections()
	}
}

// Connected reports whether any machine has accepted a connection from this
// client. If so and it doesn't answer, it may only be greeting a crowd.
func (c *Client) Connected() bool { return c.connected.Load() }

func (c *Client) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	tcp, err := c.openTCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	s := &socket{Conn: heeded{tcp, c.contact(addr)}}
	secure := tls.Client(s, c.tls)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return nil, err
	}
	return &conn{Conn: secure, socket: s}, nil
}

// exchange sends a request and returns the body of the reply.
func (c *Client) exchange(ctx context.Context, addr, path string, request message, room room) ([]byte, error) {
	var reply []byte
	err := ctx.Err()
	switch local := c.options.Local; {
	case err != nil:
	case local != nil && local.addr == addr:
		reply, err = c.exchangeLocally(ctx, path, request, room)
	case c.transport == nil:
		reply, err = c.pool.exchange(ctx, addr, path, request, room)
	default:
		reply, err = c.exchangeAfar(ctx, addr, path, request, room)
	}
	if _, classed := errors.AsType[*Error](err); err != nil && !classed {
		return nil, Errorf(Unavailable, "node %s: %w", addr, err)
	}
	return reply, err
}

// exchangeLocally copies the bytes once each way, so that who owns them doesn't
// depend on which node was called.
func (c *Client) exchangeLocally(ctx context.Context, path string, request message, room room) ([]byte, error) {
	var reply []byte
	err := c.options.Local.dispatch(ctx, call{
		caller: c.creds.Identity(), path: path, size: request.size(),
		read: func(body []byte) error {
			request.copyTo(body)
			return nil
		},
		write: func(m message) error {
			reply = room(int(m.size()))
			m.copyTo(reply)
			return nil
		},
	})
	if err != nil {
		return nil, &Error{Code: CodeOf(err), Message: err.Error(), cause: ctx.Err()}
	}
	return reply, nil
}

func (c *Client) exchangeAfar(ctx context.Context, addr, path string, request message, room room) ([]byte, error) {
	req := (&http.Request{
		Method: http.MethodPost,
		URL:    &url.URL{Scheme: "http", Host: addr, Path: path}, // dial adds TLS
		// The empty key is not sent. It lets net/http retry on a fresh connection.
		Header:        http.Header{"Content-Type": {mediaType}, "User-Agent": nil, "Idempotency-Key": nil},
		ContentLength: request.size(),
	}).WithContext(ctx)
	if req.ContentLength <= recordBytes {
		// net/http sends a bytes.Reader in the same packet as the header.
		small := bytes.Join(request, nil)
		req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(small)), nil }
	} else {
		lent := &loan{message: request}
		defer lent.end()
		req.GetBody = lent.open
	}
	req.Body, _ = req.GetBody()

	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return readReply(resp, addr, room)
}

func readReply(resp *http.Response, addr string, room room) ([]byte, error) {
	if code := resp.Header.Get(codeHeader); code != "" {
		text, err := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
		if err != nil {
			return nil, err
		}
		if theirs := cmp.Or(resp.Header.Get(versionHeader), "1"); theirs != protocolVersion {
			return nil, versionError(addr, theirs, "this program", protocolVersion)
		}
		return nil, &Error{Code: Code(code), Message: string(text)}
	}
	if resp.StatusCode != http.StatusOK || resp.ContentLength < 0 || resp.ContentLength > maxReplyBytes {
		return nil, Errorf(Internal, "node %s replied %q with %d bytes", addr, resp.Status, resp.ContentLength)
	}
	body := room(int(resp.ContentLength))
	_, err := io.ReadFull(resp.Body, body)
	return body, err
}
