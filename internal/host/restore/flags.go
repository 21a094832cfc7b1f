package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/chattr"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// setFlags adds chattr's flags to n. It must come last, since a locked file takes no other change.
func setFlags(n dirfs.Node, flags uint32) error {
	if flags == 0 {
		return nil
	}
	// One at a time, as a file system refuses all if it lacks one, and the locks last.
	var failure error
	missing := flags &^ n.Flags()
	for _, group := range []uint32{missing &^ chattr.Locks, missing & chattr.AppendOnly, missing & chattr.Immutable} {
		for ; group != 0; group &= group - 1 {
			failure = cmp.Or(failure, n.ChangeFlags(group&-group, 0))
		}
	}
	if missing = flags &^ n.Flags(); missing != 0 {
		return inexactError{fmt.Errorf("chattr +%s: %w", chattr.Letters(missing), cmp.Or(failure, errors.ErrUnsupported))}
	}
	return nil
}

// disinherit takes off a new entry what its folder passed on, except for flags that say how to store it.
func (f *folder) disinherit(e *manifest.Entry) {
	f.readHeritage.Do(func() { f.heritage = f.dir.Self().Flags() & (chattr.NoDump | chattr.NoAtime) })
	if unwanted := f.heritage &^ e.Flags; unwanted != 0 {
		_ = f.dir.Named(e.Name).ChangeFlags(0, unwanted) // Any owner may, who can open it.
	}
}

// withLocks returns a folder's entry with what Locked adds. A made-up one gets no metadata, so its locks are respected.
func (r *restorer) withLocks(path *manifest.Path, e *manifest.Entry) *manifest.Entry {
	if len(r.Locked) == 0 || !isKnown(e) {
		return e
	}
	locked := *e
	locked.Flags |= r.Locked[path.String()]
	return &locked
}

func (r *restorer) flagsOf(path *manifest.Path, e *manifest.Entry) uint32 {
	if e.Flags&chattr.Locks != 0 && (r.unlocked.has(path) || slices.Contains(r.UnlockedLinks, e.Link)) {
		return e.Flags &^ chattr.Locks
	}
	return e.Flags
}

// liftLocks unlocks what the restore will lock again, because its entry e is locked,
// and returns the locks that it had. Any other lock is respected.
func (r *restorer) liftLocks(n dirfs.Node, e *manifest.Entry) (lifted uint32) {
	if e == nil || e.Flags&chattr.Locks == 0 || r.DryRun {
		return 0
	}
	lifted = n.Flags() & e.Flags & chattr.Locks
	_ = n.ChangeFlags(0, lifted) // If it stays locked, what has to change it fails.
	return lifted
}

// lockQueue holds the files that are locked at the end, because a locked file takes no further name.
type lockQueue struct {
	mu    sync.Mutex
	files []lockedFile
}

type lockedFile struct {
	path  *manifest.Path
	flags uint32
}

// flagFile sets the flags of a file that has taken its place.
func (r *restorer) flagFile(it *item) error {
	if flags := r.flagsOf(it.path, it.Entry); flags&chattr.Locks == 0 || it.Link == 0 {
		return setFlags(it.in.dir.Named(it.Name), flags)
	}
	r.locks.mu.Lock()
	defer r.locks.mu.Unlock()
	r.locks.files = append(r.locks.files, lockedFile{it.path, it.Flags})
	return nil
}

func (r *restorer) lockLinkedFiles() {
	for _, file := range r.locks.files {
		dir, err := r.openParent(file.path)
		if err == nil {
			err = setFlags(dir.Named(file.path.Name()), file.flags)
			dir.Close()
		}
		if err != nil {
			r.report(file.path, manifest.File, Inexact, err)
		}
	}
}
