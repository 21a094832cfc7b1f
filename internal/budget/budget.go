// Package budget shares a node's memory among everything that takes much of it.
//
// Each use has a floor that is set aside for it. Beyond that, work borrows from the common rest,
// and background work leaves some of that to hosts. Caches fill what is left, and shrink when work needs it.
// What nobody has reserved, such as connections and databases, is measured and comes off the common rest.
//
// No wait depends on another use. A request that can't borrow is admitted once its own use's floor has room,
// however large it is. So work may hold memory of one use while it waits for that of a later one, also at
// another node, just as if each use had a limit of its own. See journal/node-memory.md.
//
// No wait can be part of a cycle, or last as long as somebody outside the site likes:
//   - Work asks for all that it needs of a Line at once, and only for a line that comes after all that it holds. So
//     whoever holds the last line that anybody holds waits for none, and ends. InOrder asserts that.
//   - Work that waits for a host keeps no Line, but only memory of a Pool, for which nobody can wait.
package budget

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// trimDelay spaces out the requests to give memory back.
const trimDelay = 50 * time.Millisecond

// Budget is one node's memory. It is safe for concurrent use. With a nil Budget, each use has its most.
type Budget struct {
	// held has the bytes of each cache and of each fixed use.
	held [useCount]atomic.Int64
	// spare is what the caches may hold beyond their floors, and excess what they do.
	spare, excess atomic.Int64
	trimming      atomic.Bool

	mu    sync.Mutex
	size  int64
	lines [useCount]*Line
	trims [useCount]func()
	// working is the bytes of admitted work, and borrowed those of them that no floor covers.
	working, borrowed int64
	fixed, unreserved int64
}

// New returns a budget of that many bytes.
func New(size int64) *Budget {
	b := &Budget{}
	for u, t := range uses {
		if t.kind < fixed {
			b.lines[u] = newLine(b, t)
			b.lines[u].use, b.lines[u].ordered = Use(u), true
		}
	}
	b.Resize(size)
	return b
}

// Resize changes the budget's size.
func (b *Budget) Resize(size int64) { b.change(func() { b.size = size }) }

// Measured tells the budget how many bytes the process has in use, whether they were reserved or not.
func (b *Budget) Measured(live int64) {
	b.change(func() {
		reserved := b.working + b.fixed
		for u, t := range uses {
			if t.kind == cache {
				reserved += b.held[u].Load()
			}
		}
		b.unreserved = max(live-reserved, 0)
	})
}

// Line returns the line in which work of a use waits.
func (b *Budget) Line(u Use) *Line {
	if u >= firstPool {
		panic(fmt.Sprintf("budget: nobody may wait for use %d", u))
	}
	return b.line(u)
}

func (b *Budget) line(u Use) *Line {
	if b == nil {
		return Apart(u.Most(), uses[u].share)
	}
	return b.lines[u]
}

// Room returns the bytes that a cache may hold now: all that the others leave, and at least a part in proportion to its most.
func (b *Budget) Room(u Use) int64 {
	t := &uses[u]
	if b == nil {
		return t.most
	}
	spare := b.spare.Load()
	part := int64(float64(spare) * float64(t.most-t.floor) / float64(cacheRange))
	left := spare - b.excess.Load() + max(b.held[u].Load()-t.floor, 0)
	return min(t.floor+max(part, left, 0), t.most)
}

// Holds records how many bytes a cache or a fixed use has now, or is about to take.
func (b *Budget) Holds(u Use, bytes int64) {
	switch t := &uses[u]; {
	case b == nil:
	case t.kind == fixed:
		b.change(func() { b.fixed += bytes - b.held[u].Swap(bytes) })
	default:
		before := b.held[u].Swap(bytes)
		if b.excess.Add(max(bytes-t.floor, 0)-max(before-t.floor, 0)) > b.spare.Load() {
			b.askForMemory()
		}
	}
}

// OnShort has trim called, with no lock held, when a cache holds more than its Room, or a line is Starved.
func (b *Budget) OnShort(u Use, trim func()) {
	if b != nil {
		b.change(func() { b.trims[u] = trim })
	}
}

// change admits what may fit after an edit of the sums, and takes back from the caches what no longer does.
func (b *Budget) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
	for _, l := range b.lines {
		if l != nil && l.starved {
			l.admit()
		}
	}
	spare := max(b.size-b.unreserved-b.fixed-b.working-cacheFloors, 0)
	if b.spare.Store(spare); b.excess.Load() > spare {
		b.askForMemory()
	}
}

// lendable returns the bytes that work of a kind may borrow now.
func (b *Budget) lendable(k kind) int64 {
	common := b.size - b.unreserved - b.fixed - floors - b.borrowed
	if k == background {
		common -= hostsRoom
	}
	return max(common, 0)
}

func (b *Budget) askForMemory() {
	if !b.trimming.Swap(true) {
		time.AfterFunc(trimDelay, b.trim)
	}
}

func (b *Budget) trim() {
	b.trimming.Store(false)
	b.mu.Lock()
	trims := b.trims
	b.mu.Unlock()
	for u := range useCount {
		if l := b.lines[u]; trims[u] != nil && (l != nil && l.Starved() || l == nil && b.held[u].Load() > b.Room(u)) {
			trims[u]()
		}
	}
}

// Usage is a budget's state at one moment.
type Usage struct {
	Size int64
	// Held has the bytes of each group of uses that has any. Those that were only measured are under "other".
	Held map[string]int64
	// Waiting counts the requests that wait because the node is short of memory.
	Waiting int
}

// Usage returns what the budget is spent on.
func (b *Budget) Usage() Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := Usage{Size: b.size, Held: map[string]int64{}}
	add := func(group string, bytes int64) {
		if bytes > 0 {
			all.Held[group] += bytes
		}
	}
	add("other", b.unreserved)
	for u, l := range b.lines {
		add(uses[u].group, b.held[u].Load())
		if l == nil {
			continue
		}
		if add(l.group, l.used); l.starved {
			all.Waiting += l.waiting
		}
	}
	return all
}
