package invariant

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// lock is one that a site has recorded.
type lock struct {
	at     record.Dot
	length time.Duration
	// heard holds when each site first had it.
	heard map[*site]time.Time
}

func (w *Watcher) noteLock(r *record.Record, snapshot *record.Snapshot) {
	l := r.Body.Lock
	if r.Body.Commit != nil {
		l = snapshot.Lock()
	}
	if l != nil {
		w.locks[snapshot.ID()] = append(w.locks[snapshot.ID()], lock{r.At, l.Length, map[*site]time.Time{}})
	}
}

// judgeLocks demands that a site which has a snapshot neither expires it nor lets it go within a lock's length of hearing of that lock.
func (w *Watcher) judgeLocks(s *site, before *state, written []*record.Record) {
	for _, locks := range w.locks {
		for _, l := range locks {
			if s.vector.Has(l.at) && l.heard[s].IsZero() {
				l.heard[s] = time.Now()
			}
		}
	}
	judge := func(id record.ID, format string) {
		for _, l := range w.locks[id] {
			if before.vector.Has(l.at) && time.Since(l.heard[s]) < l.length {
				w.Violate(checker.Kept, format, s.name(), id, time.Since(l.heard[s]), l.length)
			}
		}
	}
	for _, r := range written {
		for _, e := range r.Body.Expire {
			if was := before.snapshots[w.lives[e.Life].id]; was != nil && was.Visible() {
				judge(was.ID, "%s has expired snapshot %.16s, %v after it heard of a lock of %v")
			}
		}
		for _, born := range r.Body.Release {
			id := w.lives[born].id
			if was, is := before.snapshots[id], s.snapshots[id]; was != nil && was.Listed() && (is == nil || is.Released) {
				judge(id, "%s has released snapshot %.16s, %v after it heard of a lock of %v")
			}
		}
	}
}
