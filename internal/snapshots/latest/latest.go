// Package latest is the rule for which snapshot "latest" means, at a running site and on its disks.
package latest

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// maxTrashed bounds the expired snapshots that a Choice names.
const maxTrashed = 256

// Choice holds the newest snapshots that match a request, by their state.
type Choice struct {
	Among *api.Matcher
	// StandsIn is catalog.Snapshots.StandsIn.
	StandsIn func(record.ID) bool

	Listed, Pending *catalog.Entry
	Trashed         []*catalog.Entry

	// heads has the newest match of each history.
	heads []head
}

type head struct {
	api.History
	*catalog.Entry
}

// Later goes by cause and effect, and never by the clock. Anything is later than nil.
func Later(e, other *catalog.Entry) bool { return other == nil || compare(e, other) > 0 }

func compare(a, b *catalog.Entry) int {
	return cmp.Or(a.Snapshot.Compare(&b.Snapshot), a.ID.Compare(b.ID))
}

// Search takes in one dataset. Each of its lists yields snapshots newest first, and may be read several times.
func (c *Choice) Search(lists ...iter.Seq[*catalog.Entry]) {
	var newest *catalog.Entry
	for _, list := range lists {
		for e := range list {
			found := c.consider(e)
			if (found || !e.Expired() && c.matches(e)) && Later(e, newest) {
				newest = e
			}
			if found {
				break
			}
		}
	}
	if newest == nil {
		return
	}
	whole := api.History{Host: newest.Snapshot.Host, Dataset: newest.Snapshot.Dataset}
	var all []catalog.Entry
	// Only the whole dataset shows clones. A second host is a rival anyway, and whoever asks for one job has listed the jobs.
	if newest.Snapshot.Followed != "" || c.Among.Job == (record.Job{}) && (len(c.heads) == 0 || c.heads[0].Host == whole.Host) {
		for e := range lists[0] {
			all = append(all, *e)
		}
	}
	if !catalog.Cloned(all) {
		c.heads = append(c.heads, head{whole, newest})
		return
	}
	seen := map[record.Machine]bool{}
	for i := range all {
		if e := &all[i]; !seen[e.Snapshot.Machine] && !e.Expired() && c.matches(e) {
			whole.Machine, seen[e.Snapshot.Machine] = e.Snapshot.Machine, true
			c.heads = append(c.heads, head{whole, e})
		}
	}
}

// Cloned reports whether a snapshot that the search has found is of a cloned dataset.
func (c *Choice) Cloned(e *catalog.Entry) bool {
	return slices.ContainsFunc(c.heads, func(h head) bool {
		return h.Machine != 0 && h.Host == e.Snapshot.Host && h.Dataset == e.Snapshot.Dataset
	})
}

// Rivals returns some histories that the request could mean as well as that of the newest snapshot.
func (c *Choice) Rivals() (rivals []api.History) {
	for _, h := range c.rivals() {
		rivals = append(rivals, h.History)
	}
	return rivals
}

func (c *Choice) rivals() (rivals []head) {
	if len(c.heads) == 0 {
		return nil
	}
	best := slices.MaxFunc(c.heads, func(a, b head) int { return compare(a.Entry, b.Entry) })
	for _, h := range c.heads {
		if c.Among.Ambiguous(best.History, h.History) && len(rivals) < api.MaxRivals {
			rivals = append(rivals, h)
		}
	}
	return rivals
}

// Stands reads the manifests that tell whether Listed and the rivals have the request's paths. If one has not, the search must be repeated.
func (c *Choice) Stands(ctx context.Context, nodes chunk.Source) (bool, error) {
	stands := true
	for _, h := range append(c.rivals(), head{Entry: c.Listed}) {
		if h.Entry == nil || !h.Listed() {
			continue
		}
		match, err := c.Among.Look(ctx, nodes, &h.Snapshot)
		if err != nil {
			return false, err
		}
		stands = stands && match != api.No
	}
	return stands, nil
}

// Undecided reports whether Listed may lack the request's paths, after Stands.
func (c *Choice) Undecided() bool {
	return c.Listed != nil && c.Among.Match(&c.Listed.Snapshot) == api.CantTell
}

func (c *Choice) matches(e *catalog.Entry) bool {
	return c.Among.MayMatch(&e.Snapshot) && !slices.Contains(c.Among.Except, e.ID)
}

// consider takes a dataset's snapshots newest first. It reports whether one matches and can be restored, so that no older one can win.
// An expired one stands in only for a later match that the site lacks, so it is never taken for the latest.
func (c *Choice) consider(e *catalog.Entry) bool {
	switch {
	case !c.matches(e):
	case e.Expired() && (Later(e, c.Pending) || !c.StandsIn(e.ID)):
		if Later(e, c.Listed) && len(c.Trashed) < maxTrashed {
			c.Trashed = append(c.Trashed, e)
		}
	case !e.Listed():
		if Later(e, c.Pending) {
			c.Pending = e
		}
	default:
		if Later(e, c.Listed) {
			c.Listed = e
		}
		return true
	}
	return false
}
