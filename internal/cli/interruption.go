package cli

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/cli/exit"
)

var errInterrupted = errors.New("interrupted")

// afterInterruption returns what to say in the place of an interrupted command's error: only that, and what it had done.
func afterInterruption(err error) error {
	if part, begun := errors.AsType[exit.PartWayError](err); begun {
		return exit.PartWay(part.Done, errInterrupted)
	}
	return errInterrupted
}

// interruptionError is why a signal has ended a command's context.
type interruptionError struct{ settled chan struct{} }

func (interruptionError) Error() string { return errInterrupted.Error() }
func (interruptionError) Unwrap() error { return context.Canceled }

// interruptOn stops a command at the first signal, and then has settle say what further ones do.
func interruptOn(signals <-chan os.Signal, stop context.CancelCauseFunc, settle func()) {
	first, cause := <-signals, interruptionError{make(chan struct{})}
	stop(cause) // The same signal may have ended the writer of a stream, which must not pass for whole.
	// One hangup brings two signals, the shell's and the kernel's. Go dies of one that comes just as it begins to ignore them.
	if first == syscall.SIGHUP {
		time.Sleep(time.Second)
	}
	settle()
	close(cause.settled)
}

// awaitSettled waits until a command can start safe from the interruption that has ended ctx, if any.
func awaitSettled(ctx context.Context) {
	if cause, ok := errors.AsType[interruptionError](context.Cause(ctx)); ok {
		<-cause.settled
	}
}
