package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/text"
)

// share is how much of a path a snapshot has.
type share int

const (
	absent share = iota
	// hollow is a name without what is behind it, such as a symlink or a mount point that was not crossed.
	hollow
	// corner is a folder that only leads to sources.
	corner
	// covered is a folder in a source. The job may have left some of it out.
	covered
	// entire is a file.
	entire
)

// candidate is the newest snapshot of a job, with what it has at a path.
type candidate struct {
	*chosen
	path  string
	entry *manifest.Entry
	share share
	// lacks is the error for an absent path.
	lacks error
	// gapped says that it has left out something which the one that it beat has.
	gapped bool
	// undecided says that it was beaten for lack of something that may have been deleted.
	undecided bool
	// remarked says that a remark names another corner. A job whose paths have dates has many.
	remarked bool
	// overtaken says that a backup which ended before it has read the path after it.
	overtaken bool
	// remarks are about its choice, and are shown only if that stands.
	remarks []string
}

func (c *candidate) warn(format string, args ...any) {
	c.remarks = append(c.remarks, "warning: "+fmt.Sprintf(format, args...))
}

func (c *candidate) isLink() bool { return c.entry != nil && c.entry.Type == manifest.Symlink }

func (c *candidate) describe() string {
	switch {
	case c.isLink():
		return "only the symlink at"
	case c.share <= hollow:
		return "nothing of"
	}
	return "only a part of"
}

// measure returns the share of an entry that is there. An empty folder is no rival to a newer job's.
func (c *candidate) measure(ctx context.Context, rival bool) share {
	switch e := c.entry; {
	case c.isLink() || (e.Partial || rival) && e.IsEmptyDir():
		return hollow
	case e.Type != manifest.Dir:
		return entire
	case !e.Partial || c.inSource(ctx):
		return covered
	}
	return corner
}

// inSource reports whether the path is known to be, or lie in, a source.
func (c *candidate) inSource(ctx context.Context) bool {
	if !c.Snapshot.Abridged() {
		return api.Encloses(&c.Snapshot, c.path)
	}
	for dir := path.Dir(c.path); dir != "/"; dir = path.Dir(dir) {
		if e, err := manifest.Lookup(ctx, c.src, c.Snapshot.Root, dir); err == nil && !e.Partial {
			return true
		}
	}
	return false
}

// reach is the length of the longest source that lies above or below the path.
func (c *candidate) reach() (longest int) {
	for i, source := range c.Snapshot.Paths {
		if api.Overlaps(&record.Snapshot{Paths: c.Snapshot.Paths[i : i+1]}, c.path) {
			longest = max(longest, len(source))
		}
	}
	return longest
}

// names reports whether a source is the folder, or lies in it.
func (c *candidate) names(folder *manifest.Path) bool {
	at := &record.Snapshot{Paths: [][]byte{[]byte(folder.String())}}
	return slices.ContainsFunc(sourcePaths(&c.Snapshot), func(source string) bool { return api.Encloses(at, source) })
}

// isCloser reports whether c's job names the path more closely than another does.
func (c *candidate) isCloser(other *candidate) bool { return c.reach() > other.reach() }

// mayHaveStopped reports whether c's job has not run for long before a newer one did.
func (c *candidate) mayHaveStopped(newer *candidate) bool {
	return newer.Snapshot.Time.Sub(c.Snapshot.Time) > record.JobSpan
}

// beats reports whether c has more of the path than newer, which is the best of all those that were made since.
func (c *candidate) beats(ctx context.Context, newer *candidate, since []*candidate) (bool, error) {
	if (c.entry.Carried != nil || newer.entry.Carried != nil) && c.share >= covered && newer.share >= covered {
		return c.readLater(newer), nil
	}
	if fresher, err := c.isFresher(ctx, newer); fresher || err != nil || newer.share == entire {
		return fresher, err
	}
	switch {
	case newer.isLink(): // Either the job went through the link, or the link has replaced what it saved.
		return c.entry.Type == manifest.Dir && c.share > hollow && (c.entry.Via != "" || c.reach() >= len(c.path)), nil
	case newer.share < covered && (newer.share != corner || c.share != corner):
		return c.share > newer.share, nil
	}
	together := c.Snapshot.Dataset == newer.Snapshot.Dataset
	replaced := together && newer.Snapshot.NamesAllOf(&c.Snapshot) && c.mayHaveStopped(newer)
	if c.share != newer.share && c.share != corner || replaced {
		return false, nil
	}
	if c.share != newer.share && !newer.entry.IsEmptyDir() {
		if _, view, err := newer.viewOf(ctx, c); view.Sight != restore.Unseen {
			return false, err
		}
	}
	gap, proof, err := newer.leftOut(ctx, c)
	// If c's own dataset has gone on without the gap, that is no reason to go back.
	outdated := proof == unproven && slices.ContainsFunc(since, func(o *candidate) bool {
		return o.Snapshot.Dataset == c.Snapshot.Dataset && o.share == corner
	})
	switch {
	case err != nil || gap == "":
		return false, err
	case newer.share == corner && !together && !outdated && !c.mayHaveStopped(newer):
		if own, _, err := c.leftOut(ctx, newer); own == "" || err != nil {
			newer.undecided = proof != proven
			return err == nil, err
		}
		fallthrough
	case newer.share == corner || proof == unproven || c.mayHaveStopped(newer) || together && !c.isCloser(newer): // The last is likely one job, since edited.
		if !newer.remarked {
			newer.warn("it may have left out %s, which the older %s of dataset %s, made on %s, has", gap, c.ID.Short(), c.Snapshot.Dataset, text.Time(c.Snapshot.Time))
		}
		newer.remarked = newer.share == corner
		return false, nil
	}
	newer.undecided = proof == backdated
	_, proof, err = c.leftOut(ctx, newer)
	c.gapped = proof != unproven
	return err == nil, err
}

// readLater reports whether c has read the path since the version that newer carries, and if so warns of newer.
func (c *candidate) readLater(newer *candidate) bool {
	carried, read := newer.entry.Carried, c.Snapshot.Time
	if c.entry.Carried != nil {
		read = c.entry.Carried.LastRead.Time()
	}
	if newer.overtaken = carried != nil && read.After(carried.LastRead.Time()); newer.overtaken {
		c.warn("%s of dataset %s is newer, but could not read %s", newer.ID.Short(), newer.Snapshot.Dataset, c.path)
	}
	return newer.overtaken
}

// plainlyReplaces reports whether c is the one that is meant, and not a newer snapshot that has less.
// A snapshot does not say which names it left out, so what one lacks inside its sources may
// have been deleted instead. Then only a job that still runs and is made for that path can stand in.
func (c *candidate) plainlyReplaces(newer *candidate) bool {
	switch {
	case newer.share == absent:
		return !c.mayHaveStopped(newer)
	case newer.undecided && c.share <= newer.share:
		return false
	case newer.share == corner: // A long list may have named the folder after all.
		return !newer.Snapshot.Abridged() || !c.mayHaveStopped(newer)
	}
	return c.isCloser(newer) && !c.mayHaveStopped(newer) && !c.gapped
}

// clockSlack is how far a host's clock may be behind its site's.
const clockSlack = time.Minute

var errGapFound = errors.New("a gap is found")

// evidence is how much speaks for a path having been left out of a snapshot, and not deleted before it.
type evidence int

const (
	unproven evidence = iota
	// backdated is an empty folder whose time lies before it was seen with entries. A bare mount point
	// looks so, and so does a folder that was emptied by a program that sets times.
	backdated
	proven
)

func (c *candidate) layer() *restore.Layer {
	return restore.NewLayer(&c.Snapshot, sourcePaths(&c.Snapshot), c.src)
}

// viewOf judges the way to the path. It returns that as a gap if, there or above, c may have only the mount point of a source of other.
func (c *candidate) viewOf(ctx context.Context, other *candidate) (gap string, view restore.View, err error) {
	own, others := c.layer(), other.layer()
	at := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(other.Snapshot.Root), New: manifest.Root(c.Snapshot.Root)}
	for _, name := range manifest.NewPath(c.path).Names(0) {
		at.Path = at.Path.Child(name)
		if at.Old, err = manifest.Find(ctx, other.src, at.Old, name); err == nil {
			at.New, err = manifest.Find(ctx, c.src, at.New, name)
		}
		if err != nil {
			return "", restore.View{}, err
		}
		view = own.Sees(ctx, others, at, forChildren(view))
		if view.Sight == restore.Unsure && !other.entry.SameData(c.entry) && others.Names(at.Path.String()) {
			gap = c.path
		}
	}
	return gap, view, nil
}

// forChildren lets the folders below one that is undecided be judged for themselves, since they may hold proof.
func forChildren(view restore.View) restore.View {
	if view.Sight == restore.Unsure {
		return restore.View{}
	}
	return view
}

// isFresher reports whether c was committed while the backup of newer ran, has newer files at the path, and can take its place.
// If it has some newer files and can't, newer gets a warning.
func (c *candidate) isFresher(ctx context.Context, newer *candidate) (bool, error) {
	if !newer.Snapshot.RanPast(&c.Snapshot) || c.share < corner || newer.share < corner {
		return false, nil
	}
	ahead, behind, err := newer.layer().Fresher(ctx, c.layer(), c.path)
	if err != nil || !behind {
		return false, err
	}
	if !ahead && c.share >= covered {
		if gap, _, err := c.leftOut(ctx, newer); gap == "" || err != nil {
			newer.overtaken = err == nil
			return err == nil, err
		}
	}
	newer.warn("%s of dataset %s was saved while this backup ran, and has newer files in %s", c.ID.Short(), c.Snapshot.Dataset, c.path)
	return false, nil
}

// leftOut returns a path that other has, in a folder from which c has left something out. That is proven if other
// has all of that folder, or if the folder's time shows that nothing was deleted from it between the two.
// Where c has only parts of the path, it is proven only outside those parts.
func (c *candidate) leftOut(ctx context.Context, other *candidate) (gap string, proof evidence, err error) {
	top := manifest.Change{Path: manifest.NewPath(c.path), Old: other.entry, New: c.entry}
	own, others := c.layer(), other.layer()
	gap, view, err := c.viewOf(ctx, other)
	if err != nil {
		return "", unproven, err
	}
	if view.Sight == restore.Unseen && !own.OnlyLeads(top) {
		return c.path, proven, nil
	}
	var above []manifest.Change
	views := []restore.View{view}
	err = manifest.Compare(ctx, other.src, c.src, top, nil, func(at manifest.Change) error {
		depth := at.Path.Depth() - top.Path.Depth()
		if above = append(above[:depth], at); depth > 0 {
			views = append(views[:depth], own.Sees(ctx, others, at, forChildren(views[depth-1])))
		}
		if views[depth].Sight == restore.Unseen && !own.OnlyLeads(at) {
			gap, proof = at.Path.String(), proven
			return errGapFound
		}
		// An empty folder may be the mount point of a disk that is there only for the other job.
		if at.Old != nil && at.New != nil && at.New.IsEmptyDir() && !at.Old.IsEmptyDir() && other.names(at.Path) && !c.names(at.Path) {
			if gap = at.Path.String(); other.Snapshot.Time.Sub(at.New.ModTime.Time()) > clockSlack {
				if proof = backdated; at.New.Partial {
					proof = proven
				}
				return errGapFound
			}
		}
		if at.Old != nil && at.New != nil && at.New.Type == manifest.Symlink && at.Old.Via == at.New.Target {
			gap, proof = at.Path.String(), proven
			return errGapFound
		}
		if len(above) == 1 || at.Old == nil {
			return nil
		}
		in := above[len(above)-2]
		missing := at.New == nil && in.New != nil && (in.New.Partial || c.Snapshot.Imported)
		sure := missing && in.New.Partial && (!in.Old.Partial || in.Old.ModTime == in.New.ModTime) && (c.share != corner || !api.Encloses(&c.Snapshot, at.Path.String()))
		if sure {
			gap, proof = at.Path.String(), proven
			return errGapFound
		}
		if missing && gap == "" {
			gap = at.Path.String()
		}
		return nil
	})
	if errors.Is(err, errGapFound) {
		err = nil
	}
	return gap, proof, err
}
