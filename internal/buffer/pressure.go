package buffer

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"github.com/meshvault/meshvault/internal/budget"
)

// WatchMemory tells a budget after each collection what the process has in use, and has the shelves reserve from it.
// An idle process does no work for it.
func WatchMemory(b *budget.Budget) (stop func()) {
	shelfBudget.Store(b)
	b.OnShort(budget.Buffers, trimShelves)
	return afterCollections(func(live, _ uint64) {
		besides := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(besides)
		b.Measured(int64(live + besides[0].Value.Uint64()))
	}, func() { shelfBudget.Store(nil) })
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
