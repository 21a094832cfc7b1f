package buffer

import (
	"runtime"
	"testing"
)

func TestBudgetsShrinkWhileMemoryIsShort(t *testing.T) {
	collectUntil := func(budget int) {
		for Budget(100) != budget {
			runtime.GC()
		}
	}
	var before runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	high := 2*before.HeapAlloc + 64<<20
	defer WatchMemory(high)()
	held := make([]byte, high)
	collectUntil(25)
	if cost := Cost(10); cost != 40 {
		t.Errorf("10 bytes cost %d", cost)
	}
	runtime.KeepAlive(held)
	collectUntil(100)
}
