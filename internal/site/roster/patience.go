package roster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Patience is how long a node may keep a request waiting that others could serve.
const Patience = 500 * time.Millisecond

// maxHedges is about how many races one kind of request runs on suspicion alone.
const maxHedges = 2

// Laggards remembers the nodes that have kept one kind of request waiting, so
// that the next request need not find out again. The zero value is ready.
type Laggards struct {
	until  sync.Map // node ID → time.Time
	hedges atomic.Int32
}

// Mark notes that a node was slow.
func (l *Laggards) Mark(id uint64) { l.until.Store(id, time.Now().Add(10*time.Second)) }

// Clear notes that a node was prompt.
func (l *Laggards) Clear(id uint64) { l.until.Delete(id) }

// Has reports whether a node was slow lately.
func (l *Laggards) Has(id uint64) bool {
	value, _ := l.until.Load(id)
	until, ok := value.(time.Time)
	return ok && time.Now().Before(until)
}

// Hedge returns the result of first, which asks node id. If that fails or
// outlasts Patience, second joins the race. If both fail, the error is second's.
// It doesn't wait for the loser, which may be stuck on this node's own disk.
//
// When everything is slow, asking twice only makes it slower. So a node is marked
// only if second is prompt, and few races are run against nodes that aren't marked.
func Hedge[T any](ctx context.Context, l *Laggards, id uint64, first, second func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := func(f func(context.Context) (T, error)) <-chan outcome {
		done := make(chan outcome, 1)
		go func() {
			value, err := f(ctx)
			done <- outcome{value, err}
		}()
		return done
	}
	direct := start(first)
	select {
	case o := <-direct:
		if o.err == nil {
			return o.value, nil
		}
		return second(ctx)
	case <-time.After(Patience):
	}
	var last outcome
	var backup <-chan outcome
	var hedged time.Time
	for direct != nil || backup != nil || hedged.IsZero() {
		var again <-chan time.Time
		if hedged.IsZero() {
			again = time.After(Patience / 10)
			if l.hedges.Load() < maxHedges || l.Has(id) || direct == nil {
				l.hedges.Add(1)
				defer l.hedges.Add(-1)
				backup, hedged = start(second), time.Now()
			}
		}
		select {
		case <-again:
		case o := <-direct:
			direct = nil
			if o.err == nil {
				return o.value, nil
			}
		case last = <-backup:
			backup = nil
			if last.err == nil {
				if time.Since(hedged) < Patience {
					l.Mark(id)
				}
				return last.value, nil
			}
		case <-ctx.Done():
			return last.value, ctx.Err()
		}
	}
	return last.value, last.err
}
