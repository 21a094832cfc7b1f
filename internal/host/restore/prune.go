package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshvault/internal/format/manifest"
	"meshvault/internal/host/restore/dirfs"
)

// survey is an existing directory that the walk is in.
type survey struct {
	// dir is nil if the target has no such directory.
	dir    *dirfs.Dir
	relock func()
	// strays are the names in it that the walk has not come to. It is nil
	// where the snapshot doesn't say all that was in the folder.
	strays *strays
}

// prune deletes what the snapshot doesn't have. It is a pass of its own, before
// anything is written: that makes room first, and on a file system that
// ignores case it can't delete a restored file under its old spelling.
func (j *job) prune(ctx context.Context) error {
	var stack []survey
	defer func() {
		for _, s := range slices.Backward(stack) {
			s.close()
		}
	}()
	choose := func(path string, e *manifest.Entry) manifest.Choice {
		if e.Type == manifest.Dir && j.choose(path, e) == manifest.Open {
			return manifest.Open
		}
		return manifest.Show
	}
	return manifest.Walk(ctx, j.src, j.Path, j.Entry, choose, func(ev manifest.Event) error {
		last := len(stack) - 1
		switch {
		case ev.Kind == manifest.Enter && last < 0:
			dir, err := j.target.OpenDir(".")
			stack = append(stack, j.survey(dir, nil, ev))
			return err
		case ev.Kind == manifest.Enter && ev.Entry.Type == manifest.Dir:
			stack[last].strays.spare(ev.Entry.Name)
			var s survey
			if parent := stack[last].dir; parent != nil && j.choose(ev.Path, ev.Entry) == manifest.Open {
				if info, err := parent.Lstat(ev.Entry.Name); err == nil && info.Type == manifest.Dir {
					dir, relock, _ := j.enterDir(parent, ev.Entry.Name) // the restore reports a failure
					s = j.survey(dir, relock, ev)
				}
			}
			stack = append(stack, s)
		case ev.Kind == manifest.Enter:
			j.account(stack[last], ev)
		case ev.Kind == manifest.Fault:
			stack[last].strays = nil
		case ev.Kind == manifest.Leave && ev.Entry.Type == manifest.Dir:
			names, err := stack[last].strays.names(stack[last].dir)
			j.failedToLook(ev.Path, err)
			for _, name := range names {
				j.remove(ctx, stack[last].dir, ev.Path, name)
			}
			stack[last].close()
			stack = stack[:last]
		}
		return ctx.Err()
	})
}

func (j *job) survey(dir *dirfs.Dir, relock func(), ev manifest.Event) survey {
	s := survey{dir: dir, relock: relock}
	backedUp := slices.ContainsFunc(j.Sources, func(source string) bool {
		return strings.HasPrefix(ev.Path+"/", strings.TrimSuffix(source, "/")+"/")
	})
	if dir == nil || !backedUp || ev.Entry.Partial || ev.Entry.Omitted != "" {
		return s
	}
	var err error
	s.strays, err = listStrays(dir)
	j.failedToLook(ev.Path, err)
	return s
}

func (j *job) failedToLook(path string, err error) {
	if err != nil {
		j.report(path, manifest.Dir, Failed, fmt.Errorf("look for files to delete: %w", err))
	}
}

// account spares the names of an entry that is no folder, unless a folder is in its way.
func (j *job) account(s survey, ev manifest.Event) {
	if s.strays.none() {
		return
	}
	e := ev.Entry
	s.strays.spare(tempName(e))
	if _, stray := s.strays.find(e.Name); stray {
		info, err := s.dir.Lstat(e.Name)
		if err != nil || info.Type != manifest.Dir || e.Omitted != "" || j.keeps(e, info) {
			s.strays.spare(e.Name)
		}
	}
}

func (s survey) close() {
	if s.relock != nil {
		s.relock()
	}
	if s.dir != nil {
		s.dir.Close()
	}
}

// remove deletes what the filter selects at and below a name in the folder at
// path, and reports whether the name is gone. It enters no other file system.
func (j *job) remove(ctx context.Context, dir *dirfs.Dir, path, name string) (gone bool) {
	path = manifest.Join(path, name)
	selected, below := j.Filter.Select(j.relative(path))
	info, err := dir.Lstat(name)
	if err == nil && info.Type == manifest.Dir && (selected || below) {
		var emptied bool
		emptied, err = j.removeInside(ctx, dir, path, name, info)
		selected = selected && emptied
	}
	switch {
	case err != nil:
	case !selected || ctx.Err() != nil:
		return false
	case j.DryRun:
	case info.Type == manifest.Dir:
		err = dir.RemoveDir(name)
	default:
		err = dir.Remove(name)
	}
	j.conclude(path, info.Type, Deleted, err)
	return err == nil
}

func (j *job) removeInside(ctx context.Context, parent *dirfs.Dir, path, name string, info dirfs.Info) (emptied bool, err error) {
	if above, err := parent.Self().Stat(); err != nil || above.ID.Device != info.ID.Device {
		return false, errors.New("not deleted: another file system is mounted here")
	}
	dir, relock, err := j.enterDir(parent, name)
	if err != nil {
		return false, err
	}
	defer survey{dir: dir, relock: relock}.close()
	var names []string
	err = dir.EachName(func(name string) { names = append(names, name) })
	emptied = true
	for _, name := range names {
		emptied = j.remove(ctx, dir, path, name) && emptied
	}
	return emptied, err
}
