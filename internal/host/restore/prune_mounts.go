package restore

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// Behind a mount point, Delete works only from a folder down that is the very one which
// the backup found mounted there. See journal/what-delete-may-delete.md.

var errOtherDisk = errors.New("the snapshot does not show that its backup read the file system that is mounted here or above, " +
	"so --delete leaves this folder alone; if that has replaced the one which was saved, add --trust-mounts")

// isSavedMount reports whether the folder local is what the backup found mounted at a path.
func (r *restorer) isSavedMount(path *manifest.Path, e *manifest.Entry, local string) bool {
	switch {
	case e.IsEmptyDir():
		return false
	case r.TrustMounts: // Where mount points are not recorded, only a source may be one.
		return e.Mount || r.Root.IsZero() && r.sources.has(path) && isMount(local)
	}
	return e.MountID != "" && e.MountID == scan.FolderID(local)
}

// isOnOtherDisk reports whether a mount point at the target or above it keeps Delete out.
// A disk that goes by another name than the folder was chosen to hold a copy of it.
func (r *restorer) isOnOtherDisk(ctx context.Context) bool {
	local, err := filepath.Abs(r.Target)
	if r.inPlace {
		local = filepath.FromSlash(r.base.String())
	}
	if err != nil || r.Entry.IsEmptyDir() && isMount(local) {
		return true
	}
	for at := r.base; at.Depth() > 0 && strings.EqualFold(filepath.Base(local), at.Name()); at, local = at.Dir(), filepath.Dir(local) {
		if r.isSavedMount(at, r.folderAbove(ctx, at), local) {
			return false
		}
		if mounts, err := scan.MountsAt(local); err != nil || mounts > 0 {
			return true
		}
	}
	return false
}

// mountsBehindLink is scan.MountsAt for a symlink that the restore follows.
func (r *restorer) mountsBehindLink(path *manifest.Path) (int, error) {
	var ends [2]string
	for i, at := range []*manifest.Path{path.Dir(), path} {
		root, names, err := r.resolve(at, true)
		if err == nil {
			root, err = filepath.Abs(root)
		}
		if err != nil {
			return 0, err
		}
		ends[i] = filepath.Join(root, filepath.Join(names...))
	}
	return scan.MountsBetween(ends[0], ends[1])
}

// folderAbove returns the entry at or above Path. One that can't be had has no mark, and is not empty.
func (r *restorer) folderAbove(ctx context.Context, at *manifest.Path) *manifest.Entry {
	if at == r.base {
		return r.Entry
	}
	if !r.Root.IsZero() {
		if e, err := manifest.Lookup(ctx, r.src, r.Root, at.String()); err == nil {
			return e
		}
	}
	return &manifest.Entry{Type: manifest.Dir}
}

func isMount(folder string) bool {
	info, err := scan.Top().Look(folder, true)
	return err == nil && scan.Top().IsMount(folder, &info)
}
