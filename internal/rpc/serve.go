package rpc

import (
	"context"
	"fmt"
	"runtime/debug"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/trust"
)

// serveNode runs a call of a node.
func (m *Mux) serveNode(ctx context.Context, r *route, c call, t *ticket, outcome *Outcome) error {
	ctx = context.WithValue(budget.InAnyOrder(ctx), asideKey{}, nil) // A node's call to itself has its caller's context.
	if err := t.enter(ctx, r.nodes.receiving, c.size); err != nil {
		return err
	}
	body := r.newBody(c.size)
	if err := c.stream.readBody(body); err != nil {
		return Errorf(Unavailable, "read request: %w", err)
	}
	outcome.Received = c.size
	if cost := callOverhead + c.size + r.reserve; cost > 2*callOverhead {
		if err := t.enter(ctx, r.nodes.working, cost); err != nil {
			return err
		}
	}
	var sent Bulk
	memory := r.share(body)
	reply, err := m.serve(ctx, r, body, memory, &sent)
	if err != nil {
		return err
	}

	// A small reply fits the socket's buffer, and needn't wait behind large ones.
	if size := reply.size(); size > callOverhead {
		if err := t.enter(ctx, r.nodes.sending, size); err != nil {
			return err
		}
		t.leave(1)
	}
	outcome.Sent = reply.size()
	_ = c.stream.writeReply(ctx, reply, r.serial) // Then the caller has gone.
	sent.release()
	memory.Release()
	return nil
}

// serveClient runs a call of a host or an operator.
func (m *Mux) serveClient(ctx context.Context, r *route, s *session, t *ticket, outcome *Outcome) error {
	ctx = budget.InOrder(ctx)
	size := s.unread
	body, err := s.takeRequest(ctx, r, t)
	if err != nil {
		return err
	}
	outcome.Received = size
	items := countItems(body)
	if items > maxItems {
		return Errorf(Invalid, "a request may hold at most %d values", maxItems)
	}
	if cost := r.cost(s.conn.peer, size, items); cost <= smallCall || r.parks {
		t.leave(0)
	} else if ctx, err = t.work(ctx, r.clients.working, m.Memory.Pool(budget.Aside), cost, size); err != nil {
		return err
	}
	if r.parks {
		s.park()
	} else {
		m.serving.Add(1)
		defer m.serving.Add(-1)
	}

	sent, memory := new(Bulk), r.share(body)
	reply, err := m.serve(ctx, r, body, memory, sent)
	if err != nil {
		return err
	}
	memory.Release()
	outcome.Sent = reply.size()
	s.giveReply(ctx, reply, t, func() {
		clear(reply)
		sent.release()
		*sent = Bulk{}
	})
	return nil
}

// cost returns the memory that a call of a host or an operator needs while its handler runs.
func (r *route) cost(caller trust.Identity, size, items int64) int64 {
	reserve := r.reserve
	if caller.Role == trust.Host && r.work == Other {
		reserve = min(reserve, hostReport)
	}
	if !r.borrows {
		size *= 2 // Decoding copies it.
	}
	return callOverhead + size + items*itemBytes + reserve
}

func (r *route) newBody(size int64) []byte {
	if r.borrows {
		return buffer.Get(int(size))
	}
	return make([]byte, size)
}

// share returns the Memory of a request whose body came from newBody.
func (r *route) share(body []byte) *buffer.Shared {
	if r.borrows {
		return buffer.Share(body)
	}
	return nil
}

// serve keeps a bug in one handler from taking the node down.
func (m *Mux) serve(ctx context.Context, r *route, body []byte, memory *buffer.Shared, sent *Bulk) (reply message, err error) {
	defer func() {
		if p := recover(); p != nil {
			m.log.Error("handler panicked", "method", r.path, "panic", fmt.Sprint(p), "stack", string(debug.Stack()))
			err = Errorf(Internal, "node %s hit a bug in %s; its log has the details", m.addr, r.path)
			if cause, ok := p.(error); ok && CodeOf(cause) == Unavailable { // The node is stopping over it, and another can serve.
				err = cause
			}
		}
	}()
	return r.serve(ctx, body, memory, sent)
}
