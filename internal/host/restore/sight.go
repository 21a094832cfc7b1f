package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Sight says whether a newer snapshot has seen the folder that an older one has at the same path.
// Only then was what it lacks there deleted.
type Sight int

// What holds for a folder holds for all below it, except in a volume: see Sees.
const (
	Seen Sight = iota
	// Unsure is for a folder that is, or may be, a mount point, and has no file to show that it is the same in both.
	Unsure
	// Unseen says that the older has a file system, and the newer what lies under its mount point.
	Unseen
)

// HasAllOf reports whether one of l's folders lists all that was in it. An import does not record what its backup left out.
func (l *Layer) HasAllOf(dir *manifest.Entry) bool {
	return !dir.Partial && dir.Omitted == "" && !l.snapshot.Imported
}

// View is the Sight at a path, with what the folders down to it have shown. The zero value is that of "/".
type View struct {
	Sight Sight
	// missed is the older snapshot's disk, if the Sight is Unseen.
	missed *missedDisk
	// bound says that the path leads to sources, through a mount point whose marks don't show what was there.
	bound bool
	// gained says that the last mount point was marked by the newer alone. The older may have had volumes of that disk.
	gained bool
}

// OnlyLeads reports whether both have a folder at a path, and l's is only on the way to its sources.
func (l *Layer) OnlyLeads(c manifest.Change) bool { return areFolders(c) && !l.set.covers(c.Path) }

func areFolders(c manifest.Change) bool {
	return c.Old != nil && c.New != nil && c.Old.Type == manifest.Dir && c.New.Type == manifest.Dir
}

// Sees judges two entries at one path, given the View of the folder around them. l has the New one.
// Below a disk that l has missed, a folder is judged afresh if it was mounted from that disk.
func (l *Layer) Sees(ctx context.Context, older *Layer, c manifest.Change, above View) View {
	switch disk := above.missed; {
	case !areFolders(c) || above.Sight == Unsure:
		return above
	case disk == nil:
	case disk.hasVolume(c.Path, c.New) && !c.Old.Mount:
		return View{}
	case !c.New.Mount || disk.mayHide(c.Path, c.New) && !disk.matches(c.Path, c.New) || !l.sharesFile(ctx, older, c.Old, c.New):
		if c.Old.Mount {
			above.missed = &missedDisk{c.Path, c.Old.Subtree}
		}
		return above
	default:
		return View{}
	}
	marked := l.snapshot.KnowsMounts() && older.snapshot.KnowsMounts()
	view := View{gained: !c.Old.Mount && (c.New.Mount || above.gained)}
	switch {
	case c.Old.IsEmptyDir():
	case l.snapshot.KnowsMounts() && c.Old.Mount && !c.New.Mount && !c.New.IsMadeUp():
		if !above.gained || c.Old.Subtree == "" || !l.sharesFile(ctx, older, c.Old, c.New) {
			view.Sight, view.missed = Unseen, &missedDisk{c.Path, c.Old.Subtree}
		}
	case l.OnlyLeads(c): // The sources are judged in its place.
		view.bound = above.bound || c.Old.Mount && c.Old.Subtree+c.New.Subtree != ""
	case marked && (c.New.IsMadeUp() || !c.Old.Mount && !c.New.Mount && !above.bound):
	case l.sharesFile(ctx, older, c.Old, c.New): // A mark does not say which disk was mounted.
	case !marked && !c.New.Mount && older.set.has(c.Path) != l.set.has(c.Path), l.lacksAny(ctx, older, c):
		view.Sight = Unsure
	}
	return view
}

// lacksAny reports whether the older of two folders has a name that the newer lacks, at any depth, or whether that can't be told.
func (l *Layer) lacksAny(ctx context.Context, older *Layer, folder manifest.Change) bool {
	return manifest.Compare(ctx, older.src, l.src, folder, nil, func(c manifest.Change) error {
		if c.New == nil {
			return manifest.ErrNotFound
		}
		return nil
	}) != nil
}

// sharesFile reports whether two folders have a file of the same name and time, at any depth.
func (l *Layer) sharesFile(ctx context.Context, older *Layer, was, now *manifest.Entry) bool {
	var finger manifest.Finger
	for e, err := range manifest.Entries(ctx, l.src, now.Tree) {
		if err != nil {
			break
		}
		switch old, err := finger.Find(ctx, older.src, was, e.Name); {
		case err != nil || old.Type != e.Type:
		case e.Type == manifest.File && e.ModTime == old.ModTime, e.Type == manifest.Dir && l.sharesFile(ctx, older, old, e):
			return true
		}
	}
	return false
}

// overlap visits the differences from an older layer at the paths that both have to do with.
// The Sight is that of a folder in both, and for anything else that of the folder around it.
func (l *Layer) overlap(ctx context.Context, older *Layer, visit func(manifest.Change, Sight) error) error {
	top := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(older.snapshot.Root), New: manifest.Root(l.snapshot.Root)}
	shared := func(dir *manifest.Path) bool { return l.touches(dir) && older.touches(dir) }
	views := []View{{}}
	return manifest.Compare(ctx, older.src, l.src, top, shared, func(c manifest.Change) error {
		depth := c.Path.Depth()
		view := views[depth]
		if depth > 0 && shared(c.Path) {
			view = l.Sees(ctx, older, c, view)
		}
		views = append(views[:depth+1], view)
		return visit(c, view.Sight)
	})
}

// Blind is a folder of an older layer that a newer one has not seen, or not for sure. The target gets the files of both.
type Blind struct {
	Path  string
	Sight Sight
	// Replaces says that the newer layer has other data under a name of the older one's.
	Replaces bool
}

// protectUnseen keeps a restore of l from deleting what an older layer has in folders that l has not seen.
func (l *Layer) protectUnseen(ctx context.Context, older *Layer, opts *Options) (blind []Blind, err error) {
	if older.src == nil {
		return nil, errors.New("the older snapshot can't be read")
	}
	var top manifest.Change // The topmost folder around c that was not seen.
	listed := false         // It stays out of blind if it only leads to folders that were.
	err = l.overlap(ctx, older, func(c manifest.Change, sight Sight) error {
		if top.Path == nil || c.Path.Depth() <= top.Path.Depth() {
			if top, listed = c, false; sight == Seen {
				top.Path = nil
			}
		}
		if sight == Seen || c.New == nil || l.OnlyLeads(c) {
			return nil
		}
		if !listed {
			at := top.Path.String()
			listed, blind = true, append(blind, Blind{Path: at, Sight: sight})
			if top.New.IsEmptyDir() { // The folder keeps the older one's owner and mode too.
				opts.Protect = append(opts.Protect, at)
			} else {
				opts.Unpruned = append(opts.Unpruned, older.pathsIn(ctx, at)...)
			}
		}
		if c.Old != nil && !areFolders(c) && !c.Old.SameData(c.New) {
			blind[len(blind)-1].Replaces = true
		}
		return nil
	})
	return blind, err
}

// Explain says what the target has at local, which stands for the folder, and why.
func (b Blind) Explain(local string) string {
	if b.Sight == Unseen {
		return fmt.Sprintf("%s has the files of a disk that an earlier job saved, beside what a later job found there without that disk", local)
	}
	return fmt.Sprintf("%s keeps the files of an earlier job that a later one lacks: they were deleted, or are on a disk that it did not see", local)
}

// Fresher compares the times of what two layers both have in their sources, at or below a folder.
// It reports whether l has anything that was changed later than the other's version, and the reverse.
func (l *Layer) Fresher(ctx context.Context, other *Layer, folder string) (own, others bool, err error) {
	err = l.overlap(ctx, other, func(c manifest.Change, sight Sight) error {
		if sight != Unseen && c.Old != nil && c.New != nil && l.set.covers(c.Path) && other.set.covers(c.Path) && isAtOrBelow(c.Path.String(), folder) {
			order := c.New.ModTime.Time().Compare(c.Old.ModTime.Time())
			own, others = own || order > 0, others || order < 0
		}
		return nil
	})
	return own, others, err
}
