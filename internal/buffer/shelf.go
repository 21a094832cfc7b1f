package buffer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// shelfLife is how long a Shelf keeps what nobody takes, and at most twice that.
	shelfLife = 20 * time.Second
	// maxIdle bounds the bytes on all of a process's shelves.
	maxIdle = 256 << 20
)

var idle atomic.Int64

// Shelf keeps costly scratch values for reuse. Unlike a sync.Pool it hides none
// from other processors, and drops none at a collection, of which a busy node has
// several a second. The zero value is empty.
type Shelf[T any] struct {
	mu    sync.Mutex
	items []shelved[T] // in the order in which they were put back
	// stale counts the first items, which have lain there since the last sweep.
	stale    int
	sweeping bool
}

type shelved[T any] struct {
	value T
	bytes int64
}

// Take removes the value that was put back last, if there is any.
func (s *Shelf[T]) Take() (value T, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.items) - 1
	if last < 0 {
		return value, false
	}
	value, s.stale = s.items[last].value, min(s.stale, last)
	s.remove(last, last+1)
	return value, true
}

// Put adds a value of about that many bytes, to which nothing else refers.
func (s *Shelf[T]) Put(value T, bytes int) {
	if idle.Add(int64(bytes)) > Budget[int64](maxIdle) {
		idle.Add(-int64(bytes))
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = append(s.items, shelved[T]{value, int64(bytes)})
	if !s.sweeping {
		s.sweeping, s.stale = true, len(s.items)
		time.AfterFunc(shelfLife, s.sweep)
	}
}

func (s *Shelf[T]) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(0, s.stale)
	s.stale, s.sweeping = len(s.items), len(s.items) > 0
	if s.sweeping {
		time.AfterFunc(shelfLife, s.sweep)
	}
}

func (s *Shelf[T]) remove(from, to int) {
	for _, item := range s.items[from:to] {
		idle.Add(-item.bytes)
	}
	s.items = slices.Delete(s.items, from, to)
}
