package choose

import (
	"context"
	"fmt"
	"path"
	"slices"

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
	*Chosen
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
		if e, err := manifest.Lookup(ctx, c.Src, c.Snapshot.Root, dir); err == nil && !e.Partial {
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
	return slices.ContainsFunc(SourcePaths(&c.Snapshot), func(source string) bool { return api.Encloses(at, source) })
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
