package s3

import "sync"

// What a request is charged while it runs. A store bounds its own memory.
const (
	streamMemory = 512 << 10 // buffers, headers and a small XML document
	listMemory   = 5 << 20   // a page of the longest keys
	batchMemory  = 10 << 20  // the longest list of keys or parts in a request
)

// admission bounds the memory of running requests. Beyond its first request, an owner
// gets a quarter of what the others leave, so that a few which stall cannot take it all.
type admission struct {
	limit int64

	mu      sync.Mutex
	used    int64
	byOwner map[string]int64
}

func (a *admission) enter(owner string, memory int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if own := a.byOwner[owner]; a.used+memory > a.limit || own > 0 && own+memory > (a.limit-a.used+own)/4 {
		return false
	}
	a.used += memory
	a.byOwner[owner] += memory
	return true
}

func (a *admission) leave(owner string, memory int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.used -= memory
	if a.byOwner[owner] -= memory; a.byOwner[owner] == 0 {
		delete(a.byOwner, owner)
	}
}
