package backup

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A backup starts on firstCores, and doubles them when its work passes
	// firstStep, and again at each fourfold of that.
	firstCores = 4
	firstStep  = 32 << 20
	// fileWork is what looking at a file counts for, in bytes read.
	fileWork = 4 << 10
)

// work estimates the backup's size so far. Most of the base's files will be looked at again.
func (c *Counts) work() uint64 { return c.Read.Load() + fileWork*max(c.Files.Load(), c.baseFiles) }

// RationCores lets the whole process use cores only as the backup whose counts
// are in progress proves large, until restore is called. Each core brings a
// thread, a share of the heap and a cold compressor, and 32 of those cost a
// small backup more than its data does.
func RationCores(progress *atomic.Pointer[Counts]) (restore func()) {
	all := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(all, firstCores))
	done := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		tick := time.NewTicker(10 * time.Millisecond)
		defer tick.Stop()
		for cores, step := firstCores, uint64(firstStep); cores < all; {
			select {
			case <-done:
				return
			case <-tick.C:
			}
			for c := progress.Load(); c != nil && cores < all && c.work() > step; {
				cores, step = min(all, 2*cores), 4*step
				runtime.GOMAXPROCS(cores)
			}
		}
	})
	return func() {
		close(done)
		watching.Wait()
		runtime.GOMAXPROCS(all)
	}
}
