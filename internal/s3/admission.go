package s3

import (
	"sync"

	"github.com/meshvault/meshvault/internal/budget"
)

// What a request is charged while it runs. A store bounds its own memory.
const (
	streamMemory = 512 << 10 // buffers, headers and a small XML document
	listMemory   = 5 << 20   // a page of the longest keys
	batchMemory  = 10 << 20  // the longest list of keys or parts in a request
)

// admission bounds the memory of running requests. Beyond its first request, an owner
// gets a quarter of what the others leave, so that a few which stall cannot take it all.
type admission struct {
	line *budget.Line

	mu      sync.Mutex
	byOwner map[string]int64
}

// enter returns nil if the request is refused.
func (a *admission) enter(owner string, memory int64) (leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if own := a.byOwner[owner]; own > 0 && own+memory > (a.line.Free()+own)/4 {
		return nil
	}
	release := a.line.TryAcquire("", memory)
	if release == nil {
		return nil
	}
	a.byOwner[owner] += memory
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		release()
		if a.byOwner[owner] -= memory; a.byOwner[owner] == 0 {
			delete(a.byOwner, owner)
		}
	}
}
