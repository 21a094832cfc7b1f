package cli

import (
	"context"
	"os"
	"syscall"
	"testing"
)

func TestAHangupStopsACommandBeforeItIsWaitedOut(t *testing.T) {
	ctx, stop := context.WithCancelCause(t.Context())
	signals, stoppedFirst := make(chan os.Signal, 1), false
	signals <- syscall.SIGHUP
	go interruptOn(signals, stop, func() { stoppedFirst = ctx.Err() != nil })
	<-ctx.Done()
	awaitSettled(ctx)
	if !stoppedFirst {
		t.Error("the command ran on, or what follows it did not wait")
	}
}
