package budget

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// maxWaiting bounds the requests that wait in a line. One caller may have half of them.
const maxWaiting = 1 << 15

// ErrFull means that too many requests are waiting already.
var ErrFull = errors.New("too many requests are waiting")

// Line admits the work of one use. Its callers take turns, so one with many requests delays one with few by
// a turn, not by the length of its queue. No caller holds more than a share.
type Line struct {
	terms
	budget *Budget
	// use is the line's place in the order, if it is ordered.
	use     Use
	ordered bool
	// floorShare is the most that one caller holds of the floor.
	floorShare int64
	maxWaiting int

	// The budget's lock guards the rest.
	holding
	running, waiting int
	callers          map[string]*caller // those with a request running or waiting
	turns            []*caller          // those whose next request fits in their share
	// starved says that a request waits which would be admitted if memory were plentiful.
	starved bool
}

// holding is bytes in use, and how many of them a floor covers.
type holding struct{ used, covered int64 }

type caller struct {
	holding
	name    string
	waiting []*request
	hasTurn bool // it is in Line.turns
}

type request struct {
	holding
	admitted chan struct{}
}

func newLine(b *Budget, t terms) *Line {
	l := &Line{terms: t, budget: b, floorShare: t.floor, maxWaiting: maxWaiting, callers: map[string]*caller{}}
	if t.share > 0 && t.kind != fixed {
		l.floorShare = min(t.share, t.floor/2)
	}
	l.share = cmp.Or(t.share, t.most)
	return l
}

// Apart returns a line of most bytes that belongs to no budget. A share of zero is all of them.
func Apart(most, share int64) *Line { return new(Budget).NodeLine(most, share) }

// NodeLine returns a new line for calls of other nodes. Their bytes count as NodeCalls, but they wait only for most
// and share: their callers hold memory meanwhile, and may be serving the same method for this node.
func (b *Budget) NodeLine(most, share int64) *Line {
	return newLine(b, terms{kind: fixed, most: most, share: share})
}

// Acquire waits for the caller's turn and takes that many bytes, until release is called.
// More than a caller's share counts as that share.
func (l *Line) Acquire(ctx context.Context, name string, bytes int64) (release func(), err error) {
	done := l.checkOrder(ctx)
	var c *caller
	var r *request
	l.budget.change(func() { c, r = l.join(name, bytes) })
	if r == nil {
		done()
		return nil, ErrFull
	}
	release = func() {
		done()
		l.budget.change(func() { l.leave(c, r) })
	}
	select {
	case <-r.admitted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// TryAcquire is Acquire, but returns nil rather than wait.
func (l *Line) TryAcquire(name string, bytes int64) (release func()) {
	l.budget.change(func() {
		if c, r := l.join(name, bytes); r != nil && r.isAdmitted() {
			release = func() { l.budget.change(func() { l.leave(c, r) }) }
		} else if r != nil {
			l.leave(c, r)
		}
	})
	return release
}

// Free returns about how many more bytes the line would admit now.
func (l *Line) Free() int64 {
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	switch {
	case len(l.turns) > 0:
		return 0
	case l.kind == fixed:
		return l.most - l.used
	}
	return min(l.floor-l.covered+l.budget.lendable(l.kind), l.most-l.used)
}

// Starved reports whether a request waits because the node is short of memory.
func (l *Line) Starved() bool {
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	return l.starved
}

// Load returns how many requests are running and waiting.
func (l *Line) Load() (running, waiting int) {
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	return l.running, l.waiting
}

func (r *request) isAdmitted() bool {
	select {
	case <-r.admitted:
		return true
	default:
		return false
	}
}

// join adds a request to the line, unless that is full.
func (l *Line) join(name string, bytes int64) (*caller, *request) {
	c := l.callers[name]
	if c == nil {
		c = &caller{name: name}
	}
	if l.waiting >= l.maxWaiting || len(c.waiting) >= l.maxWaiting/2 {
		return nil, nil
	}
	r := &request{holding: holding{used: min(max(bytes, 1), l.share)}, admitted: make(chan struct{})}
	l.callers[name], c.waiting = c, append(c.waiting, r)
	l.waiting++
	l.enqueue(c)
	l.admit()
	return c, r
}

// leave removes a request, whether it was admitted or not.
func (l *Line) leave(c *caller, r *request) {
	if r.isAdmitted() {
		l.count(c, r, -1)
	} else {
		c.waiting = slices.DeleteFunc(c.waiting, func(w *request) bool { return w == r })
		l.waiting--
	}
	if c.used == 0 && len(c.waiting) == 0 {
		delete(l.callers, c.name)
	}
	l.enqueue(c)
	l.admit()
}

// count adds a request to all sums, or with a sign of -1 takes it off.
func (l *Line) count(c *caller, r *request, sign int64) {
	used, covered, b := sign*r.used, sign*r.covered, l.budget
	l.running += int(sign)
	l.used, l.covered = l.used+used, l.covered+covered
	c.used, c.covered = c.used+used, c.covered+covered
	if l.kind == fixed {
		b.fixed += used
		b.held[NodeCalls].Add(used)
	} else {
		b.working, b.borrowed = b.working+used, b.borrowed+used-covered
	}
}

// admit lets requests in from the front. So that large ones don't starve, only a caller who waits for its own requests to end is passed.
func (l *Line) admit() {
	l.starved = false
	for i := 0; i < len(l.turns); {
		c := l.turns[i]
		if l.eligible(c) {
			r := c.waiting[0]
			if l.used+r.used > l.most {
				break
			}
			if !l.finance(c, r) {
				if l.starved = true; c.covered == 0 {
					break
				}
				i++
				continue
			}
			c.waiting = c.waiting[1:]
			l.waiting--
			l.count(c, r, 1)
			close(r.admitted)
		}
		copy(l.turns[1:], l.turns[:i])
		l.turns, c.hasTurn = l.turns[1:], false
		l.enqueue(c)
	}
	if l.starved {
		l.budget.askForMemory()
	}
}

// finance reports whether the floor has room for a request, or else the common memory. What a large one needs beyond its
// caller's share of the floor is borrowed even if it is not there, and the caches make room for it.
func (l *Line) finance(c *caller, r *request) bool {
	if covered := min(r.used, l.floorShare); covered > 0 && l.covered+covered <= l.floor && c.covered+covered <= l.floorShare {
		r.covered = covered
		return true
	}
	return l.kind == fixed || r.used <= l.budget.lendable(l.kind)
}

func (l *Line) eligible(c *caller) bool {
	return len(c.waiting) > 0 && c.used+c.waiting[0].used <= l.share
}

func (l *Line) enqueue(c *caller) {
	if !c.hasTurn && l.eligible(c) {
		l.turns = append(l.turns, c)
		c.hasTurn = true
	}
}
