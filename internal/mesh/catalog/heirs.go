package catalog

import (
	"slices"
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/site/kv"
)

// Heirs returns new successors for a batch of the expiries that wait for freed ones alone.
//
// A freed successor passes its place on, but only at sites that have the expiry by then.
// A site that catches up after a checkpoint, or hears late from a retired one, would wait for
// ever. The snapshot's nearest descendants take that place. If it has none, an operator has
// forgotten the last of them, since no policy does that.
func (c *Catalog) Heirs(r kv.Reader, trash time.Duration) (expiries []record.Expiry) {
	if !loadState(r).Synced {
		return nil
	}
	exists := func(id record.ID) bool { return id.IsZero() || load(r, id) != nil }
	for s, l := range served(r, trash) {
		if slices.ContainsFunc(l.Successors, exists) {
			continue
		}
		for _, heir := range s.Down {
			expiries = append(expiries, record.Expiry{Life: l.Born, Successor: heir})
		}
		if len(s.Down) == 0 {
			expiries = append(expiries, record.Expiry{Life: l.Born})
		}
		if len(expiries) >= c.limits.batch {
			break
		}
	}
	return expiries
}

// Restate writes those of the expiries, as Heirs returned them, whose lives still exist.
func (c *Catalog) Restate(tx kv.Tx, expiries []record.Expiry) {
	c.expire(tx, slices.DeleteFunc(slices.Clone(expiries), func(e record.Expiry) bool { return loadLife(tx, e.Life) == nil }))
}
