package rpc

import (
	"context"
	"slices"
	"sync"
)

// passRatio is how many bytes of other replies may pass each byte of one that
// yields. So those still get a tenth of a busy connection.
const passRatio = 9

// turns orders the Serial replies of one connection.
type turns struct {
	// prepare is called before each reply, by one at a time.
	prepare func()

	mu sync.Mutex
	// sending is the queue whose reply is being sent, or nil.
	sending *[]*turn
	// Both queues are first in, first out.
	passing, yielding []*turn
	// passed is the bytes that have gone ahead of those that yield, and that these have not yet made up for.
	// So one large reply lets many small ones follow it.
	passed int64
}

type turn struct {
	size int64
	come chan struct{}
}

type (
	turnsKey struct{}
	yieldKey struct{}
)

func withTurns(ctx context.Context, prepare func()) context.Context {
	return context.WithValue(ctx, turnsKey{}, &turns{prepare: prepare})
}

// Yield lets later replies pass that of the Serial call which a handler is serving.
func Yield(ctx context.Context) {
	if yields, ok := ctx.Value(yieldKey{}).(*bool); ok {
		*yields = true
	}
}

// Idle reports whether the reply of the Serial call which a handler is serving would
// find nothing of its own urgency, or greater, on the connection. Yield comes first.
func Idle(ctx context.Context) bool {
	ts, shared := ctx.Value(turnsKey{}).(*turns)
	if !shared {
		return false
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.sending == nil || ts.sending == &ts.yielding && len(ts.passing) == 0 && !yields(ctx)
}

func yields(ctx context.Context) bool {
	yields, _ := ctx.Value(yieldKey{}).(*bool)
	return yields != nil && *yields
}

// awaitTurn waits until a reply of that size may be sent.
func awaitTurn(ctx context.Context, size int64) (done func(), err error) {
	ts, shared := ctx.Value(turnsKey{}).(*turns)
	if !shared {
		return func() {}, nil
	}
	t, queue := &turn{size, make(chan struct{})}, &ts.passing
	if yields(ctx) {
		queue = &ts.yielding
	}
	ts.change(func() { *queue = append(*queue, t) })
	select {
	case <-t.come:
		ts.prepare()
		return func() { ts.change(func() { ts.sending = nil }) }, nil
	case <-ctx.Done():
	}
	ts.change(func() {
		if i := slices.Index(*queue, t); i >= 0 {
			*queue = slices.Delete(*queue, i, i+1)
		} else {
			ts.sending = nil // Its turn had come.
		}
	})
	return nil, ctx.Err()
}

// change runs f, and then starts the next reply if none is being sent.
func (ts *turns) change(f func()) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if f(); ts.sending != nil || len(ts.passing)+len(ts.yielding) == 0 {
		return
	}
	queue := &ts.passing
	if len(ts.yielding) > 0 {
		if len(ts.passing) == 0 || ts.passed >= passRatio*ts.yielding[0].size {
			queue, ts.passed = &ts.yielding, max(0, ts.passed-passRatio*ts.yielding[0].size)
		} else {
			ts.passed += ts.passing[0].size
		}
	}
	close((*queue)[0].come)
	ts.sending, *queue = queue, slices.Delete(*queue, 0, 1)
}
