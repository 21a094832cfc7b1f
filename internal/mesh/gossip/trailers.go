package gossip

import (
	"sync"
	"time"
)

// All sites send a returning one the same backlog, until it tells them that another is ahead. While they are level,
// chance would give each batch to another, and none would stop. So the sender of a redundant batch gives the others a headStart with its next.
const headStart = 100 * time.Millisecond

// trailers are the sites whose last batch of a backlog, at this node, had mostly come from another.
type trailers struct {
	mu    sync.Mutex
	since map[string]time.Time
}

func (t *trailers) note(site string, redundant bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.since == nil {
		t.since = map[string]time.Time{}
	}
	if delete(t.since, site); redundant {
		t.since[site] = time.Now()
	}
}

// has forgets a site that has stopped trying.
func (t *trailers) has(site string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	since, trails := t.since[site]
	return trails && time.Since(since) < 2*yieldFor
}
