package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A walk misses what moves from a place that it has yet to reach to one that it has passed. So a sweep follows,
// which lists again each folder that may have changed, and adds what the snapshot lacks. It removes no name.
// What moved during the walk is found by the sweep, and what first moves during the sweep was saved by the walk.
// While files go on moving, a few more sweeps follow.
//
// The sweep reads what the walk saw from the draft of the cache, so its memory does not grow with the host.

// sweptPages of a folder's items are looked at side by side.
const sweptPages = 16

// maxSweeps bounds the sweeps of a pass, since a busy host may never be still.
const maxSweeps = 4

// sweep is the state of one sweep.
type sweep struct {
	// number counts from 1.
	number int
	began  time.Time
	// saved has the folders as they are in the snapshot so far.
	saved *cache.State
	// A name that holds another file is read again, which takes the earlier file out of the snapshot. If that one
	// left only after the sweep began, it may have gone to a folder that is already swept. displaced then asks
	// for another sweep, which finds it. The last possible sweep leaves such names alone.
	displaced atomic.Bool
	// busy means that a folder changed between began and its turn, and foundMoved that noteMove had news.
	busy, foundMoved atomic.Bool
	// unsettled means that a folder's time is in whole seconds, and too recent to rule out such a change.
	unsettled atomic.Bool
}

// sweepRoot brings root, which the walk has saved, up to date.
func (p *pass) sweepRoot(root *saved) {
	defer p.reportRestless()
	for number := 1; number <= maxSweeps && p.ctx.Err() == nil; number++ {
		if number > 1 || p.changedDisks.hasOtherThan(0) {
			time.Sleep(scan.Tick) // The changes so far must not look as if they were made during this sweep.
		}
		state, err := p.draft.Written()
		if err != nil {
			if p.changedDisks.hasOtherThan(0) { // Otherwise nothing left a folder ahead of the walk.
				p.reportUnswept(manifest.NewPath("/"), err)
			}
			return
		}
		p.sweep = &sweep{number: number, began: time.Now(), saved: state}
		item, top := root.item(), p.newRoot()
		at := &target{dir: scan.Top(), name: top.place.path, follow: true, place: top.place}
		if u := top.sweepFolder(at, &item); u != nil {
			root.Tree, root.record, root.note = u.Tree, u.Record, u.Note
		}
		if number == 1 && p.sweep.unsettled.Load() && !p.sweep.busy.Load() {
			time.Sleep(scan.CoarseTick) // The next sweep can then tell whether the source is quiet.
			continue
		}
		moving := p.isBusy() && (p.sweep.foundMoved.Load() || p.sightings.restless != "")
		if !moving && !p.sweep.displaced.Load() {
			return
		}
	}
}

func (p *pass) reportUnswept(dir *manifest.Path, err error) {
	p.report(Omitted, dir, "", fmt.Sprintf("files that were moved here during the backup may be missing, since the cache can't be read back: %v", err))
}

// sweepFolder sweeps f, which is found at at and was saved as item. It returns nil if f stays as it is.
func (f *folder) sweepFolder(at *target, item *cache.Item) *folderUpdate {
	n := noteOf(item)
	changed := n.listed && f.reopen(at, &n)
	if f.dir != nil {
		defer f.dir.Close()
		f.cameInSweep = at.info.ID() != item.ID && (f.cameInSweep || !at.info.Settled(f.sweep.began))
	}
	found := &findings{}
	found.names.spill, found.folders.spill = &f.spill, &f.spill
	if n.watchesInside {
		f.sweepWatched(item.Folder, !changed, found)
	}
	if changed {
		f.listAgain(item.Folder, found)
	}
	var u *folderUpdate
	if !found.names.isEmpty() || !found.folders.isEmpty() {
		u = f.amend(at, item, n, found)
	}
	if f.dir != nil && (changed || f.subfolderLeft.Load()) {
		if now, err := f.dir.Stat(); err == nil {
			f.noteIfBusy(&now, n.modified)
		}
	}
	if f.partial.Load() {
		u = cmp.Or(u, unamended(item))
		u.Partial = true
	}
	return u
}

// reopen opens a folder that the walk listed, if there is anything to do in it, and reports whether its names may have changed.
// If another folder has taken its name, the entries of that one are added to those that were saved.
func (f *folder) reopen(at *target, n *note) (changed bool) {
	var err error
	at.info, err = at.dir.LookAfresh(at.name, at.follow)
	// After an unmount, what lay under the mount point must not replace the disk's files.
	if err == nil && at.info.Type == manifest.Dir && at.info.Disk() == n.disk {
		if changed = at.info.Version() != n.version; changed || n.watchesInside {
			f.dir, err = at.dir.Open(at.name, at.follow, &at.info)
		}
	}
	if err != nil && !gone(err) {
		f.partial.Store(true)
	}
	if f.dir == nil {
		return false
	}
	if f.kind = f.kindOf(at); at.source() != nil {
		f.device = at.info.Device
	}
	return changed
}

// findings are what a sweep has to put into one folder, in order of name.
type findings struct {
	// names are those to save.
	names   queue[[]string]
	folders queue[[]*folderUpdate]
}

// sweepWatched sweeps the subfolders in f's record and, with files, looks at the watched files.
func (f *folder) sweepWatched(record cache.Ref, files bool, found *findings) {
	pages, err := f.sweep.saved.Pages(record)
	if err != nil {
		f.reportUnswept(f.path, err)
	}
	width := sweptPages
	if f.path.Depth() > usualDepth { // Every open level holds its results.
		width = 1
	}
	for group := range slices.Chunk(pages, width) {
		names, folders := make([][]string, len(group)), make([][]*folderUpdate, len(group))
		var work sync.WaitGroup
		for i, page := range group[1:] {
			f.fork(&work, func() { names[i+1], folders[i+1] = f.sweepPage(page, files) })
		}
		names[0], folders[0] = f.sweepPage(group[0], files)
		work.Wait()
		pushAny(&found.names, slices.Concat(names...))
		pushAny(&found.folders, slices.Concat(folders...))
	}
}

func pushAny[T any](q *queue[[]T], batch []T) {
	if len(batch) > 0 {
		q.push(batch)
	}
}

func (f *folder) sweepPage(page cache.Ref, files bool) (names []string, updates []*folderUpdate) {
	items, err := f.sweep.saved.Page(page)
	if err != nil {
		f.reportUnswept(f.path, err)
	}
	var folders []cache.Item
	for i := range items {
		switch item := &items[i]; {
		case !isWatched(item.Note) || f.ctx.Err() != nil:
		case item.Folder != 0:
			folders = append(folders, *item)
		case files && f.needsSaving(item.Name, item):
			names = append(names, item.Name)
		}
	}
	updates = make([]*folderUpdate, len(folders))
	var work sync.WaitGroup
	for i := range folders {
		item := &folders[i]
		n := noteOf(item)
		at := f.locate(item.Name, &n)
		if at.dir == nil {
			continue
		}
		sweepChild := func() {
			updates[i] = f.newChild(item.Name, at).sweepFolder(at, item)
			if n.listed && at.info.ID() != item.ID {
				f.subfolderLeft.Store(true)
			}
		}
		if n.watchesInside || n.version == 0 {
			f.fork(&work, sweepChild)
		} else {
			sweepChild() // That is most likely one stat.
		}
	}
	work.Wait()
	return names, slices.DeleteFunc(updates, func(u *folderUpdate) bool { return u == nil })
}

// locate returns where the walk found an entry of f. The target has no dir if that way is closed now.
func (f *folder) locate(name string, n *note) *target {
	at := &target{dir: f.dir, name: name, follow: n.follow, place: f.place.child(name), cursor: f.cursor.Child(name)}
	if n.byPath {
		at.dir, at.name = scan.Top(), at.place.path
	}
	return at
}

// listAgain compares the names that f has now with its record.
func (f *folder) listAgain(record cache.Ref, found *findings) {
	items := f.sweep.saved.Folder(record)
	defer items.Close()
	list := f.list(f.sweep.began)
	for list.More() && f.ctx.Err() == nil {
		names := list.Next(stretchLength)
		var work sync.WaitGroup
		for part := range slices.Chunk(names, taskLength) {
			known := make([]*cache.Item, len(part))
			for i, name := range part {
				known[i] = items.Seek(name)
			}
			f.fork(&work, func() {
				for i, name := range part {
					if !f.needsSaving(name, known[i]) {
						part[i] = ""
					}
				}
			})
		}
		work.Wait()
		pushAny(&found.names, slices.DeleteFunc(names, func(name string) bool { return name == "" }))
	}
	if err := list.Close(); err != nil && !gone(err) {
		f.partial.Store(true)
	}
}

// needsSaving reports whether the snapshot lacks what a name in f holds now. item is what it has under that name, or nil.
func (f *folder) needsSaving(name string, item *cache.Item) bool {
	if item == nil {
		return f.isArrival(name)
	}
	n := noteOf(item)
	at := f.locate(name, &n)
	if at.dir == nil || at.place != nil && !n.byPath || at.source() == nil && n.byPath || item.ID == 0 {
		return false // It is a stream, a device or the way to a source, or could not be examined.
	}
	var err error
	if at.info, err = at.dir.LookAfresh(at.name, at.follow); err != nil {
		return false
	}
	if f.holdsAnother(at, item, &n) {
		madeInSweep := at.info.BirthTime.Time().After(f.sweep.began) // The walk can't have missed such a file.
		if madeInSweep || f.leavesOut(at) {
			return false
		}
		f.noteMove(at)
		return f.sweep.number < maxSweeps || !f.mayHaveChangedInSweep(at)
	}
	// A move between disks copies the file, gives the copy the original's time, and deletes the original.
	// The walk may have met half a copy and no original. An edit since then would hide the earlier time.
	return n.watched && at.info.Type == manifest.File && (at.info.ModTime.Time().Before(n.modified.Time()) ||
		uint64(at.info.Size) > item.Size && f.changedDisks.hasOtherThan(at.info.Disk()))
}

// holdsAnother reports whether at, which has been looked at, is no longer the file that was saved as item.
func (f *folder) holdsAnother(at *target, item *cache.Item, n *note) bool {
	if was, is := item.Folder != 0, at.info.Type == manifest.Dir; was || is {
		return was != is
	}
	renumbered := at.info.ID() != item.ID
	kind := f.kind
	if n.byPath {
		kind = f.kindOf(at)
	}
	if item.Note == "" || kind.ShowsRenames() && !f.IgnoreInode {
		return renumbered
	}
	// Here an inode may change by itself, or stay with the name. So an edit can look the same.
	differs := at.info.ModTime != n.modified || at.info.Type == manifest.File && uint64(at.info.Size) != item.Size
	return differs && (renumbered || f.affordsReadingAgain(&at.info))
}

// isArrival reports whether a name that the snapshot lacks belongs in it.
func (f *folder) isArrival(name string) bool {
	at := f.locate(name, &note{})
	if at.place != nil {
		return false
	}
	excluded, err := f.lookAtListed(at)
	if gone(err) || err == nil && (excluded || f.leavesOut(at) || f.isUnnamedKit(at)) {
		f.partial.Store(true) // One that has gone may have been renamed once more.
		return false
	}
	f.noteMove(at)
	return true
}

// mayHaveChangedInSweep reports whether a file may have got its path after the sweep began.
// Unless it came with its folder, that would have moved the change times of both.
func (f *folder) mayHaveChangedInSweep(at *target) bool {
	if f.cameInSweep {
		return true
	}
	file, err := at.dir.Look(at.name, at.follow)
	if f.dir == nil {
		return err != nil || !file.Settled(f.sweep.began)
	}
	dir, dirErr := f.dir.Stat()
	return errors.Join(err, dirErr) != nil || !file.Settled(f.sweep.began) && !dir.Settled(f.sweep.began)
}

// diskSet remembers two of the disks that are added to it, which is enough to tell whether it has another than a given one.
type diskSet [2]atomic.Uint64

func (s *diskSet) add(disk uint64) {
	if !s[0].CompareAndSwap(0, disk) && s[0].Load() != disk {
		s[1].Store(disk)
	}
}

func (s *diskSet) hasOtherThan(disk uint64) bool {
	first := s[0].Load()
	return first != 0 && first != disk || s[1].Load() != 0
}
