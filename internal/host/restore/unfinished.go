package restore

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// unfinishedName is that of an empty folder in the target. It tells the next restore of
// the same folder that the target is to take its metadata, although it is no longer empty.
func (r *restorer) unfinishedName() string {
	folder := *r.Entry
	folder.Name = "/" + r.Path
	return tempName(&folder)
}

// isUnfinished trusts only the user's own mark, since others may be able to write in the target.
func (r *restorer) isUnfinished() bool {
	mark, err := r.target.Lstat(r.unfinishedName())
	return err == nil && mark.Type == manifest.Dir && mark.UID == r.owners.self
}

// markUnfinished returns a function that takes the mark away, unless the restore has stopped early.
func (r *restorer) markUnfinished(ctx context.Context) (unmark func()) {
	_ = r.target.Mkdir(r.unfinishedName()) // It may be there. If nothing can be written, the files say so.
	return func() {
		if ctx.Err() == nil {
			_ = r.target.RemoveDir(r.unfinishedName())
		}
	}
}
