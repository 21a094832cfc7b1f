package restore

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/chattr"
)

// unfinishedName is that of an empty folder in the target. It tells the next restore of the same
// folder, from any snapshot, that the target is to take its metadata, although it is no longer empty.
func unfinishedName(folder *manifest.Path) string {
	return tempName(&manifest.Entry{Name: "/" + folder.String()})
}

// isUnfinished trusts only the user's own mark, since others may be able to write in the target.
func (r *restorer) isUnfinished() bool {
	mark, err := r.target.Lstat(unfinishedName(r.base))
	return err == nil && mark.Type == manifest.Dir && mark.UID == r.owners.self
}

// markUnfinished returns a function that takes the mark away, unless the restore has stopped early.
func (r *restorer) markUnfinished(ctx context.Context) (unmark func()) {
	name := unfinishedName(r.base)
	// A backup may have saved the mark, which is then an entry like any other. And a locked folder would keep it.
	if _, err := manifest.Find(ctx, r.src, r.Entry, name); err == nil || r.target.Self().Flags()&chattr.Locks != 0 {
		return func() {}
	}
	_ = r.target.Mkdir(name) // It may be there. If nothing can be written, the files say so.
	return func() {
		if ctx.Err() == nil {
			_ = r.target.RemoveDir(name)
		}
	}
}

// takeOver removes the mark from a folder that was an earlier restore's target, and that this one will finish.
func (r *restorer) takeOver(ctx context.Context, f *folder) {
	if r.DryRun || f.entry == nil {
		return
	}
	name := unfinishedName(f.path)
	if _, err := f.dir.Lstat(name); err != nil {
		return
	}
	if _, err := manifest.Find(ctx, r.src, f.entry, name); errors.Is(err, manifest.ErrNotFound) {
		_ = f.dir.RemoveDir(name)
	}
}
