package backup

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// A backup starts on firstCores, and doubles them when its work passes
	// firstStep, and again at each fourfold of that.
	firstCores = 4
	firstStep  = 32 << 20
	// fileWork is what looking at a file counts for, in bytes read.
	fileWork = 4 << 10
)

// Cores lets the whole process use cores only as a backup proves large. Each brings a thread, a
// share of the heap and a cold compressor, and 32 of those cost a small backup more than its data does.
type Cores struct {
	all int
	// step is the work at which they are next doubled.
	step atomic.Uint64
	mu   sync.Mutex
}

// RationCores leaves the process few cores, until Restore.
func RationCores() *Cores {
	c := &Cores{all: runtime.GOMAXPROCS(0)}
	c.step.Store(firstStep)
	runtime.GOMAXPROCS(min(c.all, firstCores))
	return c
}

// Restore must follow the backup.
func (c *Cores) Restore() { runtime.GOMAXPROCS(c.all) }

// fit adds cores if the counts call for them. Most of the base's files will be looked at again.
func (c *Cores) fit(counts *Counts) {
	work := counts.Read.Load() + fileWork*max(counts.Files.Load(), counts.baseFiles)
	if c == nil || work <= c.step.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cores := runtime.GOMAXPROCS(0)
	for ; work > c.step.Load() && cores < c.all; cores = min(c.all, 2*cores) {
		c.step.Store(4 * c.step.Load())
	}
	runtime.GOMAXPROCS(cores)
	if cores == c.all {
		c.step.Store(math.MaxUint64)
	}
}
