package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// folder is a directory of the target that is being filled. It gets its
// metadata last, since filling it moves its time and its mode may forbid that.
type folder struct {
	path *manifest.Path
	// entry is nil if the folder is to keep the metadata that it has.
	entry *manifest.Entry
	// dir is nil if it is broken or not opened, and in a dry run if it is missing.
	dir            *dirfs.Dir
	opened, broken bool
	// id and on, its file system, are set if it is open for writing.
	id dirfs.FileID
	on *fileSystem
	// behindLink means that its name is a symlink, which stays. The restorer then closes dir.
	behindLink bool
	// carried is its own mark, or that of a folder above. named means that the user was told of it.
	carried *manifest.Carry
	named   bool
	// fresh means that it was empty, so that nothing in it need be looked for.
	fresh bool
	// guarded means that it shuts somebody out from files that the policy keeps.
	guarded bool
	action  Action
	relock  func()
	// items counts those that the planner has put directly inside.
	items int
	// turns has an element for each worker that is filling it, once it is crowded.
	turns semaphore
	// refs counts the walk and the unfinished items directly inside.
	refs atomic.Int64
	// unfinished counts only those items.
	unfinished sync.WaitGroup
	names      nameSet
	// heritage are the flags that it passes on, and that a restore takes off. They are read once.
	heritage     uint32
	readHeritage sync.Once
}

var errYields = errors.New("something else is kept in its place")

// openFolder makes or opens f, replacing whatever else has its name.
func (r *restorer) openFolder(ctx context.Context, parent, f *folder) error {
	name := f.entry.Name
	old, exists, err := parent.lookup(name)
	if exists && old.Type == manifest.Symlink {
		f.dir, f.behindLink, err = r.follow(ctx, parent.dir, f.path, f.entry, old)
	}
	switch {
	case err != nil:
	case f.behindLink:
		r.enterBehindLink(f)
	case exists && old.Type == manifest.Dir:
		if err := r.mayMerge(parent.dir, f.entry, old); err != nil {
			return err
		}
		f.action = Unchanged
		if f.carried != nil && !r.isUnfinishedDir(old) {
			f.entry = nil
		}
		r.liftLocks(parent.dir.Named(name), f.entry)
		f.dir, f.relock, err = r.enterDir(parent.dir, name)
		// The snapshot may describe no real folder, or the bare mount point and not what now covers it.
		if err == nil && f.entry != nil && (!isKnown(f.entry) || f.entry.IsEmptyDir() && f.dir.IsMount(parent.dir)) {
			f.entry = nil
		}
		if err == nil {
			r.takeOver(ctx, f)
			f.guarded = f.entry != nil && r.guards(old) && !f.dir.Empty()
		}
	case exists && (f.carried != nil || r.yields(f.path)):
		err = errYields
	case exists && r.keeps(f.entry, old):
		err = fmt.Errorf("a %s is in the way, and --overwrite %s keeps it", old.Type, r.Overwrite)
	default:
		f.action, f.fresh = created(exists), true
		if !r.DryRun {
			f.dir, err = r.makeDir(parent.dir, f.entry, exists)
			parent.disinherit(f.entry)
		}
	}
	if err == nil {
		if err = r.beginWriting(f); err != nil && !f.behindLink {
			f.dir.Close()
		}
	}
	return err
}

func created(existed bool) Action {
	if existed {
		return Updated
	}
	return Restored
}

func (r *restorer) makeDir(parent *dirfs.Dir, e *manifest.Entry, replace bool) (dir *dirfs.Dir, err error) {
	if replace {
		if err := r.unlink(parent, e.Name); err != nil {
			return nil, err
		}
	}
	if isKnown(e) {
		err = parent.Mkdir(e.Name)
	} else {
		err = r.makeWithMetadata(parent, e)
	}
	if err == nil {
		dir, _, err = r.enterDir(parent, e.Name) // A default ACL may lock a new folder.
	}
	return dir, err
}

// makeWithMetadata is for a folder that a resumed restore would leave as it finds it.
func (r *restorer) makeWithMetadata(parent *dirfs.Dir, e *manifest.Entry) error {
	temp := tempName(e)
	_ = parent.RemoveDir(temp) // It is rarely there.
	if err := parent.Mkdir(temp); err != nil {
		return err
	}
	_ = r.setMetadata(parent.Named(temp), e) // A failure is reported when the folder is finished.
	err := parent.Rename(temp, e.Name)
	if err != nil {
		_ = parent.RemoveDir(temp)
	}
	return err
}

// lookup describes what has the name, if anything does.
func (f *folder) lookup(name string) (info dirfs.Info, exists bool, err error) {
	if f.fresh {
		return info, false, nil
	}
	if info, err = f.dir.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return info, false, nil
	}
	return info, err == nil, err
}

// enterDir opens an existing directory, unlocked unless this is a dry run.
func (r *restorer) enterDir(parent *dirfs.Dir, name string) (dir *dirfs.Dir, relock func(), err error) {
	var mode uint32
	locked := false
	if r.mayUnlock() {
		mode, locked = r.unlockNode(parent.Named(name))
	}
	if dir, err = parent.OpenDir(name); err != nil || !locked {
		return dir, nil, err
	}
	return dir, func() { _ = dir.Self().Chmod(mode) }, nil
}

// unlock is unlockNode for an open directory. relock is nil if it did nothing.
func (r *restorer) unlock(n dirfs.Node) (relock func()) {
	if mode, locked := r.unlockNode(n); locked {
		return func() { _ = n.Chmod(mode) }
	}
	return nil
}

// unlockNode gives the user full access to a directory of their own that denies it.
func (r *restorer) unlockNode(n dirfs.Node) (mode uint32, locked bool) {
	if r.owners.root {
		return 0, false
	}
	info, err := n.Stat()
	return info.Mode, err == nil && info.Mode&0o700 != 0o700 && n.Chmod(info.Mode|0o700) == nil
}

// release drops a reference to f. The last one finishes it.
func (r *restorer) release(f *folder) {
	if f.refs.Add(-1) > 0 || !f.opened || f.broken {
		return
	}
	var err error
	r.modes.RLock()
	if f.relock != nil {
		f.relock()
	}
	if f.entry != nil && f.dir != nil {
		err = r.dress(f)
		if !r.DryRun {
			err = firstFailure(err, setFlags(f.dir.Self(), r.flagsOf(f.path, f.entry)))
		}
	}
	r.modes.RUnlock()
	if f.on != nil {
		err = firstFailure(err, f.on.syncFolder(f.dir))
	}
	r.filling.CompareAndDelete(f.id, f)
	if f.dir != nil && !f.behindLink {
		f.dir.Close()
	}
	r.conclude(f.path, manifest.Dir, f.action, err)
}

// dress gives a folder its metadata, or in a dry run says what that would change.
func (r *restorer) dress(f *folder) error {
	if mode, closed := r.staysClosed(f); closed {
		return r.finishClosed(f, mode)
	}
	if r.DryRun {
		r.foretellMetadata(f.path, f.dir.Self(), f.entry)
		return nil
	}
	return r.setMetadata(f.dir.Self(), f.entry)
}
