package catalog

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// displacedBy yields the snapshots of which a policy has expired a life in favour of the given one.
func displacedBy(r kv.Reader, successor record.ID) iter.Seq[*stored] {
	return func(yield func(*stored) bool) {
		for k := range table.DisplaceIndex.Key().ID(successor).All(r) {
			if !yield(load(r, table.LastID(k))) {
				return
			}
		}
	}
}

// NewSuccessors returns new successors for a batch of the expiries that wait for freed ones alone.
//
// A freed successor passes its place on, but only at sites that have the expiry by then.
// A site that catches up after a checkpoint, or hears late from a retired one, would wait for
// ever. The snapshot's nearest descendant that is a replacement takes that place.
func (rt *Retrials) NewSuccessors(r kv.Reader, trash time.Duration) (expiries []record.Expiry) {
	if !table.LoadState(r).Synced {
		return nil
	}
	exists := func(id record.ID) bool { return id.IsZero() || load(r, id) != nil }
	view, unexpired := rt.viewer(r), map[DatasetName][]*stored{}
	for s, l := range served(r, trash) {
		if slices.ContainsFunc(l.Successors, exists) || doubted(r, s, l) {
			continue
		}
		if kept := view.replacementBelow(s, s, forOffered); kept.found() {
			expiries = append(expiries, record.Expiry{Life: l.Born, Successor: kept.id})
		} else if successor, found := view.unlinkedSuccessor(s, unexpired); found && (!successor.IsZero() || !view.lastCopy(s)) {
			expiries = append(expiries, record.Expiry{Life: l.Born, Successor: successor})
		}
		if len(expiries) >= rt.limits.batch {
			break
		}
	}
	return expiries
}

// unlinkedSuccessor returns the successor of a snapshot that no known descendant replaces, or false if it must wait.
//
// If its job keeps no later replacement, an operator has forgotten the last, since no policy does that.
// Otherwise a checkpoint may have cut the link to any of the later ones. So every member must list them all,
// and the successor is then the newest. One that is lost, with no replacement that builds
// on it, may be the only descendant. It becomes the successor, and so the snapshot is Stranded.
// unexpired remembers those snapshots of each dataset, newest first.
func (v *viewer) unlinkedSuccessor(s *stored, unexpired map[DatasetName][]*stored) (successor record.ID, found bool) {
	job := jobOf(s)
	if _, read := unexpired[job.DatasetName]; !read {
		unexpired[job.DatasetName] = nil
		for k := range (selection{job.Host, job.Dataset}).backwards(v.r, table.DatasetIndex) {
			if other := load(v.r, table.LastID(k)); !other.expired() && !other.skipped() {
				unexpired[job.DatasetName] = append(unexpired[job.DatasetName], other)
			}
		}
	}
	keepers, earlier := members.RecordedPlacement(v.r).Keepers(job.Host), judged(v.r, s)
	for _, later := range unexpired[job.DatasetName] {
		if !later.follows(s) {
			break
		}
		if later.snapshot.Job() != job.job {
			continue
		}
		switch e := v.entry(later); {
		case e.Lost():
			if !v.coveredFor(later, s) {
				return e.ID, true
			}
		case slices.ContainsFunc(keepers, func(site string) bool { return !slices.Contains(e.Sites, site) }):
			return record.ID{}, false
		case successor.IsZero() && Objection(&e, earlier) == "":
			successor = e.ID
		}
	}
	return successor, true
}

// Restate writes those of the expiries, as NewSuccessors returned them, whose lives still exist.
func (rt *Retrials) Restate(tx kv.Tx, expiries []record.Expiry) {
	rt.lives.expire(tx, nil, slices.DeleteFunc(slices.Clone(expiries), func(e record.Expiry) bool { return loadLife(tx, e.Life) == nil }))
}
