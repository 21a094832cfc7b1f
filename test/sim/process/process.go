// Package process runs many programs inside one, on virtual time. Each is a group
// of goroutines that can be stopped, continued and killed as a whole.
//
// It needs the runtime that package overlay builds. There one goroutine runs at a
// time, until it blocks, and the seed chooses the next. So a run repeats exactly,
// and the packages below sim need no locks.
package process

import (
	"context"
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// Network is what a process reaches through net.Dialer and net.ListenConfig.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// Config describes a process.
type Config struct {
	// Main is the program. It returns the exit code.
	Main    func() int
	Env     []string // KEY=value; the last for a key counts
	Stderr  io.Writer
	Network Network
	// Ended is called once, when the process ends for any reason.
	Ended func()
}

// Process is a running program.
type Process struct {
	Config
	group *group
	done  chan struct{}
	exit  int
}

// Killed is the exit code of a process that was killed.
const Killed = -1

// Start starts a process.
func Start(cfg Config) *Process {
	p := &Process{Config: cfg, done: make(chan struct{})}
	p.group = &group{Owner: p, Getenv: p.getenv, Exit: p.end}
	p.Go(func() { p.end(p.Main(), nil) })
	return p
}

// Go runs f as a goroutine of the process.
func (p *Process) Go(f func()) {
	go func() {
		p.group.Enter()
		f()
	}()
}

// Current returns the caller's process, or nil if it is in none.
func Current() *Process {
	if g := currentGroup(); g != nil {
		return g.Owner.(*Process)
	}
	return nil
}

func (p *Process) getenv(key string) (string, bool) {
	for _, entry := range slices.Backward(p.Env) {
		if name, value, _ := strings.Cut(entry, "="); name == key {
			return value, true
		}
	}
	return "", false
}

func (p *Process) end(exit int, panicked any) {
	select {
	case <-p.done:
		return
	default:
	}
	if panicked != nil {
		fmt.Fprintf(p.Stderr, "panic: %v\n\n%s", panicked, debug.Stack())
	}
	p.exit = exit
	p.Ended()
	close(p.done)
	p.group.Kill()
}

// Kill ends the process at once. None of its code runs again, not even what is deferred.
func (p *Process) Kill() { p.end(Killed, nil) }

// Stop freezes the process, while time passes, until Continue has been called as often.
func (p *Process) Stop() { p.group.Stop() }

// Continue undoes one Stop.
func (p *Process) Continue() { p.group.Continue() }

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process, and returns its exit code.
func (p *Process) Wait() int {
	<-p.done
	return p.exit
}

// Simulate runs body on virtual time, with all chance taken from the seed. Killed
// processes leave their goroutines behind, so body must end with os.Exit.
func Simulate(seed uint64, body func()) {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	runtime.GC() // A collection that has begun would interrupt goroutines.
	run := func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, seed)
		start(seed)
		synctest.Test(t, func(*testing.T) {
			go collectGarbage()
			body()
		})
	}
	matchAll := func(_, _ string) (bool, error) { return true, nil }
	testing.Main(matchAll, []testing.InternalTest{{Name: "simulation", F: run}}, nil, nil)
}

// collectGarbage collects only while every goroutine is blocked, where that can't change their order.
func collectGarbage() {
	const leastSlack, mostSlack = 192 << 20, 1 << 30
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for range time.Tick(100 * time.Millisecond) {
		synctest.Wait()
		metrics.Read(heap)
		if all, live := heap[0].Value.Uint64(), heap[1].Value.Uint64(); all > live+min(live/2+leastSlack, mostSlack) {
			collect()
		}
	}
}
