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

// What holds for a folder holds for all below it.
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

// Sees judges two folders at one path, leaving aside those above them. l has the New one.
func (l *Layer) Sees(ctx context.Context, older *Layer, c manifest.Change) Sight {
	marked := l.snapshot.KnowsMounts() && older.snapshot.KnowsMounts()
	switch {
	case c.Old == nil || c.New == nil || c.Old.Type != manifest.Dir || c.New.Type != manifest.Dir || c.Old.IsEmptyDir():
		return Seen
	case l.snapshot.KnowsMounts() && c.Old.Mount && !c.New.Mount && !c.New.IsMadeUp():
		return Unseen
	case marked && (c.New.IsMadeUp() || !c.Old.Mount && !c.New.Mount):
		return Seen
	case !l.set.covers(c.Path):
		return Seen // It only leads to sources, which are judged themselves.
	case l.sharesFile(ctx, older, c.Old, c.New):
		return Seen // A mark alone does not say what was mounted.
	case !marked && !c.New.Mount && older.set.has(c.Path) != l.set.has(c.Path), l.lacksAny(ctx, older, c):
		return Unsure
	}
	return Seen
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
	sights := []Sight{Seen}
	return manifest.Compare(ctx, older.src, l.src, top, shared, func(c manifest.Change) error {
		depth := c.Path.Depth()
		sight := sights[depth]
		if sight == Seen && depth > 0 && shared(c.Path) {
			sight = l.Sees(ctx, older, c)
		}
		sights = append(sights[:depth+1], sight)
		return visit(c, sight)
	})
}

// Blind is a folder of an older layer that a newer one has not seen, or not for sure. The target gets the files of both.
type Blind struct {
	Path  string
	Sight Sight
	// Replaces says that the newer layer has other data under a name of the older one's.
	Replaces bool
}

// spareUnseen keeps a restore of l from deleting what an older layer has in folders that l has not seen.
func (l *Layer) spareUnseen(ctx context.Context, older *Layer, opts *Options) (blind []Blind, err error) {
	if older.src == nil {
		return nil, errors.New("the older snapshot can't be read")
	}
	var in *manifest.Path // The topmost folder of the last Blind.
	err = l.overlap(ctx, older, func(c manifest.Change, sight Sight) error {
		switch at := c.Path.String(); {
		case sight == Seen:
			in = nil
		case in != nil && c.Path.Depth() > in.Depth():
			if c.Old != nil && c.New != nil && (c.Old.Type != manifest.Dir || c.New.Type != manifest.Dir) && !c.Old.SameData(c.New) {
				blind[len(blind)-1].Replaces = true
			}
		default:
			in, blind = c.Path, append(blind, Blind{Path: at, Sight: sight})
			if c.New.IsEmptyDir() { // The folder keeps the older one's owner and mode too.
				opts.Spare = append(opts.Spare, at)
			} else {
				opts.Unpruned = append(opts.Unpruned, older.pathsIn(ctx, at)...)
			}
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
