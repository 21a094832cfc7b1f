package backup

import (
	"path/filepath"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// markMount records whether something is mounted at a folder, and what.
func (t *task) markMount(at *target) {
	if !t.Time.IsZero() {
		return
	}
	mounted := t.mountedAt(at)
	if at.out.Mount = mounted != nil; !at.out.Mount || at.place == nil && t.stopsAt(at) { // Its server may not answer.
		return
	}
	folder := mounted.name
	if !filepath.IsAbs(folder) {
		folder = filepath.Join(mounted.dir.Path(), folder)
	}
	at.out.Subtree = t.mounts.Subtree(folder)
	at.out.MountID = scan.FolderID(folder)
}

// mountedAt returns nil if a folder's entries are those of the file system around its path in the snapshot.
// Otherwise it returns the folder that is mounted: at itself, or the live one of which it is a copy.
func (t *task) mountedAt(at *target) *target {
	if at.place == nil {
		return at.onlyIf((at.info.MountRoot || at.info.Device != t.device) && at.dir.IsMount(at.name, &at.info))
	}
	live := &target{dir: scan.Top(), name: filepath.FromSlash(t.path.Child(at.out.Name).String()), follow: true}
	if at.info.Inode == 0 { // It is made up, above a copy that stands for something in the live folder.
		return live.onlyIf(entersDisk(live.name))
	}
	mounted := at.dir.IsMount(at.name, &at.info) || at.via != "" && entersDisk(at.name)
	if at.dir.Path() != live.dir.Path() || at.name == live.name || live.look() != nil || live.info.Type != manifest.Dir {
		return at.onlyIf(mounted)
	}
	// It is stored under the path of another folder. It may be what lies under that one's mount point,
	// unless it was itself said to stand for it and looks like it, or nothing is read from it.
	if entersDisk(live.name) {
		return live.onlyIf(mounted || !at.place.inCopy && at.sharesName(live.name) || at.place.leadsOnlyToMounts())
	}
	// A frozen copy is mounted even if the live folder is a plain one. If that is empty, this is no copy of it.
	return at.onlyIf(live.isEmpty())
}

func (at *target) onlyIf(holds bool) *target {
	if holds {
		return at
	}
	return nil
}

// leadsOnlyToMounts reports whether p is no source, and the way to each source below it enters another file system.
func (p *place) leadsOnlyToMounts() bool {
	for _, child := range p.children {
		if !entersDisk(child.path) && !child.leadsOnlyToMounts() {
			return false
		}
	}
	return p.source == nil
}

func entersDisk(folder string) bool {
	n, _ := scan.MountsAt(folder)
	return n > 0
}

// sharesName reports whether a folder has an entry of the same name as one in other.
func (at *target) sharesName(other string) (shares bool) {
	info := at.info
	dir, err := at.dir.Open(at.name, at.follow, &info)
	if err != nil {
		return false
	}
	defer dir.Close()
	_ = dir.EachName(func(name string) { // The names that were read are evidence enough.
		if !shares {
			_, err := scan.Top().Look(filepath.Join(other, name), false)
			shares = err == nil
		}
	})
	return shares
}
