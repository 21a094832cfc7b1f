//go:build linux || darwin

package mount

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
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

var signalSets = regexp.MustCompile(`(?m)^(Sig...|ShdPnd):\s*(\w+)`)

// fatalSignals are those that dump core, and SIGKILL, into which Linux turns every other fatal one.
var fatalSignals = []syscall.Signal{
	syscall.SIGKILL, syscall.SIGQUIT, syscall.SIGILL, syscall.SIGTRAP, syscall.SIGABRT, syscall.SIGBUS,
	syscall.SIGFPE, syscall.SIGSEGV, syscall.SIGXCPU, syscall.SIGXFSZ, syscall.SIGSYS,
}

func isDying(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	return hasFatalSignal(string(status))
}

// hasFatalSignal reports whether a thread's status shows a pending one that is not blocked, ignored or caught.
func hasFatalSignal(status string) bool {
	sets := map[string]uint64{}
	for _, line := range signalSets.FindAllStringSubmatch(status, -1) {
		sets[line[1]], _ = strconv.ParseUint(line[2], 16, 64)
	}
	due := (sets["SigPnd"] | sets["ShdPnd"]) &^ (sets["SigBlk"] | sets["SigIgn"] | sets["SigCgt"])
	return slices.ContainsFunc(fatalSignals, func(s syscall.Signal) bool { return due&(1<<(s-1)) != 0 })
}
