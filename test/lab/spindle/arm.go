package spindle

import (
	"sync"
	"time"
)

// The model: every operation costs a seek, and then its bytes at the platter's rate.
const (
	Seek           = 8 * time.Millisecond
	BytesPerSecond = 200e6

	// largestOperation is the most that one operation moves, as on a virtual disk that is capped.
	largestOperation = 4 << 20
	// A loop device cuts a larger request at loopRequest, and FUSE cuts each of those again at piece.
	loopRequest, piece = 1280 << 10, 1 << 20
)

// Work is what a spindle has done.
type Work struct {
	Reads   int64 `json:"reads"`
	Writes  int64 `json:"writes"`
	Flushes int64 `json:"flushes"`
	Read    int64 `json:"read_bytes"`
	Written int64 `json:"written_bytes"`
}

// Plus returns the sum of w and n times v.
func (w Work) Plus(n int64, v Work) Work {
	return Work{w.Reads + n*v.Reads, w.Writes + n*v.Writes, w.Flushes + n*v.Flushes, w.Read + n*v.Read, w.Written + n*v.Written}
}

// Time is how long the work takes.
func (w Work) Time() time.Duration {
	moving := float64(w.Read+w.Written) / BytesPerSecond
	return time.Duration(w.Reads+w.Writes+w.Flushes)*Seek + time.Duration(moving*float64(time.Second))
}

// Streaming is how long that many bytes take in operations of the largest size.
func Streaming(bytes int64) time.Duration {
	return Work{Written: bytes}.Time() + time.Duration(float64(bytes)/largestOperation*float64(Seek))
}

// An Arm does one thing at a time, and counts it. It is the model alone, and does no I/O.
type Arm struct {
	mu   sync.Mutex
	done Work
	// slowdown, if not zero, multiplies the time that all work takes.
	slowdown int
	free     time.Time // when the work that it has been given will have ended

	// The transfer that the next piece may continue.
	writing   bool
	end, size int64
}

// Transfer returns the time at which a read or write has ended.
func (a *Arm) Transfer(writing bool, offset, size int64) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	wasCut := a.size%loopRequest == 0 || a.size%loopRequest == piece
	if writing != a.writing || offset != a.end || !wasCut {
		a.size = 0
	}
	operationsFor := func(size int64) int64 { return (size + largestOperation - 1) / largestOperation }
	operations := operationsFor(a.size+size) - operationsFor(a.size)
	a.writing, a.end, a.size = writing, offset+size, a.size+size
	if writing {
		return a.spend(Work{Writes: operations, Written: size})
	}
	return a.spend(Work{Reads: operations, Read: size})
}

// Flush returns the time at which the disk's cache has been emptied.
func (a *Arm) Flush() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.size = 0
	return a.spend(Work{Flushes: 1})
}

func (a *Arm) spend(w Work) time.Time {
	// A request that follows at once starts where the last one ended, so that the lab's own delays don't add up.
	if now := time.Now(); now.Sub(a.free) > time.Millisecond {
		a.free = now
	}
	a.done, a.free = a.done.Plus(1, w), a.free.Add(w.Time()*time.Duration(max(a.slowdown, 1)))
	return a.free
}

// Crawl makes all work take that many times as long, as on a dying disk. With 1 it is well again.
func (a *Arm) Crawl(factor int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.slowdown = factor
}

// Forget drops the work that has yet to end, which nobody has waited for.
func (a *Arm) Forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.free = time.Time{}
}

// Work returns all that the arm has been given.
func (a *Arm) Work() Work {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.done
}
