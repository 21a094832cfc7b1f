package restore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// prunedFolder is an existing directory that the walk is in.
type prunedFolder struct {
	// dir is nil if the target has no such directory.
	dir    *dirfs.Dir
	relock func()
	lifted uint32
	// backedUp says that it lies at or below a source, with nothing mounted in between.
	backedUp bool
	// otherDisk is set if it is on a file system which the snapshot does not show there.
	otherDisk *missedDisk
	// extraneous holds the names in it that the walk has not come to. It is nil
	// where the snapshot doesn't say all that was in the folder.
	extraneous *extraneous
}

// prune deletes what the snapshot doesn't have. It is a pass of its own, before
// anything is written: that makes room first, and on a file system that
// ignores case it can't delete a restored file under its old spelling.
func (r *restorer) prune(ctx context.Context) error {
	var stack []prunedFolder
	defer func() {
		for _, s := range slices.Backward(stack) {
			s.close()
		}
	}()
	choose := func(path *manifest.Path, e *manifest.Entry) manifest.Choice {
		if e.Type == manifest.Dir && r.choose(path, e) == manifest.Open {
			return manifest.Open
		}
		return manifest.Show
	}
	return manifest.Walk(ctx, r.src, r.Path, r.Entry, choose, func(ev manifest.Event) error {
		last := len(stack) - 1
		switch {
		case ev.Kind == manifest.Enter && last < 0:
			dir, err := r.target.OpenDir(".")
			top := prunedFolder{dir: dir, backedUp: r.sources.covers(ev.Path), otherDisk: r.otherDisk}
			r.stopOnOtherDisk(&top, ev.Path)
			stack = append(stack, r.findExtraneous(top, ev))
			return err
		case ev.Kind == manifest.Enter && ev.Entry.Type == manifest.Dir:
			r.keep(&stack[last], ev.Path)
			stack = append(stack, r.findExtraneous(r.enterPruned(ctx, stack[last], ev), ev))
		case ev.Kind == manifest.Enter:
			r.account(&stack[last], ev)
		case ev.Kind == manifest.Fault:
			stack[last].extraneous = nil
		case ev.Kind == manifest.Leave && ev.Entry.Type == manifest.Dir:
			names, err := stack[last].extraneous.names(stack[last].dir)
			r.failedToLook(ev.Path, err)
			for _, name := range names {
				r.remove(ctx, stack[last].dir, ev.Path.Child(name))
			}
			stack[last].close()
			stack = stack[:last]
		}
		return ctx.Err()
	})
}

// enterPruned opens the target's folder for a directory of the snapshot. The restore reports any failure.
func (r *restorer) enterPruned(ctx context.Context, parent prunedFolder, ev manifest.Event) (s prunedFolder) {
	if parent.dir == nil || r.choose(ev.Path, ev.Entry) != manifest.Open {
		return s
	}
	isSource := r.sources.has(ev.Path)
	s.backedUp = parent.backedUp || isSource
	mounts := 0
	var err error
	switch info, _ := parent.dir.Lstat(ev.Entry.Name); info.Type {
	case manifest.Dir:
		s.lifted = r.liftLocks(parent.dir.Named(ev.Entry.Name), ev.Entry)
		s.dir, s.relock, _ = r.enterDir(parent.dir, ev.Entry.Name)
		if s.dir != nil && s.dir.IsMount(parent.dir) {
			mounts = 1
		}
	case manifest.Symlink:
		if s.dir, _, _ = r.follow(ctx, parent.dir, ev.Path, ev.Entry, info); s.dir != nil {
			mounts, err = r.mountsBehindLink(ev.Path)
		}
	default:
	}
	switch {
	case err != nil:
		s.otherDisk = &missedDisk{at: ev.Path}
	case mounts > 0:
		s.otherDisk = r.judgeMount(ev.Path, ev.Entry, mounts, r.Target+filepath.FromSlash(ev.Path.Below(r.base.Depth())))
	case parent.otherDisk != nil && !parent.otherDisk.hasVolume(ev.Path, ev.Entry):
		s.otherDisk = parent.otherDisk
	}
	r.stopOnOtherDisk(&s, ev.Path)
	if mounts > 0 && s.backedUp && !isSource {
		s.backedUp = false
		r.report(ev.Path, manifest.Dir, Noted, errors.New("a file system is mounted here, so --delete leaves it alone"))
	}
	return s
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

// judgeMount judges the step into a folder, which in the target passes some mount points and leads to local. It returns nil if the
// snapshot has that file system there too, and not what lay under a mount point. The last such step on a path decides for all below it.
// A mark does not say which of several disks was there. Where marks are not recorded, only a source counts as marked.
func (r *restorer) judgeMount(path *manifest.Path, e *manifest.Entry, mounts int, local string) *missedDisk {
	subtree := scan.Subtree(local)
	if mounts == 1 && !e.IsEmptyDir() && (e.Mount && vouchesFor(e.Subtree, subtree) || r.Root.IsZero() && r.sources.has(path)) {
		return nil
	}
	return &missedDisk{path, subtree}
}

// findOtherDisk returns what is mounted at the target or above it, unless the snapshot shows that file system.
// A disk that goes by another name than the folder was chosen to hold a copy of it.
func (r *restorer) findOtherDisk(ctx context.Context) *missedDisk {
	unknown := &missedDisk{at: r.base}
	local, err := filepath.Abs(r.Target)
	if err != nil {
		return unknown
	}
	if r.inPlace {
		local = filepath.FromSlash(r.base.String())
	}
	if r.Entry.IsEmptyDir() && isMount(local) {
		return unknown
	}
	for at := r.base; at.Depth() > 0 && strings.EqualFold(filepath.Base(local), at.Name()); at, local = at.Dir(), filepath.Dir(local) {
		switch mounts, err := scan.MountsAt(local); {
		case err != nil:
			return unknown
		case mounts > 0:
			disk := r.judgeMount(at, r.folderAbove(ctx, at), mounts, local)
			for below := r.base; disk != nil && below.Depth() > at.Depth(); below = below.Dir() {
				if disk.hasVolume(below, r.folderAbove(ctx, below)) {
					return nil
				}
			}
			return disk
		}
	}
	return nil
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

func (r *restorer) stopOnOtherDisk(s *prunedFolder, path *manifest.Path) {
	if s.dir != nil && s.backedUp && s.otherDisk != nil {
		s.backedUp = false
		r.report(path, manifest.Dir, Noted, errors.New("the snapshot does not show that its backup saw the file system that is mounted here or above, so --delete leaves this folder alone"))
	}
}

func (r *restorer) findExtraneous(s prunedFolder, ev manifest.Event) prunedFolder {
	if s.dir != nil && s.backedUp && !ev.Entry.Partial && ev.Entry.Omitted == "" {
		var err error
		s.extraneous, err = listExtraneous(s.dir)
		r.failedToLook(ev.Path, err)
	}
	return s
}

func (r *restorer) failedToLook(path *manifest.Path, err error) {
	if err != nil {
		r.report(path, manifest.Dir, Failed, fmt.Errorf("look for files to delete: %w", err))
	}
}

// account spares the names of an entry that is no folder, unless a folder is in its way.
func (r *restorer) account(s *prunedFolder, ev manifest.Event) {
	if s.extraneous.none() {
		return
	}
	e := ev.Entry
	s.extraneous.spare(tempName(e))
	if _, found := s.extraneous.find(e.Name); found {
		info, err := s.dir.Lstat(e.Name)
		if err != nil || info.Type != manifest.Dir || e.Omitted != "" || r.keeps(e, info) {
			s.extraneous.spare(e.Name)
		}
	} else if r.Overwrite == Never || r.Overwrite == IfNewer || e.Omitted != "" {
		r.keep(s, ev.Path) // Any other file may go under its old spelling, since it is restored afterwards.
	}
}

// keep spares a name. If the folder finds it and does not list it, as where case is
// ignored, any of the listed names may be that one, so all are spared.
func (r *restorer) keep(s *prunedFolder, path *manifest.Path) {
	if _, listed := s.extraneous.find(path.Name()); listed || s.extraneous.none() {
		s.extraneous.spare(path.Name())
	} else if info, err := s.dir.Lstat(path.Name()); err == nil {
		s.extraneous = nil
		r.report(path, info.Type, Noted, errors.New("the target spells this name differently, so --delete leaves the folder around it alone"))
	}
}

func (s prunedFolder) close() {
	if s.relock != nil {
		s.relock()
	}
	if s.dir != nil {
		_ = setFlags(s.dir.Self(), s.lifted) // The restore proper reports a failure.
		s.dir.Close()
	}
}

// remove deletes what the filter selects at and below a path, which lies in
// dir, and reports whether the name is gone. It enters nothing that is mounted.
func (r *restorer) remove(ctx context.Context, dir *dirfs.Dir, path *manifest.Path) (gone bool) {
	if r.yields(path) || len(r.Unpruned) > 0 && r.unpruned.covers(path) {
		return false
	}
	name := path.Name()
	info, err := dir.Lstat(name)
	selected, below := r.selects(path, info.Type == manifest.Dir)
	if err == nil && info.Type == manifest.Dir && (selected || below) {
		var emptied bool
		emptied, err = r.removeInside(ctx, dir, path)
		selected = selected && emptied
	}
	switch {
	case err != nil:
	case !selected || ctx.Err() != nil:
		return false
	case r.DryRun:
	case info.Type == manifest.Dir:
		err = dir.RemoveDir(name)
	default:
		err = dir.Remove(name)
	}
	r.conclude(path, info.Type, Deleted, err)
	return err == nil
}

func (r *restorer) removeInside(ctx context.Context, parent *dirfs.Dir, path *manifest.Path) (emptied bool, err error) {
	dir, relock, err := r.enterDir(parent, path.Name())
	if err != nil {
		return false, err
	}
	defer prunedFolder{dir: dir, relock: relock}.close()
	if dir.IsMount(parent) {
		return false, errors.New("not deleted: a file system is mounted here")
	}
	var names []string
	err = dir.EachName(func(name string) { names = append(names, name) })
	emptied = true
	for _, name := range names {
		emptied = r.remove(ctx, dir, path.Child(name)) && emptied
	}
	return emptied, err
}
