package backup

import "github.com/meshvault/meshvault/internal/host/scan"

// A folder that is replaced while it is being saved may be deleted before all of it is read. Filling its gaps from its
// successor would leave neither whole. So in the next sweep the successor's files win every contested name.

// hasLost reports whether at no longer names the folder that was opened there, and that now describes.
func (at *target) hasLost(now *scan.Info) bool {
	named, err := at.dir.Look(at.name, at.follow)
	return err != nil || keyOf(&named) != keyOf(now)
}

// noteDisturbance records what has happened to f since it was opened as at. now describes f after all inside it was saved.
func (f *folder) noteDisturbance(at *target, now *scan.Info, moved bool) {
	changed := len(f.notFound.names) > 0 || now.ModTime != at.info.ModTime
	for above := f; above != nil && !above.disturbed.Load(); above = above.parent {
		if changed || now.ModTime.Time().After(above.opened.Add(-scan.Tick)) {
			above.disturbed.Store(true)
		}
	}
	if !moved || !f.disturbed.Load() {
		return
	}
	l, next := &f.ledger, 1
	if f.sweep != nil {
		next += f.sweep.number
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.replaced == nil {
		l.replaced = map[uint64]int{}
	}
	if len(l.replaced) < maxContests {
		l.replaced[hashOf(f.path)] = next
	}
}

// wasReplacedMidway reports whether this sweep is the first since f was replaced while it was being saved.
func (f *folder) wasReplacedMidway() bool {
	l := &f.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.replaced) > 0 && l.replaced[hashOf(f.path)] == f.sweep.number
}
