package buffer

import (
	"runtime"
	"testing"

	"github.com/meshvault/meshvault/internal/budget"
)

func TestMemoryThatNobodyReservedTakesTheShelvesRoom(t *testing.T) {
	const size, each = 256 << 20, 8 << 20
	b := budget.New(size)
	defer WatchMemory(b)()
	collectUntil := func(done func() bool) {
		for !done() {
			runtime.GC()
		}
	}
	for range 8 {
		Put(make([]byte, each))
	}
	if held := b.Usage().Held["spare_buffers"]; held <= budget.Buffers.Floor() {
		t.Fatalf("the shelves hold only %d bytes", held)
	}
	unreserved := make([]byte, size)
	collectUntil(func() bool { return idle.Load() <= budget.Buffers.Floor() })
	runtime.KeepAlive(unreserved)
	collectUntil(func() bool { return b.Room(budget.Buffers) > 4*budget.Buffers.Floor() })
	b.Resize(0)
	trimShelves()
}
