package repair_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

// BenchmarkRebuild replaces one of six nodes with an empty one. An operation is
// one pack of 4 MiB made whole again, timed from the new node's joining.
func BenchmarkRebuild(b *testing.B) {
	s := start(b, options{nodes: 6, configure: storetest.OnDisk(b)})
	chunks := storetest.Chunks(1, 64, big)
	for i := range b.N {
		s.Write(i%6, chunks)
	}
	time.Sleep(3 * time.Second) // Repair leaves new packs to their writers.
	s.Wipe(3)
	s.Restart(3)
	b.SetBytes(64 * big)
	b.ResetTimer()
	s.await("the rebuild", func(h repair.Health) bool { return h.DegradedPacks == 0 })
	b.StopTimer()
}
