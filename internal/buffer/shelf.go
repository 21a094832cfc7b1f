package buffer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
)

// shelfLife is how long a Shelf keeps what nobody takes, and at most twice that.
const shelfLife = 20 * time.Second

var (
	// idle is the bytes on all of a process's shelves, which shelfBudget bounds.
	idle        atomic.Int64
	shelfBudget atomic.Pointer[budget.Budget]
)

func addIdle(bytes int64) { shelfBudget.Load().Holds(budget.Buffers, idle.Add(bytes)) }

// trimShelves drops the largest buffers until the rest fit.
func trimShelves() {
	for class := len(shelves) - 1; class >= 0 && idle.Load() > shelfBudget.Load().Room(budget.Buffers); {
		if _, ok := shelves[class].Take(); !ok {
			class--
		}
	}
}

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
	if idle.Load()+int64(bytes) > shelfBudget.Load().Room(budget.Buffers) {
		return
	}
	addIdle(int64(bytes))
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
		addIdle(-item.bytes)
	}
	s.items = slices.Delete(s.items, from, to)
}
