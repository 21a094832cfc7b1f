package backup

import (
	"path/filepath"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// isMount reports whether a folder's entries are those of another file system than the one around its path in the snapshot.
func (t *task) isMount(at *target) bool {
	if at.place == nil {
		return (at.info.MountRoot || at.info.Device != t.device) && at.dir.IsMount(at.name, &at.info)
	}
	live := &target{dir: scan.Top(), name: filepath.FromSlash(t.path.Child(at.out.Name).String())}
	if at.info.Inode == 0 { // It is made up, above a copy that stands for something in the live folder.
		return entersDisk(live.name)
	}
	mounted := at.dir.IsMount(at.name, &at.info) || at.via != "" && entersDisk(at.name)
	if at.dir.Path() != live.dir.Path() || at.name == live.name || live.look() != nil {
		return mounted
	}
	// It is stored under the path of another folder. It may be what lies under that one's mount point,
	// unless it was itself said to stand for it, and looks like it.
	if entersDisk(live.name) {
		return mounted || !at.place.inCopy && at.sharesName(live.name)
	}
	if live.info.Type != manifest.Dir {
		return mounted
	}
	// A frozen copy is mounted even if the live folder is a plain one. If that is empty, this is no copy of it.
	return live.isEmpty()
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
