package budget

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
)

// Pool is memory for which nobody waits. It is the only kind that work may keep while it waits for somebody outside the site.
// Whoever is refused does without: it goes on in small steps or from a file, or refuses its own caller.
type Pool struct{ line *Line }

// Pool returns the memory of a use that has no line.
func (b *Budget) Pool(u Use) Pool {
	if !u.isPool() {
		panic(fmt.Sprintf("budget: use %d is no pool", u))
	}
	return Pool{b.line(u)}
}

// PoolApart returns a pool of most bytes that belongs to no budget.
func PoolApart(most int64) Pool { return Pool{Apart(most, 0)} }

// TryAcquire takes that many bytes until release is called, or returns nil.
func (p Pool) TryAcquire(name string, bytes int64) (release func()) {
	if bytes > p.line.share {
		return nil
	}
	return p.line.TryAcquire(name, bytes)
}

// Free returns about how many more bytes the pool has.
func (p Pool) Free() int64 { return p.line.Free() }

// holds counts what one piece of work has of each line.
type holds [firstPool]atomic.Int32

type holdsKey struct{}

// InOrder returns the context for one piece of work. In tests, Acquire panics if that work
// asks for a line while it holds the same one or a later one.
func InOrder(ctx context.Context) context.Context {
	if !testing.Testing() {
		return ctx
	}
	return context.WithValue(ctx, holdsKey{}, new(holds))
}

// InAnyOrder undoes InOrder, for work of its own that is given the context of another.
func InAnyOrder(ctx context.Context) context.Context {
	if !testing.Testing() {
		return ctx
	}
	return context.WithValue(ctx, holdsKey{}, nil)
}

// checkOrder returns what to call when the work no longer has, or waits for, the line.
func (l *Line) checkOrder(ctx context.Context) (done func()) {
	held, _ := ctx.Value(holdsKey{}).(*holds)
	if held == nil || !l.ordered || l.use == Packing { // The writer gives back what is packed, and needs nothing for that.
		return func() {}
	}
	for later := l.use; later < firstPool; later++ {
		if held[later].Load() > 0 {
			panic(fmt.Sprintf("budget: work that holds use %d asks for use %d", later, l.use))
		}
	}
	held[l.use].Add(1)
	return func() { held[l.use].Add(-1) }
}
