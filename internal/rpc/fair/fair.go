// Package fair shares a budget among callers in turn, so that one with many
// requests delays one with few by a turn, not by the length of its queue.
package fair

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// ErrFull means that too many requests are waiting already.
var ErrFull = errors.New("too many requests are waiting")

// Queue admits requests while their costs fit in a budget. No caller holds more
// than a share of it, so one that stalls can't stop the others.
type Queue struct {
	budget, share int64
	maxWaiting    int

	mu               sync.Mutex
	used             int64 // at most budget
	running, waiting int
	callers          map[string]*caller // those with a request running or waiting
	turns            []*caller          // those whose next request waits only for the budget
}

type caller struct {
	name    string
	used    int64 // at most the share
	waiting []*request
	hasTurn bool // it is in Queue.turns
}

type request struct {
	cost     int64
	admitted chan struct{}
}

// New returns a queue with room for maxWaiting requests, half of it for any one
// caller. A caller's share is half of the budget.
func New(budget int64, maxWaiting int) *Queue { return NewWithShare(budget, budget/2, maxWaiting) }

// NewWithShare is New with another share.
func NewWithShare(budget, share int64, maxWaiting int) *Queue {
	return &Queue{budget: budget, share: share, maxWaiting: maxWaiting, callers: map[string]*caller{}}
}

// Acquire waits for the caller's turn and takes cost from the budget, until
// release is called. A cost above a caller's share counts as that share.
func (q *Queue) Acquire(ctx context.Context, name string, cost int64) (release func(), err error) {
	r := &request{cost: min(max(cost, 1), q.share), admitted: make(chan struct{})}
	q.mu.Lock()
	c := q.callers[name]
	if c == nil {
		c = &caller{name: name}
	}
	if q.waiting >= q.maxWaiting || len(c.waiting) >= q.maxWaiting/2 {
		q.mu.Unlock()
		return nil, ErrFull
	}
	q.callers[name] = c
	c.waiting = append(c.waiting, r)
	q.waiting++
	q.advance(c)
	q.mu.Unlock()

	select {
	case <-r.admitted:
		return func() { q.leave(c, r) }, nil
	case <-ctx.Done():
		q.leave(c, r)
		return nil, ctx.Err()
	}
}

// Load returns how many requests are running and waiting.
func (q *Queue) Load() (running, waiting int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.running, q.waiting
}

// leave removes a request, whether it was admitted or not.
func (q *Queue) leave(c *caller, r *request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-r.admitted:
		q.used -= r.cost
		c.used -= r.cost
		q.running--
	default:
		c.waiting = slices.DeleteFunc(c.waiting, func(w *request) bool { return w == r })
		q.waiting--
	}
	if c.used == 0 && len(c.waiting) == 0 {
		delete(q.callers, c.name)
	}
	q.advance(c)
}

// advance gives a caller whose state has changed its place in line, and then
// admits from the front. Nothing passes the front, so large requests don't starve.
func (q *Queue) advance(changed *caller) {
	q.enqueue(changed)
	for len(q.turns) > 0 {
		c := q.turns[0]
		if q.eligible(c) {
			r := c.waiting[0]
			if q.used+r.cost > q.budget {
				return
			}
			c.waiting = c.waiting[1:]
			q.used += r.cost
			c.used += r.cost
			q.waiting--
			q.running++
			close(r.admitted)
		}
		q.turns, c.hasTurn = q.turns[1:], false
		q.enqueue(c)
	}
}

func (q *Queue) eligible(c *caller) bool {
	return len(c.waiting) > 0 && c.used+c.waiting[0].cost <= q.share
}

func (q *Queue) enqueue(c *caller) {
	if !c.hasTurn && q.eligible(c) {
		q.turns = append(q.turns, c)
		c.hasTurn = true
	}
}
