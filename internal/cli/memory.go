package cli

import (
	"os"
	"runtime/debug"
)

// boundMemory makes the garbage collector keep a host's command under 256 MB,
// and rest while it is far below. GOGC and GOMEMLIMIT override it.
// The settings stay: putting them back would start a collection just before the process ends.
func boundMemory() { boundMemoryOf(1) }

// boundMemoryOf is boundMemory for a command that does the work of several at once.
func boundMemoryOf(commands int) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(int64(commands) * 200 << 20)
	}
}
