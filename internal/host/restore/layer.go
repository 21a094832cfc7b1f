package restore

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/chattr"
)

// Layer is one of several snapshots that are restored into one target, the oldest first.
// Each path there belongs to the newest layer that has it, and no layer removes
// a source of an older one that it has not seen for itself.
type Layer struct {
	sources []string
	set     sourceSet
	// above has the folders that lead to the sources.
	above map[string]bool
	// src is nil if the snapshot can't be read, so that only its sources are known.
	src      chunk.Source
	snapshot *record.Snapshot
}

// NewLayer describes a snapshot. src is nil for one that can't be had.
func NewLayer(snapshot *record.Snapshot, sources []string, src chunk.Source) *Layer {
	l := &Layer{sources: sources, set: newSourceSet(sources), above: map[string]bool{}, src: src, snapshot: snapshot}
	for _, source := range sources {
		for dir := path.Dir(source); !l.above[dir]; dir = path.Dir(dir) {
			l.above[dir] = true
		}
	}
	return l
}

// Sources returns the paths that were backed up.
func (l *Layer) Sources() []string { return l.sources }

// Names reports whether a path is one of the sources.
func (l *Layer) Names(path string) bool { return l.set.paths[path] }

// Covers reports whether a path is one of the sources, or lies in one.
func (l *Layer) Covers(path string) bool { return l.set.covers(manifest.NewPath(path)) }

func (l *Layer) touches(path *manifest.Path) bool {
	return l.set.covers(path) || l.above[path.String()]
}

// MayHave reports whether the layer has an entry at a path, or can't tell.
func (l *Layer) MayHave(ctx context.Context, path *manifest.Path) bool {
	if !l.touches(path) || l.src == nil {
		return l.touches(path)
	}
	_, err := manifest.Lookup(ctx, l.src, l.snapshot.Root, path.String())
	return !errors.Is(err, manifest.ErrNotFound)
}

// Overlaps reports whether a source of one layer is, or lies in, a source of the other.
func (l *Layer) Overlaps(other *Layer) bool {
	return slices.ContainsFunc(other.sources, func(source string) bool { return l.touches(manifest.NewPath(source)) })
}

// announce tells the restore of another layer of l, and makes it busy if l is. A file that l has missed may have moved into any source.
func (l *Layer) announce(opts *Options) { opts.layered, opts.Busy = true, opts.Busy || l.snapshot.Busy }

// Under makes a restore of l leave alone what belongs to a newer layer, as all of a folder does that it has whole. If
// that can't be read, it is whatever the target has in its sources, and Under reports that it is not exact.
func (l *Layer) Under(ctx context.Context, newer *Layer, opts *Options) (exact bool) {
	newer.announce(opts)
	if !l.Overlaps(newer) {
		return true
	}
	if newer.src == nil || l.compare(ctx, newer, opts) != nil {
		opts.Keep = append(opts.Keep, newer.sources...)
		return false
	}
	return true
}

func (l *Layer) compare(ctx context.Context, newer *Layer, opts *Options) error {
	var settled *manifest.Path // All that is below it goes the same way.
	var whole []bool           // It says of each open folder that newer has all of it.
	var marks [2]manifest.CarryStack
	return newer.overlap(ctx, l, func(c manifest.Change, sight Sight) error {
		if settled != nil && c.Path.Depth() > settled.Depth() {
			return nil
		}
		settled = c.Path
		if c.Old != nil && c.New != nil {
			c.Old, c.New = marks[0].Enter(c.Path, c.Old), marks[1].Enter(c.Path, c.New)
		}
		if c.Old != nil && c.New != nil && c.Old.Flags&^c.New.Flags&chattr.Locks != 0 && newer.set.covers(c.Path) {
			opts.leaveUnlocked(c)
		}
		switch at, wasFolder := c.Path.String(), c.Old != nil && c.Old.Type == manifest.Dir; {
		case c.New == nil && whole[c.Path.Depth()-1] && !l.Names(at) && !l.above[at]:
			opts.Protect = append(opts.Protect, at)
		case c.New == nil || c.New.Type != manifest.Dir && c.New.Omitted != "":
		case c.Old != nil && c.New.Carried != nil && !l.readBefore(c.Old, c.New.Carried):
		case c.Old != nil && c.New.Carried != nil && !areFolders(c): // It would not replace what l puts there.
			opts.Protect = append(opts.Protect, at)
		case !wasFolder:
			opts.Keep = append(opts.Keep, at)
		case c.New.Type == manifest.Dir:
			depth := c.Path.Depth()
			settled, whole = nil, append(whole[:depth], sight == Seen && newer.set.covers(c.Path) && newer.HasAllOf(c.New))
		case c.New.Type == manifest.Symlink && (l.Names(at) || l.above[at]): // See Over.
		default:
			opts.Protect = append(opts.Protect, at)
		}
		return nil
	})
}

// readBefore reports whether an entry of l is older than the carried one of a newer layer.
func (l *Layer) readBefore(e *manifest.Entry, other *manifest.Carry) bool {
	read := l.snapshot.Time
	if e.Carried != nil {
		read = e.Carried.LastRead.Time()
	}
	return read.Before(other.LastRead.Time())
}

// leaveUnlocked makes way for a newer layer at a path that has lost a lock.
func (o *Options) leaveUnlocked(c manifest.Change) {
	o.Unlocked = append(o.Unlocked, c.Path.String())
	switch link := c.Old.Link; {
	case link == 0:
	case c.New.Link == link && c.Old.SameData(c.New):
		o.UnlockedLinks = append(o.UnlockedLinks, link)
	default:
		if o.Parted == nil {
			o.Parted = map[uint64][]string{}
		}
		o.Parted[link] = append(o.Parted[link], c.Path.String())
	}
}

// Link is a symlink of one layer, at or above a source of an older one.
type Link struct {
	Path, Target string
	// Crossed says that the older backup is known to have gone through that very link.
	Crossed bool
}

// Over makes a restore of l protect the sources of an older layer that l does not have, or not for sure.
// It returns the folders that l has not seen, and the symlinks at which it stops short of the sources.
// A folder in the place of such a link has the older layer's files, and must be protected too.
func (l *Layer) Over(ctx context.Context, older *Layer, opts *Options) (links []Link, blind []Blind, err error) {
	older.announce(opts)
	if !l.Overlaps(older) {
		return nil, nil, nil
	}
	blind, unread := l.protectUnseen(ctx, older, opts)
	var finger manifest.Finger
	// seen has what l holds on the way to the sources, and nil where it holds nothing.
	seen := map[string]*manifest.Entry{}
	for _, source := range older.sources {
		whole := manifest.NewPath(source)
		if !l.touches(whole) {
			continue
		}
		e, at := manifest.Root(l.snapshot.Root), "/"
		for _, name := range whole.Names(0) {
			if at = manifest.Join(at, name); e == nil {
				break
			}
			next, known := seen[at]
			if !known {
				if next, err = finger.Find(ctx, l.src, e, name); err != nil && !errors.Is(err, manifest.ErrNotFound) {
					return nil, nil, err
				}
				if seen[at] = next; next != nil && next.Type == manifest.Symlink {
					links = append(links, Link{at, next.Target, older.crossed(ctx, at, next.Target)})
				}
			}
			e = next
		}
		switch {
		case e == nil || (unread != nil || e.Partial) && e.IsEmptyDir() && !l.Names(source):
			opts.Protect = append(opts.Protect, source)
		case e.Type == manifest.Dir && unread != nil && !l.Names(source):
			opts.Unpruned = append(opts.Unpruned, source)
		}
	}
	l.passLocks(ctx, older, opts)
	return links, blind, nil
}

// pathsIn returns the paths of what l has directly in a folder, or the folder's own if that can't be read.
func (l *Layer) pathsIn(ctx context.Context, folder string) (paths []string) {
	dir := l.lookup(ctx, folder)
	if dir == nil {
		return []string{folder}
	}
	for e, err := range manifest.Entries(ctx, l.src, dir.Tree) {
		if err != nil {
			return []string{folder}
		}
		paths = append(paths, manifest.Join(folder, e.Name))
	}
	return paths
}

// passLocks lets a restore of l through the folders above its sources that an older layer has locked.
func (l *Layer) passLocks(ctx context.Context, older *Layer, opts *Options) {
	for folder := range l.above {
		if at := manifest.NewPath(folder); !older.set.covers(at) || l.set.covers(at) {
			continue
		}
		if e := older.lookup(ctx, folder); e != nil && e.Flags&chattr.Locks != 0 {
			if opts.Locked == nil {
				opts.Locked = map[string]uint32{}
			}
			opts.Locked[folder] = e.Flags & chattr.Locks
		}
	}
}

// lookup returns nil if l has no such entry, or can't be read.
func (l *Layer) lookup(ctx context.Context, path string) *manifest.Entry {
	if l.src == nil {
		return nil
	}
	e, err := manifest.Lookup(ctx, l.src, l.snapshot.Root, path)
	if err != nil {
		return nil
	}
	return e
}

func (l *Layer) crossed(ctx context.Context, path, target string) bool {
	e := l.lookup(ctx, path)
	return e != nil && e.Via == target
}
