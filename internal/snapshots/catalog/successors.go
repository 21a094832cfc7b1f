package catalog

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// NewSuccessors returns new successors for a batch of the expiries that wait for freed ones alone.
//
// A freed successor passes its place on, but only at sites that have the expiry by then.
// A site that catches up after a checkpoint, or hears late from a retired one, would wait for
// ever. The snapshot's nearest descendants that are kept take that place. If its dataset keeps
// nothing later, an operator has forgotten the last of them, since no policy does that.
func (c *Catalog) NewSuccessors(r kv.Reader, trash time.Duration) (expiries []record.Expiry) {
	if !loadState(r).Synced {
		return nil
	}
	exists := func(id record.ID) bool { return id.IsZero() || load(r, id) != nil }
	for s, l := range served(r, trash) {
		if slices.ContainsFunc(l.Successors, exists) {
			continue
		}
		successors := keptBelow(r, s)
		if s.snapshot.Imported {
			successors = keptAfterImport(r, s)
		}
		if len(successors) == 0 && !c.keepsLater(r, s) { // A checkpoint may have cut the link to a descendant.
			successors = []record.ID{{}}
		}
		for _, successor := range successors {
			expiries = append(expiries, record.Expiry{Life: l.Born, Successor: successor})
		}
		if len(expiries) >= c.limits.batch {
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

// keepsLater reports whether a later snapshot of the same dataset has not expired.
func (c *Catalog) keepsLater(r kv.Reader, s *stored) bool {
	for e := range c.Dataset(r, s.snapshot.Host, s.snapshot.Dataset) { // newest first
		if !e.Expired {
			return e.Snapshot.Order > s.snapshot.Order
		}
	}
	return false
}

// Restate writes those of the expiries, as NewSuccessors returned them, whose lives still exist.
func (c *Catalog) Restate(tx kv.Tx, expiries []record.Expiry) {
	c.expire(tx, slices.DeleteFunc(slices.Clone(expiries), func(e record.Expiry) bool { return loadLife(tx, e.Life) == nil }))
}
