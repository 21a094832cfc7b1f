package backup

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// savePlace saves an entry that is a source, or leads to one.
func (t *task) savePlace(at *target) {
	source, leads := at.source(), len(at.place.children) > 0
	if at.isInsideSource() {
		// It is inside one source and leads to another, so it is saved whole, as its neighbours are.
		if behind, err := at.dir.Look(at.name, true); err != nil || at.info.Type != manifest.Symlink || behind.Type != manifest.Dir {
			t.saveWhole(at)
			return
		}
		t.report(Notice, t.path, at.name, "this symlink is saved as a folder, since a source lies behind it")
	}
	if source != nil && t.dir != nil {
		t.noteHidden(at)
	}
	at.dir, at.name = scan.Top(), at.place.path
	switch {
	case source == nil:
	case source.Stream != nil:
		t.saveStream(at)
		return
	case source.Disk != nil:
		t.saveDisk(at)
		return
	default:
		err := at.lookAtSource(leads)
		if at.excluded() {
			t.report(Notice, t.path, t.stretch.names[at.index], "this source matches an exclude pattern, and is left out")
			t.partial.Store(true)
			break
		}
		if err == nil {
			t.noteLink(at)
			t.saveWhole(at)
			return
		}
		t.finish(at, cmp.Or(source.missing, err))
	}
	if leads {
		t.saveWay(at)
	}
}

// leadsToImage reports whether a stream, a disk or a device may be stored below p, which may be nil. A second look must not read those again.
func (p *place) leadsToImage() bool {
	if p == nil {
		return false
	}
	for _, child := range p.children {
		if s := child.source; s != nil && (s.Stream != nil || s.Disk != nil || s.ReadDevice && isBlockDevice(s.Path)) || child.leadsToImage() {
			return true
		}
	}
	return false
}

func isBlockDevice(path string) bool {
	info, err := scan.Top().Look(path, true)
	return err == nil && info.Type == manifest.BlockDevice
}

// isInsideSource looks at a place, and reports whether it is no source itself, but is saved as part of one.
func (at *target) isInsideSource() bool {
	return at.source() == nil && at.dir != nil && at.look() == nil && !at.excluded()
}

// noteHidden reports what a source takes the place of, if that is stored under another's path. An empty
// folder, as a mount point is, is no loss. Neither is the live folder that a frozen copy is said to stand for.
func (t *task) noteHidden(at *target) {
	if filepath.Dir(at.place.path) == t.dir.Path() {
		return
	}
	if excluded, err := t.lookAtListed(at); err != nil || excluded || t.stopsAt(at) {
		return
	}
	if at.place.path != "" && t.standsFor(at) {
		return
	}
	if at.info.Type == manifest.Dir && at.isEmpty() {
		return
	}
	t.partial.Store(true)
	t.report(Omitted, t.path, at.name, fmt.Sprintf("%s is stored here, in place of %s", cmp.Or(at.place.path, "a disk or stream"), filepath.Join(t.dir.Path(), at.name)))
}

// standsFor reports whether the source at a place is the entry that at has looked at, or may be a frozen copy of it.
func (t *task) standsFor(at *target) bool {
	if t.dir.Path() != filepath.FromSlash(t.path.String()) {
		source, err := scan.Top().Look(at.place.path, false)
		return err == nil && keyOf(&source) == keyOf(&at.info)
	}
	source, err := scan.Top().Look(at.place.path, true) // A missing source has its own report.
	if err == nil && source.Type == manifest.Dir && at.info.Type == manifest.Dir {
		return !t.isUnlikeItsSource(at)
	}
	return err != nil || at.info.Type == manifest.Symlink || source.Type != manifest.Dir && at.info.Type != manifest.Dir
}

// isUnlikeItsSource reports whether a live folder has entries from before the command began, and no name in common with the source at its place.
func (t *task) isUnlikeItsSource(at *target) bool {
	dir, err := at.dir.Open(at.name, at.follow, &at.info)
	if err != nil {
		return false
	}
	defer dir.Close()
	var hasOld, shares bool
	err = dir.EachName(func(name string) {
		if shares || name == "lost+found" {
			return
		}
		_, err := scan.Top().Glance(filepath.Join(at.place.path, name))
		if shares = !gone(err); !shares && !hasOld {
			info, err := dir.Glance(name)
			hasOld = err == nil && (info.Settled(t.Started) || info.BirthTime != manifest.Time{} && info.OlderThan(t.Started.Add(-scan.Tick)))
		}
	})
	return err == nil && hasOld && !shares
}

func (at *target) isEmpty() bool {
	dir, err := at.dir.Open(at.name, at.follow, &at.info)
	if err != nil {
		return false
	}
	defer dir.Close()
	names := 0
	return dir.EachName(func(string) { names++ }) == nil && names == 0
}

// saveWhole is saveEntry for a place. If that is no folder, the sources below it are missing.
func (t *task) saveWhole(at *target) {
	t.meetDisk(at) // Sources come here in order, but are then saved side by side.
	if at.info.Type != manifest.Dir {
		for _, below := range at.place.childNames() {
			t.report(Omitted, t.path.Child(t.stretch.names[at.index]), below, "the path goes through something that is not a folder")
		}
		if was := t.stretch.was[at.index]; t.hasBase && len(at.place.children) > 0 && was != nil && was.Type == manifest.Dir {
			t.counts.Dropped.Add(1)
		}
	}
	t.saveEntry(at)
}

// lookAtSource follows a symlink if it was asked to, if other sources lie behind
// it, or if it stands for a device, as those in /dev/mapper do.
func (at *target) lookAtSource(leads bool) error {
	if err := at.look(); err != nil || at.info.Type != manifest.Symlink {
		return err
	}
	behind, err := at.dir.Look(at.name, true)
	switch source := at.source(); {
	case source.Follow, err == nil && (leads || source.ReadDevice && behind.Type == manifest.BlockDevice):
		at.info, at.follow = behind, true
		return err
	}
	return nil
}

// noteLink remembers what a place really is, if it is a symlink that is followed,
// so that a restore can keep the link. One that is stored under another path is of no use there.
func (t *task) noteLink(at *target) {
	if at.follow && at.name == t.path.Child(t.stretch.names[at.index]).String() {
		at.via, _ = at.dir.Readlink(at.name) // It is usually no symlink.
	}
}

// saveWay saves a folder that only leads to sources.
func (t *task) saveWay(at *target) {
	at.follow = true
	if at.name == "" || at.look() != nil || at.info.Type != manifest.Dir {
		at.info = scan.Info{Type: manifest.Dir, Mode: 0o755}
	}
	omitted := at.out.Omitted
	t.noteLink(at)
	t.describe(at)
	at.out.Omitted = omitted
	if at.info.Inode != 0 {
		at.out.Xattrs, _ = at.dir.XattrsOf(at.name + "/") // they are no part of any source
	}
	t.flush()
	_ = t.saveChild(at, nil) // there is no listing to fail

	// What happens beside the sources, in /tmp say, must not make the snapshot differ.
	if was := t.stretch.was[at.index]; was != nil && was.Partial && was.Tree == at.out.Tree && was.IsMadeUp() == at.out.IsMadeUp() {
		at.out.ModTime = was.ModTime
	}
}
