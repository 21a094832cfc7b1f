package rpc

import (
	"context"
	"path"
	"sync"
	"sync/atomic"
	"time"
)

// confirmsLabel is the label of a purposeFrame by which a client says that it answers each askFrame.
// Release 0.5 ignores it, since it is no Purpose.
const confirmsLabel = "+confirms"

// confirmPatience is how long a node waits for such an answer. A caller that is slower has to repeat its call.
const confirmPatience = 10 * time.Second

var errUnconfirmed = Errorf(Unavailable, "the caller no longer waits for this change")

// Object names something that a call changes, such as a dataset or a node.
type Object struct{ Kind, Name string }

// Changer is a request that names the objects which it changes.
type Changer interface{ Changes() []Object }

// Witness is a request that brings the position of its site which its caller last saw, or zero.
type Witness interface{ LastSeen() uint64 }

// IsChange reports whether it matters if a call takes effect late.
func (m Method[Req, Resp]) IsChange() bool { return m.Effect >= ChangesSite }

// objects returns what a change is about. A request that does not say shares one object with the methods beside it.
func (m Method[Req, Resp]) objects(req *Req) []Object {
	if named, ok := any(req).(Changer); ok {
		return named.Changes()
	}
	return []Object{{"calls", path.Dir(m.Path)}}
}

// Change is a call that changes some objects, and whose caller can confirm that it still waits.
type Change struct {
	Objects []Object
	// Seen is a position of the site up to which the caller knows, or has outlasted, all changes of the objects. It is zero while there is none.
	Seen atomic.Uint64

	mu      sync.Mutex
	session *session // nil once the call has ended
}

type changeKey struct{}

// ChangeOf returns the change that a handler is serving, or nil.
func ChangeOf(ctx context.Context) *Change {
	c, _ := ctx.Value(changeKey{}).(*Change)
	return c
}

// Confirms reports whether the caller that a handler is serving can confirm its changes. One of release 0.5 can't.
func Confirms(ctx context.Context) bool {
	s, _ := ctx.Value(sessionKey{}).(*session)
	return s != nil && s.confirms
}

// withChange returns the context for a call's handler, and a function to call when that has returned.
func (m Method[Req, Resp]) withChange(ctx context.Context, req *Req) (_ context.Context, end func()) {
	if !Confirms(ctx) || !m.IsChange() {
		return ctx, func() {}
	}
	c := &Change{Objects: m.objects(req), session: ctx.Value(sessionKey{}).(*session)}
	if w, ok := any(req).(Witness); ok {
		c.Seen.Store(w.LastSeen())
	}
	return context.WithValue(ctx, changeKey{}, c), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.session = nil
	}
}

// forNodeItself returns the context for a node's call to itself, which is no more its caller's than a call to another node is.
func forNodeItself(ctx context.Context) context.Context {
	if !Confirms(ctx) {
		return ctx
	}
	return context.WithValue(context.WithValue(ctx, changeKey{}, nil), sessionKey{}, nil)
}

// Confirm asks the caller whether it still waits. If it returns nil, the caller did so at some moment after Confirm was called.
func (c *Change) Confirm() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.session
	if s == nil {
		return errUnconfirmed
	}
	if s.conn.writeFrame(askFrame, "", nil) == nil {
		_ = s.conn.SetReadDeadline(time.Now().Add(confirmPatience)) // Reading reports a closed connection.
		if f, err := s.frames.read(s.conn); err == nil && f == (frame{kind: stillFrame}) {
			return nil
		}
	}
	c.session = nil
	s.hangUp()
	return errUnconfirmed
}
