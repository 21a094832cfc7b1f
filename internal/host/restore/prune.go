package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// prunedFolder is an existing directory that the walk is in.
type prunedFolder struct {
	// dir is nil if the target has no such directory.
	dir    *dirfs.Dir
	relock func()
	lifted uint32
	// backedUp says that it lies at or below a source, with nothing mounted in between.
	backedUp bool
	disk     diskMatch
	// extraneous holds the names in it that the walk has not come to. It is nil where they are of no use.
	extraneous *extraneous
	// partial says that the snapshot may not list all that was in the folder, so those names stay.
	partial bool
}

var errPartialFolder = errors.New("--delete has left files that the snapshot lacks, here and perhaps elsewhere, since the backup may not have listed " +
	"all of this folder: something was excluded, the folder was changing, or it was on FUSE or an unknown file system")

var errBusySnapshot = errors.New("--delete has left this, since a restored snapshot is busy and may lack a file that was moving; remove it yourself if it is not needed")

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
		if e.Displaced && e != r.Entry {
			return manifest.Skip
		}
		if e.Type == manifest.Dir && e.Carried == nil && r.choose(path, e) == manifest.Open {
			return manifest.Open
		}
		return manifest.Show
	}
	return manifest.Walk(ctx, r.src, r.Path, r.Entry, choose, func(ev manifest.Event) error {
		last := len(stack) - 1
		switch {
		case ev.Kind == manifest.Enter && last < 0:
			dir, err := r.target.OpenDir(".")
			top := prunedFolder{dir: dir, backedUp: r.sources.covers(ev.Path), disk: r.disk}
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
			r.removeExtraneous(ctx, stack[last], ev.Path, names)
			if len(names) > 0 {
				r.syncPruned(stack[last].dir, ev.Path)
			}
			stack[last].close()
			stack = stack[:last]
		}
		return ctx.Err()
	})
}

// enterPruned opens the target's folder for a directory of the snapshot. The restore reports any failure.
func (r *restorer) enterPruned(ctx context.Context, parent prunedFolder, ev manifest.Event) (s prunedFolder) {
	if parent.dir == nil || ev.Entry.Carried != nil || r.choose(ev.Path, ev.Entry) != manifest.Open {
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
	if s.disk = parent.disk; err != nil || mounts > 0 {
		s.disk = otherDisk
	}
	if s.disk != savedDisk {
		s.disk = min(s.disk, r.matchMount(ev.Path, ev.Entry, r.local(ev.Path)))
	}
	r.stopOnOtherDisk(&s, ev.Path)
	if mounts > 0 && s.backedUp && !isSource {
		s.backedUp = false
		r.report(ev.Path, manifest.Dir, Noted, errors.New("a file system is mounted here, so --delete leaves it alone"))
	}
	return s
}

func (r *restorer) stopOnOtherDisk(s *prunedFolder, path *manifest.Path) {
	if s.dir != nil && s.backedUp && s.disk == otherDisk {
		s.backedUp = false
		r.report(path, manifest.Dir, Noted, errOtherDisk)
	}
}

func (r *restorer) findExtraneous(s prunedFolder, ev manifest.Event) prunedFolder {
	switch s.partial = ev.Entry.Partial; {
	case s.dir == nil || !s.backedUp || ev.Entry.Omitted != "":
	case s.partial && !r.warnedOfPartial:
		s.extraneous, _ = listExtraneous(s.dir) // Only a warning depends on it.
	case !s.partial && (s.disk == savedDisk || !r.withheld):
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

// account protects the names of an entry that is no folder, unless a folder is in its way.
func (r *restorer) account(s *prunedFolder, ev manifest.Event) {
	if s.extraneous.none() {
		return
	}
	e := ev.Entry
	s.extraneous.protect(tempName(e))
	if _, found := s.extraneous.find(e.Name); found {
		info, err := s.dir.Lstat(e.Name)
		if err != nil || info.Type != manifest.Dir || e.Omitted != "" || e.Carried != nil || r.keeps(e, info) {
			s.extraneous.protect(e.Name)
		}
	} else if r.Overwrite == Never || r.Overwrite == IfNewer || e.Omitted != "" || e.Carried != nil {
		r.keep(s, ev.Path) // Any other file may go under its old spelling, since it is restored afterwards.
	}
}

// keep protects a name. If the folder finds it and does not list it, as where case is
// ignored, any of the listed names may be that one, so all are protected.
func (r *restorer) keep(s *prunedFolder, path *manifest.Path) {
	if _, listed := s.extraneous.find(path.Name()); listed || s.extraneous.none() {
		s.extraneous.protect(path.Name())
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

// removeExtraneous deletes names in a folder. If that is not known to be safe, the first such folder is reported instead.
func (r *restorer) removeExtraneous(ctx context.Context, s prunedFolder, folder *manifest.Path, names []string) {
	reported, action, why := &r.withheld, Failed, errUnprovenDisk
	if s.partial {
		reported, action, why = &r.warnedOfPartial, Noted, errPartialFolder
	}
	for _, name := range names {
		path := folder.Child(name)
		if s.disk == savedDisk && !s.partial {
			if !r.Busy {
				r.remove(ctx, s.dir, path)
			} else if r.isUpForDeletion(s.dir, path) {
				r.report(path, manifest.Dir, Noted, errBusySnapshot)
			}
			continue
		}
		if *reported {
			return
		}
		if r.isUpForDeletion(s.dir, path) {
			r.report(folder, manifest.Dir, action, why)
			*reported = true
			return
		}
	}
}

// isUpForDeletion reports whether remove would act at or below a path, which lies in dir.
func (r *restorer) isUpForDeletion(dir *dirfs.Dir, path *manifest.Path) bool {
	info, _ := dir.Lstat(path.Name())
	isFolder := info.Type == manifest.Dir
	selected, below := r.selects(path, isFolder)
	return (selected || below && isFolder) && !r.isProtected(path)
}

// isProtected reports whether a path may belong to another layer, or holds displaced entries.
func (r *restorer) isProtected(path *manifest.Path) bool {
	return r.yields(path) || r.sparesDisplaced(path) || len(r.Unpruned) > 0 && r.unpruned.covers(path)
}

// remove deletes what the filter selects at and below a path, which lies in
// dir, and reports whether the name is gone. It enters nothing that is mounted.
func (r *restorer) remove(ctx context.Context, dir *dirfs.Dir, path *manifest.Path) (gone bool) {
	if r.isProtected(path) {
		return false
	}
	name := path.Name()
	info, err := dir.Lstat(name)
	selected, below := r.selects(path, info.Type == manifest.Dir)
	if err == nil && info.Type == manifest.Dir && (selected || below) {
		var emptied bool
		emptied, err = r.removeInside(ctx, dir, path, selected)
		selected = selected && emptied
	}
	switch {
	case err != nil:
	case !selected || ctx.Err() != nil:
		return false
	case r.DryRun:
		err = r.foretellDetach(dir, name, info)
	case info.Type == manifest.Dir:
		err = dir.RemoveDir(name)
	default:
		err = r.unlink(dir, name)
	}
	r.conclude(path, info.Type, Deleted, err)
	return err == nil
}

func (r *restorer) removeInside(ctx context.Context, parent *dirfs.Dir, path *manifest.Path, selected bool) (emptied bool, err error) {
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
	if !emptied || !selected {
		r.syncPruned(dir, path)
	}
	return emptied, err
}
