package backup

import (
	"iter"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A folder's entries are saved at different moments, between which its owner or mode may have changed, or another
// folder may have taken its name. So it may admit only those who could enter it both before and after.

// narrowAfterWalk narrows the entry of f, which was opened as at. now describes f after all inside it was saved.
func (f *folder) narrowAfterWalk(at *target, now scan.Info, moved bool) {
	out := at.out
	if out.Type != manifest.Dir { // "/" has no entry.
		return
	}
	f.readBack(f.spill.load(out))
	out.spilled = nil
	defer f.spill.store(out)
	if present := f.describeNow(&target{info: now}, f.dir); present != nil {
		f.narrowTo(f.path.Dir(), &out.Entry, &present.Entry)
	}
	if !moved {
		return
	}
	// f was moved while it was open, so its later entries were also guarded by the folders that are now above it.
	before := map[fileKey]bool{}
	for above := range upFrom(at.dir, filepath.Dir(at.name)) {
		before[keyOf(&above.info)] = true
	}
	for above := range upFrom(f.dir, "..") {
		if before[keyOf(&above.info)] {
			return
		}
		if guard := f.describeNow(above, nil); guard != nil && !admitsNoMore(&out.Entry, &guard.Entry) {
			guard.Mode, guard.Xattrs = acl.ModeWithout(&guard.Entry), withoutACLs(out.Xattrs)
			f.narrowTo(f.path.Dir(), &out.Entry, &guard.Entry)
		}
	}
}

// upFrom yields the folder name in dir, and those above it.
func upFrom(dir *scan.File, name string) iter.Seq[*target] {
	return func(yield func(*target) bool) {
		for below := (fileKey{}); ; name += "/.." {
			at := &target{dir: dir, name: name, follow: true}
			if at.look() != nil || keyOf(&at.info) == below || !yield(at) {
				return
			}
			below = keyOf(&at.info)
		}
	}
}

// narrowTo is narrow for the entry e of dir, and tells the user of metadata that the folder never had.
func (p *pass) narrowTo(dir *manifest.Path, e, now *manifest.Entry) {
	if !narrow(e, now) {
		p.report(Notice, dir, e.Name, "its owner or rights changed during the backup, so in the snapshot it admits only those who could enter both before and after")
	}
}

// narrow gives the folder e an owner, mode and attributes that admit nobody whom either e or now shuts out.
// It reports whether the result is the metadata of one of the two.
func narrow(e, now *manifest.Entry) (exact bool) {
	switch {
	case admitsNoMore(now, e):
		e.Mode, e.UID, e.GID, e.User, e.Group, e.Xattrs = now.Mode, now.UID, now.GID, now.User, now.Group, now.Xattrs
		return true
	case admitsNoMore(e, now):
		return true
	}
	mode := acl.ModeWithout(e) & (acl.ModeWithout(now) | 0o7700)
	if e.UID != now.UID || e.GID != now.GID {
		all := mode & (mode >> 3) & 7
		mode = mode&^0o77 | all<<3 | all
	}
	if e.UID != now.UID { // Either owner could read the other's files.
		e.UID, e.User = 0, ""
	}
	e.Mode, e.Xattrs = mode, withoutACLs(e.Xattrs)
	return false
}

func withoutACLs(attrs []manifest.Xattr) []manifest.Xattr {
	return slices.DeleteFunc(slices.Clone(attrs), func(x manifest.Xattr) bool { return acl.Holds(x.Name) })
}

// admitsNoMore reports whether all who may list or enter the folder a may do the same in b.
func admitsNoMore(a, b *manifest.Entry) bool {
	const listAndEnter = 0o055
	switch {
	case acl.ModeWithout(b)&listAndEnter == listAndEnter:
		return true
	case a.UID != b.UID && a.UID != 0:
		return false
	case a.Mode&listAndEnter == 0:
		return true
	}
	return a.GID == b.GID && acl.Rules(a.Xattrs) == acl.Rules(b.Xattrs) && !acl.Unknown(b.Xattrs) && a.Mode&^b.Mode&listAndEnter == 0
}
