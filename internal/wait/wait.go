// Package wait has the pauses that background loops take between their turns.
package wait

import (
	"context"
	"time"
)

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool { return Nap(ctx, d, nil) }

// Nap is a Sleep that also ends when wake yields or is closed.
func Nap(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Times returns a rest of so many times as long as some work has taken since it began. That
// needs a limit, since the time may be mostly that of a pause, or of a disk that hung.
func Times(factor int, began time.Time, most time.Duration) time.Duration {
	return min(time.Duration(factor)*min(time.Since(began), most), most)
}

// Wake ends the present or next wait on a channel of capacity one. It never blocks.
func Wake(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
