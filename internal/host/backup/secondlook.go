package backup

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A walk misses what moves from a place that it has yet to reach to one that it has passed. So a second look follows,
// which lists again each folder that may have changed, and adds what the snapshot lacks. It drops nothing that was read.
// What moved during the walk is found by the second look, and what first moves during the second look was saved by the walk.
// While folders go on changing, a few more second looks follow.
//
// The second look reads what the walk saw from the draft of the cache, so its memory does not grow with the host.

// revisitedPages of a folder's items are looked at side by side.
const revisitedPages = 16

// maxSecondLooks bounds the second looks, since a busy host may never be still.
const maxSecondLooks = 4

// secondLook is the state of one second look.
type secondLook struct {
	// number counts from 1.
	number int
	began  time.Time
	// saved has the folders as they are in the snapshot so far.
	saved      *cache.State
	passedOver passedOver
	// busy has the folders that changed between began and their turns.
	busy folderSample
	// unsettled has those whose times are in whole seconds, and too recent to rule out such a change.
	unsettled folderSample
}

// lookAgainAtRoot brings root, which the walk has saved, up to date.
func (p *pass) lookAgainAtRoot(root *saved) {
	p.spill.open() // Their folder may lie in a source, and must not change during a second look.
	p.readLog.spill.open()
	var displaced []chunk.Name
	for number, more := 1, true; more && p.ctx.Err() == nil; number++ {
		if number > 1 || p.changedDisks.hasOtherThan(0) {
			time.Sleep(scan.Tick) // The changes so far must not look as if they were made during this second look.
		}
		state, err := p.draft.Written()
		if err != nil {
			p.reportUnseen(manifest.NewPath("/"), cacheUnreadable(err))
			break
		}
		p.secondLook = &secondLook{number: number, began: time.Now(), saved: state, passedOver: passedOver{why: map[string]error{}}}
		item, top := root.item(), p.newRoot()
		at := &target{dir: scan.Top(), name: top.place.path, follow: true, place: top.place}
		if u := top.lookAgainAtFolder(at, &item); u != nil {
			root.Tree, root.record, root.note = u.Tree, u.Record, u.Note
			displaced = append(displaced, u.Displaced...)
		}
		more = p.endSecondLook()
	}
	if p.secondLook != nil {
		p.reportPassedOver()
		p.reportBusy()
	}
	if len(displaced) > 0 {
		if err := p.addDisplaced(root, displaced); err != nil {
			p.fail(err)
		}
	}
}

// endSecondLook reports whether another second look must follow.
func (p *pass) endSecondLook() (more bool) {
	s := p.secondLook
	if s.number == 1 && !s.unsettled.isEmpty() && s.busy.isEmpty() {
		time.Sleep(scan.CoarseTick) // The next second look can then tell whether the source is quiet.
		return true
	}
	return s.number < maxSecondLooks && p.isBusy()
}

// lookAgainAtFolder brings f up to date, which is found at at and was saved as item. It returns nil if f stays as it is.
func (f *folder) lookAgainAtFolder(at *target, item *cache.Item) *folderUpdate {
	n := noteOf(item)
	// A move between disks may overwrite a file in place, which changes no folder on this disk. If the walk missed the original, that is over by now.
	f.watchesAll = n.listed && f.secondLook.number == 1 && f.changedDisks.hasOtherThan(n.disk)
	n.watchesInside = n.watchesInside || f.watchesAll
	changed := n.listed && f.reopen(at, item, &n)
	if f.dir != nil {
		defer f.dir.Close()
	}
	found := &findings{}
	found.names.spill, found.folders.spill = &f.spill, &f.spill
	if n.watchesInside {
		f.lookAgainAtWatched(item.Folder, !changed || f.marked, found)
	}
	switch {
	case !n.listed && n.byPath && at.name != "":
		f.revisitWay(at, &n)
	case changed && f.marked:
		f.partial.Store(true)
	case changed:
		f.listAgain(item.Folder, found)
	}
	var u *folderUpdate
	if !found.names.isEmpty() || !found.folders.isEmpty() {
		u = f.amend(at, item, n, found)
	}
	if f.dir != nil && (changed || f.subfolderLeft.Load()) && (!f.marked || !n.marked) {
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

// findings are what a second look has to put into one folder, in order of name.
type findings struct {
	// names are those to save.
	names   queue[[]string]
	folders queue[[]*folderUpdate]
}

// lookAgainAtWatched looks at the subfolders in f's record and, with files, at the watched files.
func (f *folder) lookAgainAtWatched(record cache.Ref, files bool, found *findings) {
	pages, err := f.secondLook.saved.Pages(record)
	if err != nil {
		f.passOver(cacheUnreadable(err))
	}
	width := revisitedPages
	if f.path.Depth() > usualDepth { // Every open level holds its results.
		width = 1
	}
	for group := range slices.Chunk(pages, width) {
		names, folders := make([][]string, len(group)), make([][]*folderUpdate, len(group))
		var work sync.WaitGroup
		for i, page := range group[1:] {
			f.fork(&work, func() { names[i+1], folders[i+1] = f.lookAgainAtPage(page, files) })
		}
		names[0], folders[0] = f.lookAgainAtPage(group[0], files)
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

func (f *folder) lookAgainAtPage(page cache.Ref, files bool) (names []string, updates []*folderUpdate) {
	items, err := f.secondLook.saved.Page(page)
	if err != nil {
		f.passOver(cacheUnreadable(err))
	}
	var folders []cache.Item
	for i := range items {
		switch item := &items[i]; {
		case !isWatched(item.Note) && (!f.watchesAll || item.Folder != 0):
		case f.ctx.Err() != nil || f.marked && f.place.child(item.Name) == nil:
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
		lookAgainAtChild := func() {
			child := f.newChild(item.Name, at)
			child.marked = f.marked && at.source() == nil
			updates[i] = child.lookAgainAtFolder(at, item)
			if n.listed && at.info.ID() != item.ID {
				f.subfolderLeft.Store(true)
			}
		}
		if n.watchesInside || n.version == 0 {
			f.fork(&work, lookAgainAtChild)
		} else {
			lookAgainAtChild() // That is most likely one stat.
		}
	}
	work.Wait()
	for i := range folders {
		if item := &folders[i]; files && f.wasSwapped(item.Name) && f.needsSaving(item.Name, item) {
			names = append(names, item.Name)
		}
	}
	slices.Sort(names)
	return names, slices.DeleteFunc(updates, func(u *folderUpdate) bool { return u == nil })
}

func (f *folder) wasSwapped(name string) bool {
	_, swapped := f.swapped.Load(name)
	return swapped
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
	items := f.secondLook.saved.Folder(record)
	defer items.Close()
	list := f.lister.List(f.dir, f.secondLook.began)
	list.Add(f.place.childNames())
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
		f.passOver(err)
	}
}

// needsSaving reports whether the snapshot lacks what a name in f holds now. item is what it has under that name, or nil.
func (f *folder) needsSaving(name string, item *cache.Item) bool {
	if item == nil {
		return f.isArrival(name)
	}
	n := noteOf(item)
	at := f.locate(name, &n)
	if at.dir == nil || at.place != nil && !n.byPath && (!n.listed || at.place.leadsToImage()) || at.source() == nil && n.byPath || item.ID == 0 {
		return false // It is a stream, a device or only the way to a source, or could not be examined.
	}
	var err error
	if item.Folder != 0 && n.mountRoot { // It has its own turn, or else was left out, and its server may not answer.
		if at.info, err = at.dir.Glance(at.name); err != nil || at.info.MountRoot {
			return false
		}
	}
	if at.info, err = at.dir.LookAfresh(at.name, at.follow); err != nil {
		if !gone(err) {
			f.passOver(err)
		}
		return false
	}
	if f.holdsAnother(at, item, &n) {
		if at.excluded() || f.leavesOut(at) {
			return false
		}
		f.noteMove(at)
		// Later second looks pass over a file that was made during the backup, so one that is replaced all night is read only twice.
		return f.secondLook.number == 1 || at.info.Type == manifest.Dir || !f.isNew(&at.info)
	}
	// A move between disks copies the file, gives the copy the original's time, and deletes the original.
	if f.watchesAll && f.wasOverwrittenByOlder(at, item, &n) {
		return true
	}
	// The walk may have met half a copy and no original. An edit since then would hide the earlier time.
	return n.watched && at.info.Type == manifest.File && (at.info.ModTime.Time().Before(n.modified.Time()) ||
		uint64(at.info.Size) > item.Size && f.changedDisks.hasOtherThan(at.info.Disk()))
}

// isNew reports whether a file was surely made during the pass, and is no copy with the time of an older one.
func (p *pass) isNew(info *scan.Info) bool {
	return info.BirthTime.Time().After(p.began) && info.ModTime.Time().After(p.began)
}

// wasOverwrittenByOlder reports whether a file that the walk has read has changed since, and has a time from before the pass.
func (f *folder) wasOverwrittenByOlder(at *target, item *cache.Item, n *note) bool {
	wasRead := item.Stamp != 0 || item.Size > 0 && n.carriedSince == manifest.Time{}
	return wasRead && at.info.Type == manifest.File && at.info.ChangeTime.Time().After(f.began) && at.info.ModTime.Time().Before(f.began) &&
		item.Stamp != f.stamp(at, &manifest.Entry{})
}

// holdsAnother reports whether at, which has been looked at, is no longer the file that was saved as item.
func (f *folder) holdsAnother(at *target, item *cache.Item, n *note) bool {
	if was, is := item.Folder != 0, at.info.Type == manifest.Dir; was || is {
		return was != is || f.wasSwapped(item.Name) || !n.watched && at.place == nil && at.info.ID() != item.ID && !n.mountRoot
	}
	renumbered := at.info.ID() != item.ID
	kind := f.kind
	if n.byPath {
		kind = f.kindOf(at)
	}
	if item.Note == "" || kind.ShowsRenames() && !f.IgnoreInode {
		// Without a birth time, a new file may have the number of the one that it has replaced.
		return renumbered || at.info.BirthTime == manifest.Time{} && !at.info.Settled(f.began) && f.secondLook.number == 1 &&
			at.info.Type == manifest.File && item.Stamp != f.stamp(at, &manifest.Entry{}) && f.affordsReadingAgain(&at.info)
	}
	// Here an inode may change by itself, or stay with the name. So an edit can look the same.
	differs := at.info.ModTime != n.modified || at.info.Type == manifest.File && uint64(at.info.Size) != item.Size
	if !renumbered {
		return differs && f.affordsReadingAgain(&at.info)
	}
	return differs || changeMark(&at.info) != n.version
}

// isArrival reports whether a name that the snapshot lacks belongs in it.
func (f *folder) isArrival(name string) bool {
	at := f.locate(name, &note{})
	if at.place != nil {
		return false
	}
	excluded, err := f.lookAtListed(at)
	if gone(err) || err == nil && (excluded || f.leavesOut(at) || f.isUnnamedKit(at) || f.wasLeftOut(&at.info)) {
		f.partial.Store(true) // One that has gone may have been renamed once more.
		return false
	}
	f.noteMove(at)
	return true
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
