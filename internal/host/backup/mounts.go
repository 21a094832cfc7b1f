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
	if at.info.Inode == 0 { // It is made up.
		return false
	}
	mounted := at.dir.IsMount(at.name, &at.info)
	live := &target{dir: scan.Top(), name: filepath.FromSlash(t.path.Child(at.out.Name).String())}
	if at.dir.Path() != live.dir.Path() || at.name == live.name || live.look() != nil || live.info.Type != manifest.Dir {
		return mounted
	}
	// It is stored under the path of another folder. A frozen copy is mounted even if that is a plain one. If that is empty, this is no copy of it.
	if live.dir.IsMount(live.name, &live.info) {
		return mounted
	}
	return live.isEmpty()
}
