package wait

import (
	"context"
	"time"
)

// First returns the first success among n tries, or else the last error. n must be positive.
// A try begins when the one before has failed or has taken stagger, and those that are left over are cancelled.
func First[T any](ctx context.Context, n int, stagger time.Duration, try func(ctx context.Context, i int) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results := make(chan result, n)
	for begun, ended := 0, 0; ; {
		if i := begun; i < n && ctx.Err() == nil {
			begun++
			go func() {
				value, err := try(ctx, i)
				results <- result{value, err}
			}()
		} else if ended == begun {
			return *new(T), context.Cause(ctx)
		}
		select {
		case r := <-results:
			if ended++; r.err == nil || ended == n {
				return r.value, r.err
			}
		case <-time.After(stagger):
		}
	}
}
