package spindle

import (
	"sync"
	"time"
)

// The model: every operation costs a seek, and then its bytes at the platter's rate.
const (
	Seek           = 8 * time.Millisecond
	BytesPerSecond = 200e6

	// largestOperation is the most that Linux puts in one request to a disk.
	largestOperation = 4 << 20
	// piece is the most that FUSE carries at once, so a larger request arrives in pieces of this size.
	piece = 1 << 20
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

// An arm does one thing at a time, and counts it.
type arm struct {
	mu   sync.Mutex
	done Work
	free time.Time // when the work that it has been given will have ended

	// The operation that the next piece may continue.
	writing   bool
	end, size int64
}

// transfer returns the time at which a read or write has ended.
func (a *arm) transfer(writing bool, offset, size int64) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	var operations int64
	if continues := writing == a.writing && offset == a.end && a.size > 0 && a.size%piece == 0; !continues || a.size >= largestOperation {
		operations, a.size = 1, 0
	}
	a.writing, a.end, a.size = writing, offset+size, a.size+size
	if writing {
		return a.spend(Work{Writes: operations, Written: size})
	}
	return a.spend(Work{Reads: operations, Read: size})
}

// flush returns the time at which the disk's cache has been emptied.
func (a *arm) flush() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.size = 0
	return a.spend(Work{Flushes: 1})
}

func (a *arm) spend(w Work) time.Time {
	// A request that follows at once starts where the last one ended, so that the lab's own delays don't add up.
	if now := time.Now(); now.Sub(a.free) > time.Millisecond {
		a.free = now
	}
	a.done, a.free = a.done.Plus(1, w), a.free.Add(w.Time())
	return a.free
}

func (a *arm) work() Work {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.done
}
