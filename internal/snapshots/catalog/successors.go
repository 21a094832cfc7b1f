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
// ever. The snapshot's nearest descendants that are kept take that place.
func (rt *Retrials) NewSuccessors(r kv.Reader, trash time.Duration) (expiries []record.Expiry) {
	if !table.LoadState(r).Synced {
		return nil
	}
	exists := func(id record.ID) bool { return id.IsZero() || load(r, id) != nil }
	for s, l := range served(r, trash) {
		if slices.ContainsFunc(l.Successors, exists) || doubted(r, s, l) {
			continue
		}
		successors := keptBelow(r, s)
		if s.snapshot.Imported {
			successors = keptAfterImport(r, s)
		}
		if len(successors) == 0 {
			successors = rt.unlinkedSuccessor(r, s)
		}
		for _, successor := range successors {
			expiries = append(expiries, record.Expiry{Life: l.Born, Successor: successor})
		}
		if len(expiries) >= rt.limits.batch {
			break
		}
	}
	return expiries
}

// keptBelow returns the nearest descendants that have not expired.
func keptBelow(r kv.Reader, s *stored) (kept []record.ID) {
	seen := map[record.ID]bool{}
	for todo := slices.Clone(s.Down); len(todo) > 0; todo = todo[1:] {
		if seen[todo[0]] {
			continue
		}
		seen[todo[0]] = true
		if child := load(r, todo[0]); child.expired() {
			todo = append(todo, child.Down...)
		} else {
			kept = append(kept, child.id)
		}
	}
	return kept
}

// unlinkedSuccessor returns the successor of a snapshot that has no known descendant, or nothing if it must wait.
//
// If its dataset keeps nothing later, an operator has forgotten the last descendant, since no policy does that.
// Otherwise a checkpoint may have cut the link to any of the later ones. So every member must list them all,
// and the successor is then the newest, if possible of the same job. One that is lost, with nothing
// that builds on it, may be the only descendant. It becomes the successor, and so the snapshot is Stranded.
func (rt *Retrials) unlinkedSuccessor(r kv.Reader, s *stored) []record.ID {
	var successor record.ID
	var sameJob bool
	members := members.Unretired(members.AllRecorded(r))
	for e := range rt.snapshots.Dataset(r, s.snapshot.Host, s.snapshot.Dataset) { // newest first
		if e.Snapshot.Order <= s.snapshot.Order {
			break
		}
		if e.Lost() && !load(r, e.ID).Covered {
			return []record.ID{e.ID}
		}
		if e.Expired || e.Lost() {
			continue
		}
		if slices.ContainsFunc(members, func(site string) bool { return !slices.Contains(e.Sites, site) }) {
			return nil
		}
		if same := e.Snapshot.Job() == s.snapshot.Job(); successor.IsZero() || same && !sameJob {
			successor, sameJob = e.ID, same
		}
	}
	return []record.ID{successor}
}

// Restate writes those of the expiries, as NewSuccessors returned them, whose lives still exist.
func (rt *Retrials) Restate(tx kv.Tx, expiries []record.Expiry) {
	rt.lives.expire(tx, nil, slices.DeleteFunc(slices.Clone(expiries), func(e record.Expiry) bool { return loadLife(tx, e.Life) == nil }))
}
