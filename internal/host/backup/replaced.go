package backup

import (
	"cmp"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A folder that is replaced while it is being saved may be deleted before all of it is read. Filling its gaps from its
// successor would leave neither whole. So in the next sweep the successor's files win every contested name.

// successor describes a folder that has taken the path of a saved one.
type successor struct {
	// succession is that of its own name, or of a folder above it.
	succession
	// top is the hash of the path of the highest folder that was replaced with it.
	top uint64
	// madeInPlace says that it and those above it, up to top, were made under their paths during the pass. It may be half written.
	madeInPlace bool
}

// noteSuccession sets f.successor if the sweep has found another folder at at than the one that was saved as item.
func (f *folder) noteSuccession(at *target, item *cache.Item, n *note) {
	if !n.listed && n.byPath && (at.name == "" || at.look() != nil) {
		return
	}
	if f.parent == nil || at.info.Type != manifest.Dir || at.info.ID() == item.ID && !f.onOtherVolume {
		return
	}
	heard := f.parent.successionOf(item)
	if heard == (succession{}) && !f.kindOf(at).ShowsRenames() { // There an ID may change by itself.
		return
	}
	f.successor = &successor{heard, hashOf(f.path), heard.arrival == 0 && !at.info.OlderThan(f.began)}
	if above := f.parent.successor; above != nil {
		f.successor.top, f.successor.madeInPlace = above.top, above.madeInPlace && f.successor.madeInPlace
	}
}

// successionOf returns what was heard of an item of f, whose name has passed to another file or folder.
func (f *folder) successionOf(item *cache.Item) succession {
	s := f.renames.successionAt(scan.Link{Folder: f.savedWatch, Name: item.Name}, item.ID)
	if f.successor != nil {
		s.arrival, s.survives = cmp.Or(s.arrival, f.successor.arrival), s.survives || f.successor.survives
	}
	return s
}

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
	if moved && f.disturbed.Load() {
		f.noteReplaced()
	}
}

// wayWasReplaced reports whether another folder has taken the path of f, which only leads to several sources.
// Those are opened by their paths, so they may have come from both folders.
func (f *folder) wayWasReplaced(at *target) bool {
	return len(f.place.children) > 1 && at.hasLost(&at.info)
}

// noteReplaced has the successor of f win every contested name in the next sweep.
func (f *folder) noteReplaced() {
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
