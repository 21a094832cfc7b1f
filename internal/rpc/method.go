// Package rpc carries typed calls between hosts and nodes over mutual TLS 1.3,
// on each node's one port.
//
// A call may be delivered twice, as when a pooled connection turns out to be
// dead, so handlers must be idempotent. A call has no deadline but its
// context's: a caller that must outlast a paused node sets one.
package rpc

import (
	"context"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/trust"
)

// DefaultMaxBytes bounds the requests of a Method that sets no MaxBytes.
const DefaultMaxBytes = 1 << 20

// Method describes one call, for both its caller and its handler.
type Method[Req, Resp any] struct {
	// Path starts with a slash, and is unique on a node.
	Path  string
	Allow Access

	// A method is closed to hosts and operators until it states these three.
	Effect   Effect
	ServedBy ServedBy
	Audit    Audit
	// Scoped opens the method to operators with a scope. It must name no host, or leave out those that its caller does not see.
	Scoped bool
	// AdmitsAlone says that a node need not catch up with its site's revocations before it serves the call,
	// since that shows and commits nothing, or since the handler checks its caller itself.
	AdmitsAlone bool
	// Rescues says that the call helps a site whose disks take no writes, so it does not wait for its entry to reach them.
	Rescues bool

	// MaxBytes bounds a request, bulk included.
	MaxBytes int64
	// Reserve is the memory that a call needs beyond its request, such as for a
	// large reply. Calls wait their turn until the node has it to spare.
	Reserve int64
	// Work says which calls it waits with.
	Work Work
	// Prompt calls never wait their turn. They must be small and return at once.
	Prompt bool
	// Parks says that the handler may wait long for news, and needs next to no memory meanwhile. The call
	// then has no turn and only a ParkedHeartbeat, and its handler must set a bound on such calls.
	Parks bool
	// Borrows says that nothing refers to a request's bulk once the handler has
	// returned, so its Memory can be used again.
	Borrows bool
	// Aligned has a request's large bulk begin on a page, as direct I/O needs.
	Aligned bool
	// Lends says that a reply's memory comes from package buffer. Its Bulk has it in
	// Lent, for the caller to put back, or to pass on in a reply of its own.
	Lends bool
	// Serial replies that share a connection are sent one after another, so that
	// the first is whole early. Other replies are interleaved with them.
	Serial bool
}

// Handle serves the method on mux. It panics if the path is taken.
func (m Method[Req, Resp]) Handle(mux *Mux, handler func(context.Context, *Req) (*Resp, error)) {
	r := &route{path: m.Path, allow: m.Allow, maxBytes: m.MaxBytes, reserve: m.Reserve, prompt: m.Prompt, serial: m.Serial, borrows: m.Borrows, parks: m.Parks}
	r.work = m.Work
	if r.maxBytes == 0 {
		r.maxBytes = DefaultMaxBytes
	}
	rules := m.Rules()
	r.serve = func(ctx context.Context, body []byte, memory *buffer.Shared, sent *Bulk) (message, error) {
		if err := mux.screened(Caller(ctx), rules); err != nil {
			return nil, err
		}
		req, decodeRequest := new(Req), decodeExactly
		if Caller(ctx).Role == trust.Node {
			decodeRequest = decode
		}
		if err := decodeRequest(body, req); CodeOf(err) == Unsupported {
			return nil, err
		} else if err != nil {
			return nil, Errorf(Invalid, "malformed request: %v", err)
		}
		if asker, ok := any(req).(redact.Asker); ok && Caller(ctx).Role == trust.Viewer && asker.AsksAboutNames() {
			return nil, Errorf(Denied, "a viewer sees no file's name, and so may not choose by a path")
		}
		if carrier, ok := any(req).(bulkCarrier); ok {
			carrier.bulk().memory = memory
			if m.Aligned {
				carrier.bulk().skipPadding(len(body))
			}
		}
		ctx, end := m.withChange(ctx, req)
		defer end()
		var resp *Resp
		err := mux.intercepted(ctx, Request{m.Path, rules, req, func() any { return resp }}, func() (err error) {
			// A call may have waited at a paused node. This is the only check for a caller that confirms no changes.
			if Caller(ctx).Role != trust.Node && HasLeft(ctx) {
				return Errorf(Unavailable, "the caller has given up")
			}
			resp, err = handler(ctx, req)
			return err
		})
		if err != nil {
			return nil, err
		}
		if resp == nil {
			resp = new(Resp)
		}
		if Caller(ctx).Role == trust.Viewer {
			resp = redact.Names(resp)
		}
		if carrier, ok := any(resp).(bulkCarrier); ok {
			*sent = *carrier.bulk()
		}
		return encode(resp)
	}
	mux.add(r)
}

// Call runs the method on the node at addr. Every error is an *Error. Once it
// has returned, it no longer reads the request's bulk.
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, addr string, req *Req) (*Resp, error) {
	if req == nil {
		req = new(Req)
	}
	request, err := encode(req)
	if err != nil {
		return nil, Errorf(Internal, "encode %s: %v", m.Path, err)
	}
	if m.Aligned {
		request = request.padded()
	}
	body, err := c.exchange(ctx, addr, m.Path, request, m.room)
	if err != nil {
		return nil, err
	}
	resp := new(Resp)
	if err := decode(body, resp); err != nil {
		return nil, Errorf(Internal, "malformed reply from %s: %v", addr, err)
	}
	if carrier, ok := any(resp).(bulkCarrier); ok && m.Lends {
		carrier.bulk().Lent = [][]byte{body}
	}
	return resp, nil
}

// room returns the memory for a reply of that size.
type room func(size int) []byte

func (m Method[Req, Resp]) room(size int) []byte {
	if m.Lends {
		return buffer.Get(size)
	}
	return make([]byte, size)
}

// Empty is the request or reply of a method that has nothing to say.
type Empty struct{}

// Ping is served by every Mux and never queues, so it tells a busy node from a
// dead or paused one.
var Ping = Method[Empty, Pong]{
	Path: "/ping", Allow: MeshNodes | Operators | Hosts | Tokens, MaxBytes: 64, Prompt: true,
	Effect: Reads, ServedBy: OldMachines, Audit: NoEntry, Scoped: true, AdmitsAlone: true,
}

// Pong is the reply to a Ping.
type Pong struct {
	// Started is when the node did, in Unix nanoseconds. Uptime is steady even if its clock is set.
	Started int64         `cbor:"1,keyasint"`
	Uptime  time.Duration `cbor:"2,keyasint"`
	// Window is the node's.
	Window int `cbor:"3,keyasint"`
	// Superseded says that the node is one of its site's old machines.
	Superseded bool `cbor:"4,keyasint,omitempty"`
}

// Access is the set of callers that may use a method.
type Access uint8

// The kinds of caller. None implies another, except that MeshNodes includes
// the site's own nodes, and Admins includes MeshAdmins, who administer every
// site. Another site's administrator counts as a Restorer.
const (
	SiteNodes Access = 1 << iota
	MeshNodes
	MeshAdmins
	Admins
	Restorers
	Viewers
	Hosts
	Tokens

	Operators = Admins | Restorers | Viewers
)

// String names the callers, for one who is not among them.
func (a Access) String() string {
	if a == Operators { // Which of them may go on to the next step is for that step to say.
		return "operators"
	}
	var kinds []string
	for i, kind := range []string{"the site's nodes", "nodes", "the mesh's administrators", "administrators", "restorers", "viewers", "hosts", "enrolment tokens"} {
		if a&(1<<i) != 0 {
			kinds = append(kinds, kind)
		}
	}
	return strings.Join(kinds, ", ")
}

// accessOf returns the kinds that a caller belongs to at a site.
func accessOf(id trust.Identity, site string) Access {
	switch id.Role {
	case trust.Node:
		if id.Site == site {
			return SiteNodes | MeshNodes
		}
		return MeshNodes
	case trust.Admin:
		if id.Site == "" {
			return MeshAdmins | Admins
		}
		return Admins
	case trust.Restorer:
		return Restorers
	case trust.Viewer:
		return Viewers
	case trust.Host:
		return Hosts
	case trust.Token:
		return Tokens
	}
	return 0
}

type callerKey struct{}

// Caller returns who made the call that a handler is serving.
func Caller(ctx context.Context) trust.Identity {
	id, _ := ctx.Value(callerKey{}).(trust.Identity)
	return id
}

// WithCaller returns a context in which Caller returns id.
func WithCaller(ctx context.Context, id trust.Identity) context.Context {
	return context.WithValue(ctx, callerKey{}, id)
}
