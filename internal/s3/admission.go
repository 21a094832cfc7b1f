package s3

import (
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/budget"
)

// What a request is charged while it runs. A store bounds its own memory.
const (
	streamMemory = 512 << 10 // buffers, headers and a small XML document
	listMemory   = 5 << 20   // a page of the longest keys
	batchMemory  = 10 << 20  // the longest list of keys or parts in a request
)

// modestMemory is what an owner may have, and still be given the place of another's request.
const modestMemory = 16 * streamMemory

// admission bounds the memory of running requests. Beyond its first request, an owner gets a quarter of what the others leave.
// Many owners together can still take it all. So a request that keeps the node waiting gives way to one of an owner with fewer.
type admission struct {
	pool budget.Pool

	mu      sync.Mutex
	byOwner map[string]*account
}

// account has an owner's running requests, oldest first, and their memory.
type account struct {
	places []*place
	memory int64
}

// place is what one request holds.
type place struct {
	owner    string
	conn     *conn
	memory   int64
	releases []func()
}

// take reports whether the pool has the request's memory.
func (p *place) take(pool budget.Pool) bool {
	release := pool.TryAcquire("", p.memory)
	if release != nil {
		p.releases = append(p.releases, release)
	}
	return release != nil
}

// enter returns nil if the request is refused.
func (a *admission) enter(owner string, memory int64, c *conn) (leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.byOwner[owner]
	if own == nil {
		own = &account{}
	}
	p := &place{owner: owner, conn: c, memory: memory}
	fair := own.memory == 0 || own.memory+memory <= (a.pool.Free()+own.memory)/4
	if fair {
		p.take(a.pool)
	}
	if p.releases == nil && own.memory < modestMemory {
		// Slow requests leave an owner no smaller a share, but nobody is cut off while there is memory to spare.
		if slowest := a.slowest(len(own.places)+1, memory); slowest != nil && !p.take(a.pool) {
			for _, slow := range slowest {
				slow.conn.cutOff()
				p.releases = append(p.releases, a.remove(slow)...)
			}
		}
	}
	if p.releases == nil {
		return nil
	}
	a.byOwner[owner] = own
	own.places, own.memory = append(own.places, p), own.memory+memory
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, release := range a.remove(p) {
			release()
		}
	}
}

// slowest returns requests with that much memory together that are to give way, or none. Those are the ones whose
// clients have fallen silent, and slow ones beyond an owner's oldest keep. So a slow client always finishes something.
func (a *admission) slowest(keep int, memory int64) (chosen []*place) {
	for _, other := range a.byOwner {
		for i, p := range slices.Backward(other.places) {
			if slow, silent := p.conn.lag(); !silent && (!slow || i < keep) {
				continue
			}
			chosen, memory = append(chosen, p), memory-p.memory
			if memory <= 0 {
				return chosen
			}
		}
	}
	return nil
}

// remove returns what gives a request's memory back, unless another request has taken that over.
func (a *admission) remove(p *place) (releases []func()) {
	releases, p.releases = p.releases, nil
	if releases == nil {
		return nil
	}
	own := a.byOwner[p.owner]
	own.places = slices.DeleteFunc(own.places, func(other *place) bool { return other == p })
	own.memory -= p.memory
	if len(own.places) == 0 {
		delete(a.byOwner, p.owner)
	}
	return releases
}
