package wait

import (
	"context"
	"sync"
	"time"
)

// Unless returns a context that ends once giveUp returns true. It asks after each pause, and never once stop has returned.
func Unless(ctx context.Context, pause time.Duration, giveUp func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for Sleep(ctx, pause) {
			if giveUp() {
				cancel()
			}
		}
	})
	return ctx, func() {
		cancel()
		asking.Wait()
	}
}
