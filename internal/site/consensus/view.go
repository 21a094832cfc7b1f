package consensus

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/site/follow"
)

// view is a snapshot of the state that its readers share. Most read a few rows that
// are in memory, which costs less than to open and close a snapshot of their own.
type view struct {
	snapshot *pebble.Snapshot
	at       Position
	feed     *follow.Feed
	users    atomic.Int32
}

func (v *view) release() {
	if v.users.Add(-1) == 0 {
		must(v.snapshot.Close())
	}
}

// views holds the latest view, which counts as one of its users.
type views struct {
	mu     sync.Mutex
	latest *view
}

// openView returns a view of the state as it has been applied so far. The caller must release it.
func (m *machine) openView() *view {
	m.views.mu.Lock()
	defer m.views.mu.Unlock()
	if v := m.views.latest; v != nil && v.at >= m.head.Load().applied.Index && v.feed == m.feed.Load() {
		v.users.Add(1)
		return v
	}
	if old := m.views.latest; old != nil {
		old.release()
	}
	steady := m.mu.TryLock()
	// The feed comes first, so that it is never that of a state which has replaced the snapshot's.
	v := &view{feed: m.feed.Load(), snapshot: m.disk.db.NewSnapshot(), at: m.head.Load().applied.Index}
	if steady { // No entry is being applied, so the position needs no read.
		m.mu.Unlock()
	} else {
		v.at = appliedOf(reader{v.snapshot}).Index
	}
	v.users.Store(2)
	m.views.latest = v
	return v
}

// dropView lets go of the latest view.
func (m *machine) dropView() {
	m.views.mu.Lock()
	defer m.views.mu.Unlock()
	if v := m.views.latest; v != nil {
		m.views.latest = nil
		v.release()
	}
}
