package replicate

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// baseSearch bounds the neighbours on each side that are passed over as a base. Another job counts once, however often it has run.
	baseSearch = 1024
	// usualPlan is the size by which the holders of a plan are compared.
	usualPlan = 256 << 10
)

// view is a snapshot's state in the catalog, and how best to fetch it.
type view struct {
	catalog.Entry
	// holders are those in reach, the likeliest sender first.
	holders []*peer
	// spread chooses the node that checks it.
	spread int
	// base is the listed snapshot that is likely to differ least, and beside the nearest on its other side. Either may be zero.
	base, beside catalog.Entry
}

// look returns the view of a snapshot. After each failure it turns to another holder, and then to other nodes.
// It passes over holders whose links have stalled.
func (d *director) look(id record.ID, failures int) (v view) {
	d.Group.Look(func(r kv.Reader) { v.Entry, _ = d.Catalog.Snapshots.Lookup(r, id) })
	for _, site := range v.Holders {
		if p := d.Peers.get(site); p != nil && p.Reachable() {
			v.holders = append(v.holders, p)
		}
	}
	d.mu.Lock()
	now := time.Now()
	slices.SortFunc(v.holders, func(a, b *peer) int {
		return cmp.Compare(d.queue.Link(a.site).Soonest(now, usualPlan), d.queue.Link(b.site).Soonest(now, usualPlan))
	})
	if n := len(v.holders); n > 0 {
		v.holders = slices.Concat(v.holders[failures%n:], v.holders[:failures%n])
	}
	if i := slices.IndexFunc(v.holders, func(p *peer) bool { return !d.queue.Link(p.site).Stalled(now) }); i > 0 {
		v.holders = slices.Concat(v.holders[i:], v.holders[:i])
	}
	d.mu.Unlock()
	v.spread = spreadOf(id) + failures/max(len(v.holders), 1)
	return v
}

// chooseBases finds the snapshot's nearest listed neighbours. A parent makes the best base, since other
// sites take the same and so cut the same segments. Failing that, a newer one holds all that was only added.
func (d *director) chooseBases(v *view) {
	d.Group.Look(func(r kv.Reader) {
		if v.base, v.beside = d.sharedSeal(r, v), (catalog.Entry{}); v.base.Listed() {
			return
		}
		older, newer := d.Catalog.Snapshots.Neighbours(r, &v.Entry)
		v.base, v.beside = v.nearest(newer), catalog.Entry{}
		for _, id := range v.Snapshot.Parents {
			if e, _ := d.Catalog.Snapshots.Lookup(r, id); v.suits(&e) && e.Snapshot.Order > v.beside.Snapshot.Order {
				v.beside = e
			}
		}
		parent := v.beside.Listed()
		if !parent {
			v.beside = v.nearest(older)
		}
		if parent || !v.base.Listed() {
			v.base, v.beside = v.beside, v.base
		}
	})
}

// sharedSeal returns the newest seal of the snapshot's bucket that this site and the first holder list, if any.
// A restore point's own neighbours are hours old, and a seal's may be thousands that the site has passed by.
func (d *director) sharedSeal(r kv.Reader, v *view) catalog.Entry {
	if bucket, ok := record.BucketOf(v.Snapshot.Dataset); ok {
		seen := 0
		for e := range d.Catalog.Buckets.SealsAt(r, v.Snapshot.Host, bucket, d.site) {
			if v.shares(&e) {
				return e
			}
			if seen++; seen == baseSearch {
				break
			}
		}
	}
	return catalog.Entry{}
}

// suits reports whether this site and the first holder both list e, and it is of the same files.
func (v *view) suits(e *catalog.Entry) bool {
	return v.shares(e) && e.Snapshot.Job() == v.Snapshot.Job()
}

func (v *view) shares(e *catalog.Entry) bool {
	return e.Listed() && !e.Released && (len(v.holders) == 0 || slices.Contains(e.Holders, v.holders[0].site))
}

// nearest returns the first that suits, or else the first that is shared, as when each backup names a new folder.
func (v *view) nearest(entries iter.Seq[catalog.Entry]) (shared catalog.Entry) {
	seen, jobs := 0, map[record.Job]bool{}
	own := v.Snapshot.Job()
	for e := range entries {
		if v.suits(&e) {
			return e
		}
		if !shared.Listed() && v.shares(&e) {
			shared = e
		}
		if job := e.Snapshot.Job(); !jobs[job] {
			seen, jobs[job] = seen+1, job != own
		}
		if seen == baseSearch {
			break
		}
	}
	return shared
}
