package buffer

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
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
	return afterCollections(func(live, _ uint64) {
		if live > high || live < high/4*3 {
			short.Store(live > high)
		}
	}, func() { short.Store(false) })
}

// PaceCollector lets the heap grow between collections by a few times what a collection has to scan, and by at least
// so many bytes. The runtime's own rule goes by the whole heap. That is mostly buffers, which cost
// a collection nothing, while the pages that it grows onto are dear in a virtual machine.
func PaceCollector(least uint64) (stop func()) {
	const smallHeap = 4 << 20 // The runtime takes a smaller one for this.
	pace := func(live, scanned uint64) {
		debug.SetGCPercent(int(1 + 100*max(least, min(3*scanned, live/2), live/8)/max(live, smallHeap)))
	}
	before := debug.SetGCPercent(100)
	pace(0, 0)
	return afterCollections(pace, func() { debug.SetGCPercent(before) })
}

// afterCollections calls collected after each collection until stop, which then calls last.
func afterCollections(collected func(live, scanned uint64), last func()) (stop func()) {
	w := &watch{collected: collected}
	w.awaitCollection()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.collected = nil
		last()
	}
}

type watch struct {
	mu        sync.Mutex
	collected func(live, scanned uint64)
}

func (w *watch) awaitCollection() { runtime.AddCleanup(new([32]byte), (*watch).report, w) }

func (w *watch) report() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.collected != nil {
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
		metrics.Read(heap)
		w.collected(heap[0].Value.Uint64(), heap[1].Value.Uint64())
		w.awaitCollection()
	}
}
