package backup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A folder that is replaced while it is being saved may be deleted before all of it is read. Filling its gaps from its
// successor would leave neither whole. So in the next sweep the successor's files win every contested name.
// But a successor that was made in place may be half written. Then the saved files stay, and the snapshot is partial.

// maxSuccessors bounds those that a pass remembers from one sweep to the next, to some 5 MB.
const maxSuccessors = 1 << 16

// A folder that was made during the pass, or up to defaultScratchAge before it, counts as a scratch folder if it is begun anew.
// One that lives longer is rarely deleted just while the walk is in it.
const defaultScratchAge = 2 * time.Second

// replacement is what a pass remembers of such a folder.
type replacement struct {
	// sweep is to save its successor.
	sweep int
	// id is zero for a scratch folder.
	id uint64
}

// successor describes a folder that has taken the path of a saved one.
type successor struct {
	// succession is that of its own name, or of a folder above it.
	succession
	// top is the hash of the path of the highest folder that was replaced with it.
	top uint64
	// madeInPlace says that it and those above it, up to top, were made under their paths during the pass. It may be half written.
	madeInPlace bool
	// topUnlinked says that the folder which had the path top was deleted there.
	topUnlinked bool
	// isOld says that it was made before the pass.
	isOld bool
	// sweep is the number of the one that found it, and id is its own.
	sweep int
	id    uint64
	// watch is its number in a scan.Link, or zero.
	watch uint64
	// replaces is the folder that had the path before.
	replaces fileKey
	// earlier is nil unless the folder that it has replaced was a successor too.
	earlier *successor
}

// successorFor returns the folder that has replaced the one in which an item of f was saved, or nil.
func (f *folder) successorFor(item *cache.Item) (first *successor) {
	for s := f.successor; s != nil && s.sweep > int(f.ledger.homeOf(fileKey{f.savedDisk, item.ID}).sweep); s = s.earlier {
		first = s
	}
	return first
}

// successorAt returns the folder with an ID, if an earlier sweep has found that to be a successor at a path.
func (l *ledger) successorAt(path *manifest.Path, id uint64) *successor {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.successors) == 0 {
		return nil
	}
	s := l.successors[hashOf(path)]
	for s != nil && s.id != id {
		s = s.earlier
	}
	return s
}

func (l *ledger) noteSuccessor(path *manifest.Path, s *successor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.successors) < maxSuccessors {
		l.successors[hashOf(path)] = s
	}
}

// noteSuccession sets f.successor if a sweep has found another folder at at than the one that was saved.
// Once that is merged into item, only the ledger shows that the older entries came from another folder.
func (f *folder) noteSuccession(at *target, item *cache.Item, n *note) {
	f.successor = f.ledger.successorAt(f.path, item.ID)
	if !n.listed && n.byPath && (at.name == "" || at.look() != nil) {
		return
	}
	if f.parent == nil || at.info.Type != manifest.Dir || at.info.ID() == item.ID && !f.onOtherVolume {
		return
	}
	heard := f.parent.successionOf(item)
	if heard.isSilent() && !f.kindOf(at).ShowsRenames() { // There an ID may change by itself.
		return
	}
	f.successor = &successor{
		succession: heard, top: hashOf(f.path), topUnlinked: heard.unlinked, madeInPlace: heard.arrival.all == 0 && !at.info.OlderThan(f.began),
		sweep: f.sweep.number, id: at.info.ID(), replaces: fileKey{n.disk, item.ID}, earlier: f.successor, isOld: at.info.OlderThan(f.began),
	}
	if f.dir != nil {
		f.successor.watch = f.renames.numberOf(f.dir, &at.info)
	}
	above := f.parent.successorFor(item)
	if above != nil {
		f.successor.top, f.successor.topUnlinked = above.top, above.topUnlinked
		f.successor.madeInPlace = above.madeInPlace && f.successor.madeInPlace
	}
	f.ledger.noteSuccessor(f.path, f.successor)
	if f.successor.madeInPlace && !heard.survives && above == nil {
		f.ledger.noteBegunAnew(f.path, fileKey{n.disk, item.ID})
	}
}

func (l *ledger) noteBegunAnew(path *manifest.Path, saved fileKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r, known := l.replaced[hashOf(path)]; known && r.id == saved.id && len(l.begunAnew) < maxNamed {
		l.begunAnew[path.String()] = saved
	}
}

// reportBegunAnew names the folders of which the snapshot may have no whole version.
func (p *pass) reportBegunAnew() {
	for _, name := range slices.Sorted(maps.Keys(p.ledger.begunAnew)) {
		if path := manifest.NewPath(name); !p.ledger.hasOtherHome(p.ledger.begunAnew[name], path) {
			p.report(Omitted, path.Dir(), path.Name(), "it was deleted and begun anew while it was being saved, so the snapshot may have only a part of each version")
		}
	}
}

// successionOf returns what was heard of an item of f, whose name has passed to another file or folder.
func (f *folder) successionOf(item *cache.Item) succession {
	around := f.successorFor(item)
	if around == nil {
		return f.renames.successionAt(f.savedWatch, item, false, false)
	}
	home := f.ledger.homeOf(around.replaces).path
	s := f.renames.successionAt(f.savedWatch, item, around.survives, home != 0 && home != hashOf(f.path))
	s.arrival, s.unlinked = cmp.Or(s.arrival, around.arrival), s.unlinked && around.unlinked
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
		f.noteReplaced(at)
	}
}

// wayWasReplaced reports whether another folder has taken the path of f, which only leads to several sources.
// Those are opened by their paths, so they may have come from both folders.
func (f *folder) wayWasReplaced(at *target) bool {
	return len(f.place.children) > 1 && at.hasLost(&at.info)
}

// noteReplaced records that f, which was opened as at, has lost its path and may not be saved whole.
func (f *folder) noteReplaced(at *target) {
	l, r := &f.ledger, replacement{sweep: 1}
	if f.sweep != nil {
		r.sweep += f.sweep.number
	}
	if at.info.OlderThan(f.began.Add(-f.scratchAge)) {
		r.id = at.info.ID()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.replaced == nil {
		l.replaced, l.begunAnew = map[uint64]replacement{}, map[string]fileKey{}
	}
	if len(l.replaced) < maxContests {
		l.replaced[hashOf(f.path)] = r
	}
}

// wasReplacedMidway reports whether this sweep is the first since f was replaced while it was being saved.
func (f *folder) wasReplacedMidway() bool {
	l := &f.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.replaced) > 0 && l.replaced[hashOf(f.path)].sweep == f.sweep.number
}
