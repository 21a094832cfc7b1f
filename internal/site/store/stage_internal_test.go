package store

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/cpu"
)

func TestAHostsWritePassesABacklogAndSmallWritesShareAPack(t *testing.T) {
	w := &Writer{inFlight: eagerPacks, packSize: PackSize}
	add := func(from cpu.Origin, size int) *part {
		p := &part{load: load{size: size}}
		w.enqueue(&batch{parts: []*part{p}, load: p.load, from: from})
		return p
	}
	small := add(cpu.Remote, 1000)
	if parts, _, _ := w.nextPack(); parts != nil {
		t.Fatal("a small pack started while others were in flight")
	}
	old, host := add(cpu.Remote, PackSize), add(cpu.Local, 1000)
	for _, want := range [][]*part{{host, small}, {old}, nil} {
		if got, _, _ := w.nextPack(); !slices.Equal(got, want) {
			t.Fatalf("got a pack of %v, want %v", got, want)
		}
	}
}

// Queued counts the writes that wait for a pack.
func (w *Writer) Queued() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.ready)
}
