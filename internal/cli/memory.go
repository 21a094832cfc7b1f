package cli

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// boundMemory makes the garbage collector keep a host's command under 256 MB,
// and rest while it is far below. GOGC and GOMEMLIMIT override it.
// The settings stay: putting them back would start a collection just before the process ends.
func boundMemory() { boundMemoryOf(1) }

// boundMemoryOf is boundMemory for a command that does the work of several at once.
func boundMemoryOf(commands int) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(400)
		// With --from the process holds a catalog already, and a limit below that would have it collect without pause.
		held := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(held)
		debug.SetMemoryLimit(int64(commands)*200<<20 + int64(held[0].Value.Uint64())*3/2)
	}
}
