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

var (
	errOtherDisk = errors.New("the snapshot does not show that its backup read the file system that is mounted here or above, " +
		"so --delete leaves this folder alone; if that has replaced the one which was saved, add --trust-mounts")
	errUnprovenDisk = errors.New("--delete has left files that the snapshot lacks, here and perhaps elsewhere, since the file system that is mounted " +
		"here or above may not be the saved one; if it is, or has replaced that, add --trust-mounts")
)

// diskMatch says whether a folder of the target is on the file system that the backup read. A lower value is a better match.
type diskMatch int

const (
	savedDisk diskMatch = iota
	// unprovenDisk is mounted just as the backup found one mounted, and may or may not stand for that.
	unprovenDisk
	otherDisk
)

// matchMount compares the folder local with what the backup found mounted at a path.
func (r *restorer) matchMount(path *manifest.Path, e *manifest.Entry, local string) diskMatch {
	// Where mount points are not recorded, only a source may be one.
	wasMount := e.Mount || r.Root.IsZero() && r.sources.has(path) && isMount(local)
	switch {
	case !wasMount || e.IsEmptyDir():
		return otherDisk
	case r.TrustMounts || e.MountID != "" && e.MountID == scan.FolderID(local):
		return savedDisk
	case e.Mount && e.Subtree != r.mounts.Subtree(local):
		return otherDisk
	}
	return unprovenDisk
}

// matchTarget judges the nearest mount point at the target or above it.
// A disk that goes by another name than the folder was chosen to hold a copy of it.
func (r *restorer) matchTarget(ctx context.Context) diskMatch {
	local, err := filepath.Abs(r.Target)
	if r.inPlace {
		local = filepath.FromSlash(r.base.String())
	}
	if err != nil || r.Entry.IsEmptyDir() && isMount(local) {
		return otherDisk
	}
	best := otherDisk
	for at := r.base; at.Depth() > 0 && strings.EqualFold(filepath.Base(local), at.Name()); at, local = at.Dir(), filepath.Dir(local) {
		best = min(best, r.matchMount(at, r.folderAbove(ctx, at), local))
		if mounts, err := scan.MountsAt(local); err != nil || mounts > 0 {
			return best
		}
	}
	return savedDisk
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
