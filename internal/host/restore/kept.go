package restore

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"os"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// A file that the policy keeps also bears on its folder, and on the other names that it has in the snapshot.

// guards reports whether the folder old shuts anybody out from what the policy keeps in it.
func (r *restorer) guards(old dirfs.Info) bool {
	return dirfs.HasOwners && (r.Overwrite == Never || r.Overwrite == IfNewer) && old.Mode&0o005 != 0o005 && !r.isUnfinishedDir(old)
}

// isUnfinishedDir reports whether a restore has made the folder, and was stopped before it gave it its metadata.
func (r *restorer) isUnfinishedDir(old dirfs.Info) bool {
	return old.Mode&0o1077 == dirfs.NewDirMode&0o1077 && old.UID == r.owners.self
}

// mayMerge refuses to put one user's private files among those that are kept for another.
func (r *restorer) mayMerge(parent *dirfs.Dir, e *manifest.Entry, old dirfs.Info) error {
	if !r.owners.root || !r.guards(old) || !isKnown(e) || old.UID == 0 || e.Mode&0o001 != 0 {
		return nil
	}
	uid, _ := r.owners.of(e)
	if uid == old.UID {
		return nil
	}
	dir, err := parent.OpenDir(e.Name)
	if err != nil {
		return err
	}
	defer dir.Close()
	if dir.Empty() {
		return nil
	}
	return fmt.Errorf("it is private to user %d here and to user %d in the snapshot, so --overwrite %s would show one the other's files", old.UID, uid, r.Overwrite)
}

// staysClosed reports whether the snapshot's metadata could let somebody into a guarded folder.
// If so, it returns a mode that gives no more than either does.
func (r *restorer) staysClosed(f *folder) (mode uint32, closed bool) {
	if !f.guarded {
		return 0, false
	}
	old, err := f.dir.Self().Stat()
	if err != nil {
		return 0, false // Setting metadata fails in the same way.
	}
	had, _ := f.dir.Self().Xattrs()
	e, _ := r.wanted(f.entry, old.Mode, had)
	uid, gid := r.owners.of(e)
	allowed := e.Mode
	closed = uid != old.UID && r.owners.root || e.Mode&^old.Mode&0o077 != 0
	if gid != old.GID || acl.Rules(had) != acl.Rules(e.Xattrs) {
		allowed, closed = forAnyGroup(acl.ModeWithout(e), manifest.Dir), closed || e.Mode&0o077 != 0
	}
	return old.Mode &^ (0o077 &^ allowed), closed
}

// finishClosed stands in for setMetadata.
func (r *restorer) finishClosed(f *folder, mode uint32) error {
	warning := inexactError{fmt.Errorf("it keeps its owner and has mode %04o, since --overwrite %s lets nobody new into a folder that has files", mode, r.Overwrite)}
	if r.verifying {
		return nil
	} else if r.DryRun {
		return warning
	}
	return r.verdict(warning, f.dir.Self().Chmod(mode), setTime(f.dir.Self(), f.entry.ModTime))
}

// isKeptApart reports whether the target keeps another file under the item's name. The next name then stands for the snapshot's file.
func (r *restorer) isKeptApart(it *item) bool {
	if it.Link == 0 {
		return false
	}
	old, exists, _ := it.in.lookup(it.Name) // examine reports a failure.
	alike := old.Type == it.Type && old.ModTime == it.ModTime && (it.Type != manifest.File || old.Size == it.Size)
	return exists && (it.Carried != nil || r.yields(it.path) || r.keeps(it.Entry, old) && !alike)
}

var errKeptDiffers = errors.New("the file that is kept there differs")

// checkKept makes sure that the file which was kept under the item's first name is the snapshot's.
func (w *worker) checkKept(ctx context.Context, it *item) error {
	dir, err := w.openParent(it.link.Path)
	if err != nil {
		return err
	}
	defer dir.Close()
	uid, gid := w.owners.of(it.Entry)
	kept, err := reopen(dir, it.link.Path.Name(), os.O_RDONLY, func(now dirfs.Info) bool {
		owned := now.UID == uid && now.GID == gid || !w.owners.root && now.UID == w.owners.self
		return now.Size == it.Size && (!dirfs.HasOwners || owned && now.Mode == it.Mode)
	})
	if errors.Is(err, errMeddled) {
		return errKeptDiffers
	} else if err != nil {
		return err
	}
	defer kept.Close()
	for span, err := range manifest.Extents(ctx, w.src, it.Entry, 0, it.Size) {
		if err != nil {
			return err
		}
		if span.Hole() && !w.zeros(kept, span) || !span.Hole() && !w.holds(kept, span) {
			return errKeptDiffers
		}
	}
	return nil
}

// Spared has the paths at which a restore has kept a file with the time of the snapshot's.
// Nothing in the target tells such a file from one that the restore wrote. The zero value is ready.
type Spared struct{ paths claims }

func (s *Spared) add(path *manifest.Path) {
	if s != nil {
		_, _ = s.paths.takeKey(maphash.String(claimSeed, path.String())) // The file then counts as written.
	}
}

// has may be asked once about each path.
func (s *Spared) has(path *manifest.Path) bool {
	if s == nil {
		return false
	}
	free, err := s.paths.takeKey(maphash.String(claimSeed, path.String()))
	return !free && err == nil
}

// Close removes its temporary file.
func (s *Spared) Close() { s.paths.table.Close() }
