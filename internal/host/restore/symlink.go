package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// maxLinks bounds the symlinks on one path, as the kernel does.
const maxLinks = 40

var errOutside = errors.New("it leads out of the target")

// follow opens the folder behind a symlink that stands where the snapshot has the folder e, if the
// link is to stay. Otherwise it is replaced, like any other. In a dry run, dir is nil if the folder is missing.
//
// The link stays if the backup went through the same one. So does one that the snapshot doesn't know,
// above a source, if root or this user made it: all else that lies behind it is none of the restore's business.
// Only a link that the backup went through may lead out of the target, and only in a restore in place.
// There a link in place of a source stays as well: the first release did not record that it went through one.
func (r *restorer) follow(ctx context.Context, parent *dirfs.Dir, path *manifest.Path, e *manifest.Entry, link dirfs.Info) (dir *dirfs.Dir, stays bool, err error) {
	unknownAtSource := e.Via == "" && r.inPlace && r.sources.has(path) && !r.sources.covers(path.Dir())
	if e.Via == "" && !r.sources.leadsTo(path) && !unknownAtSource || !dirfs.HasOwners {
		return nil, false, nil
	}
	text, err := parent.Readlink(e.Name)
	if err != nil {
		return nil, false, err
	}
	recorded := text == e.Via
	root, names, err := r.resolve(path, recorded)
	if err == nil && !recorded && link.UID != 0 && link.UID != r.owners.self {
		err = errors.New("another user made it")
	}
	if err == nil && unknownAtSource {
		err = errors.New("the snapshot does not say that the backup went through it")
	}
	if err == nil {
		dir, err = openBelow(root, names, recorded && !r.DryRun)
	}
	if stays = err == nil || recorded && r.DryRun && errors.Is(err, fs.ErrNotExist); stays {
		if err = r.land(ctx, landing{path, e, names, recorded}); err != nil && dir != nil {
			dir.Close()
		}
	}
	switch {
	case err == nil:
		return dir, true, nil
	case r.inPlace || stays:
		return nil, false, fmt.Errorf("it is a symlink to %s, which is neither followed nor replaced, because %w; "+
			"remove it, or restore what lies below with SNAPSHOT:PATH and --target", text, err)
	}
	return nil, false, nil
}

// resolve returns where a snapshot path really lies, as names below a folder, none of them a symlink.
func (r *restorer) resolve(path *manifest.Path, mayLeave bool) (root string, names []string, err error) {
	if !r.inPlace {
		// A target that stands for "/" is the root of the absolute links in it, as it is once it has booted.
		names, err = resolveBelow(r.Target, path.Names(r.base.Depth()), r.base.Depth() == 0)
		return r.Target, names, err
	}
	if names, err = resolveBelow("/", path.Names(0), true); err != nil || mayLeave {
		return "/", names, err
	}
	target, err := filepath.EvalSymlinks(r.base.String())
	if err == nil && !isAtOrBelow("/"+strings.Join(names, "/"), target) {
		err = errOutside
	}
	return "/", names, err
}

// resolveBelow follows the symlinks among some names below root. It fails if they lead out of it.
func resolveBelow(root string, todo []string, isRoot bool) (names []string, err error) {
	for links := 0; len(todo) > 0; {
		name := todo[0]
		todo = todo[1:]
		switch {
		case name == "" || name == ".":
			continue
		case name == ".." && len(names) == 0 && root != "/":
			return nil, errOutside
		case name == "..":
			names = names[:max(0, len(names)-1)]
			continue
		}
		text, err := os.Readlink(root + "/" + filepath.Join(filepath.Join(names...), name))
		if err != nil { // It is no symlink. If it is no folder either, opening it fails.
			names = append(names, name)
			continue
		}
		links++
		switch {
		case links > maxLinks:
			return nil, errors.New("it leads in a circle")
		case filepath.IsAbs(text) && !isRoot:
			return nil, errOutside
		case filepath.IsAbs(text):
			names = nil
		}
		todo = append(strings.Split(text, "/"), todo...)
	}
	return names, nil
}

// openBelow opens a folder one name at a time, and follows no symlink.
func openBelow(root string, names []string, create bool) (*dirfs.Dir, error) {
	top, err := dirfs.Open(root)
	if err != nil {
		return nil, err
	}
	defer top.Close()
	return descend(top, names, create)
}

func descend(top *dirfs.Dir, names []string, create bool) (*dirfs.Dir, error) {
	dir, err := top.OpenDir(".")
	for i := 0; i < len(names) && err == nil; i++ {
		parent := dir
		dir, err = parent.OpenDir(names[i])
		if create && errors.Is(err, fs.ErrNotExist) && parent.Mkdir(names[i]) == nil {
			_ = parent.Named(names[i]).Chmod(0o755) // The last gets its own mode afterwards.
			dir, err = parent.OpenDir(names[i])
		}
		parent.Close()
	}
	return dir, err
}

func (r *restorer) enterBehindLink(f *folder) {
	f.action = Unchanged
	if f.dir == nil {
		f.action, f.fresh = Restored, true
		return
	}
	r.followed.Store(f.path.String(), f.dir)
	r.followedDepth.Store(max(r.followedDepth.Load(), int64(f.path.Depth())))
	if f.carried != nil {
		f.entry = nil
	}
	if !r.DryRun {
		r.liftLocks(f.dir.Self(), f.entry)
		f.relock = r.unlock(f.dir.Self())
	}
	if f.entry != nil && !isKnown(f.entry) {
		f.entry = nil
	}
}

// openParent opens the folder that holds a restored path.
func (r *restorer) openParent(path *manifest.Path) (*dirfs.Dir, error) {
	for at := path.Dir(); at.Depth() > r.base.Depth(); at = at.Dir() {
		if int64(at.Depth()) > r.followedDepth.Load() {
			continue
		}
		if dir, ok := r.followed.Load(at.String()); ok {
			return descend(dir.(*dirfs.Dir), path.Dir().Names(at.Depth()), false)
		}
	}
	return descend(r.target, path.Dir().Names(r.base.Depth()), false)
}

func (r *restorer) closeFollowed() {
	for _, dir := range r.followed.Range {
		dir.(*dirfs.Dir).Close()
	}
}

// isDevice reports whether replacing the item's old file would only take a device's name away.
// A symlink to one counts where the snapshot's file may be that device's bytes.
func (r *restorer) isDevice(it *item) bool {
	if it.old.Type == manifest.Symlink && r.sources.has(it.path) {
		behind, err := os.Stat(r.local(it.path))
		return err == nil && behind.Mode().Type() == fs.ModeDevice
	}
	return it.old.Type == manifest.BlockDevice || it.old.Type == manifest.CharDevice
}

// isImage reports whether the item may be the bytes of a device. Earlier releases gave
// those the time of the device's node, which writing to it does not move.
func (r *restorer) isImage(it *item) bool {
	return r.sources.has(it.path) && isAtOrBelow(it.path.String(), "/dev")
}
