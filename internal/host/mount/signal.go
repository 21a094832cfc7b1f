//go:build linux || darwin

package mount

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// untilKilled returns the context in which to wait for the site. The kernel interrupts a request at any
// signal, also one that the caller handles, and programs don't expect that of stat or open.
// So the request goes on, unless its caller is dying.
func (fsys *filesystem) untilKilled(request context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(fsys.lifetime)
	caller, ok := fuse.FromContext(request)
	if !ok {
		return ctx, cancel
	}
	interrupted, thread := request.Done(), caller.Pid
	go func() {
		select {
		case <-interrupted:
		case <-ctx.Done():
		}
		for ctx.Err() == nil && !isDying(thread) { // The kernel says nothing of a second signal.
			time.Sleep(100 * time.Millisecond)
		}
		cancel()
	}()
	return ctx, cancel
}

var pendingSignals = regexp.MustCompile(`(?m)^SigPnd:\s*(\w+)`)

// isDying relies on Linux, which turns any fatal signal into a SIGKILL for each thread.
func isDying(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	found := pendingSignals.FindSubmatch(status)
	if found == nil {
		return false
	}
	pending, _ := strconv.ParseUint(string(found[1]), 16, 64)
	return pending&(1<<(syscall.SIGKILL-1)) != 0
}
