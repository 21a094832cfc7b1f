package buffer

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// Each part of a node has a budget that is large enough for its own busiest
// moment. Together they are more than the node may take, and few are ever full at
// once. When many are, those that only buy speed shrink, and then they all fit.

// shrinkFactor is by how much those budgets shrink.
const shrinkFactor = 4

// short says that the process is short of memory.
var short atomic.Bool

// Budget returns how much of a budget of memory may be used now.
func Budget[N ~int | ~int64](full N) N {
	if short.Load() {
		return full / shrinkFactor
	}
	return full
}

// Cost returns what so many bytes count for now, against a budget that can't change.
func Cost(bytes int64) int64 {
	if short.Load() {
		return bytes * shrinkFactor
	}
	return bytes
}

// WatchMemory shrinks the budgets once a collection finds more than high bytes in use, until one
// finds less than three quarters of that. An idle process does no work for it.
func WatchMemory(high uint64) (stop func()) {
	w := &watch{high: high}
	w.awaitCollection()
	return func() {
		w.stopped.Store(true)
		short.Store(false)
	}
}

type watch struct {
	high    uint64
	stopped atomic.Bool
}

func (w *watch) awaitCollection() { runtime.AddCleanup(new([32]byte), (*watch).collected, w) }

func (w *watch) collected() {
	if w.stopped.Load() {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	if used := live[0].Value.Uint64(); used > w.high || used < w.high/4*3 {
		short.Store(used > w.high)
	}
	w.awaitCollection()
}
