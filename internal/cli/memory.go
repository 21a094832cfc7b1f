package cli

import (
	"os"
	"runtime/debug"
)

// boundMemory makes the garbage collector keep a host's command under 256 MB,
// and rest while it is far below. GOGC and GOMEMLIMIT override it.
func boundMemory() (restore func()) { return boundMemoryOf(1) }

// boundMemoryOf is boundMemory for a command that does the work of several at once.
func boundMemoryOf(commands int) (restore func()) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	percent, limit := debug.SetGCPercent(400), debug.SetMemoryLimit(int64(commands)*190<<20)
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}
