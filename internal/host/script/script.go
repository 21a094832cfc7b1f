// Package script runs the commands before, during and after a backup.
package script

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"time"
)

// Grace is how long a command that is told to end may take.
const Grace = 10 * time.Second

// Process tells a process from any later one with its ID.
type Process struct {
	PID     int
	Started string
}

// readingTime is the least that passes between a question and its answer.
const readingTime = time.Second

// ErrInsisted is the cause of a context that UntilInsisted has ended.
var ErrInsisted = errors.New("it was ended by Ctrl-C")

// UntilInsisted returns a context that Ctrl-C ends only once it has been asked about, so that keys which are pressed in a row end nothing.
func UntilInsisted(parent context.Context, ask func()) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	pressed := make(chan os.Signal, 1)
	if !signal.Ignored(os.Interrupt) {
		signal.Notify(pressed, os.Interrupt)
	}
	go func() {
		if insists(ctx, pressed, ask) {
			cancel(ErrInsisted)
		}
	}()
	return ctx, func() {
		signal.Stop(pressed)
		cancel(nil)
	}
}

func insists(ctx context.Context, pressed <-chan os.Signal, ask func()) bool {
	for asked := (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return false
		case <-pressed:
		}
		if asked.IsZero() {
			ask()
			asked = time.Now()
		} else if time.Since(asked) >= readingTime {
			return true
		}
	}
}
