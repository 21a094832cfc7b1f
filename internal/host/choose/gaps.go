package choose

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore"
)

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
	return restore.NewLayer(&c.Snapshot, SourcePaths(&c.Snapshot), c.Src)
}

// viewOf judges the way to the path. It returns that as a gap if, there or above, c may have only the mount point of a source of other.
func (c *candidate) viewOf(ctx context.Context, other *candidate) (gap string, view restore.View, err error) {
	own, others := c.layer(), other.layer()
	at := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(other.Snapshot.Root), New: manifest.Root(c.Snapshot.Root)}
	for _, name := range manifest.NewPath(c.path).Names(0) {
		at.Path = at.Path.Child(name)
		if at.Old, err = manifest.Find(ctx, other.Src, at.Old, name); err == nil {
			at.New, err = manifest.Find(ctx, c.Src, at.New, name)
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
	err = manifest.Compare(ctx, other.Src, c.Src, top, nil, func(at manifest.Change) error {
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

// LeftOut returns a path below source that older has and newer may have left out, if there is any.
// sure says that it was left out, and not deleted between the two.
func LeftOut(ctx context.Context, older, newer *Chosen, source string) (gap string, sure bool, err error) {
	was := &candidate{Chosen: older, path: source, share: covered}
	now := &candidate{Chosen: newer, path: source, share: covered}
	if was.entry, err = was.Lookup(ctx, source, manifest.DepthEntry); err == nil {
		now.entry, err = now.Lookup(ctx, source, manifest.DepthEntry)
	}
	if err != nil {
		return "", false, err
	}
	gap, proof, err := now.leftOut(ctx, was)
	if err != nil || proof == proven {
		return gap, proof == proven, err
	}
	// A folder also counts as left out if newer is not shown to have seen it.
	switch _, blind, err := now.layer().Over(ctx, was.layer(), &restore.Options{}); {
	case err != nil:
		return "", false, err
	case len(blind) > 0:
		return blind[0].Path, true, nil
	}
	return gap, false, nil
}
