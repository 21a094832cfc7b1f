package wait

import (
	"context"
	"sync"
	"sync/atomic"
)

// Rounds shares work among callers who each need a run of it that began after
// they asked. One run goes at a time. The zero value is ready.
type Rounds struct {
	once sync.Once
	// turn holds a token while a caller runs the work, and guards succeeded.
	turn chan struct{}
	// begun counts the runs, and succeeded is the number of the last that did.
	begun     atomic.Uint64
	succeeded uint64
}

// Do returns nil once a run that began after the call has succeeded. If nobody
// else makes one, it runs work itself and returns its error.
func (r *Rounds) Do(ctx context.Context, work func() error) error {
	r.once.Do(func() { r.turn = make(chan struct{}, 1) })
	asked := r.begun.Load()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.succeeded > asked {
		return nil
	}
	number := r.begun.Add(1)
	err := work()
	if err == nil {
		r.succeeded = number
	}
	return err
}
