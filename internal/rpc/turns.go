package rpc

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// yieldBytes is how much of the replies that yield may stand among the others.
// So they are passed, and still get about a tenth of a busy connection.
const yieldBytes = 2 << 20

// turns orders the Serial replies of one connection. Both queues are first in, first out.
type turns struct{ sending, yielding *semaphore.Weighted }

type (
	turnsKey struct{}
	yieldKey struct{}
)

func withTurns(ctx context.Context) context.Context {
	return context.WithValue(ctx, turnsKey{}, turns{semaphore.NewWeighted(1), semaphore.NewWeighted(yieldBytes)})
}

// Yield lets later replies pass that of the Serial call which a handler is serving.
func Yield(ctx context.Context) {
	if yields, ok := ctx.Value(yieldKey{}).(*bool); ok {
		*yields = true
	}
}

// awaitTurn waits until a reply of that size may be sent.
func awaitTurn(ctx context.Context, size int64) (done func(), err error) {
	t, shared := ctx.Value(turnsKey{}).(turns)
	if !shared {
		return func() {}, nil
	}
	held := int64(0)
	if *ctx.Value(yieldKey{}).(*bool) {
		held = min(size, yieldBytes)
		if err := t.yielding.Acquire(ctx, held); err != nil {
			return nil, err
		}
	}
	if err := t.sending.Acquire(ctx, 1); err != nil {
		t.yielding.Release(held)
		return nil, err
	}
	return func() { t.sending.Release(1); t.yielding.Release(held) }, nil
}
