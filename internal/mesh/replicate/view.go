package replicate

import (
	"maps"
	"slices"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
)

// baseSearch bounds the snapshots of a dataset that are considered as a base.
const baseSearch = 256

// view is a snapshot's state in the catalog, and the best base for fetching it.
type view struct {
	catalog.Entry
	wanted   bool
	holders  []*peer
	base     record.ID
	baseRoot chunk.Name
	// spread chooses the nodes that check it and fetch its plan, and turn the holder's node.
	spread, turn int
	// reserved lets its plan use the disks' reserve.
	reserved bool
}

func (d *director) look(p *pull) (v view) {
	d.mu.Lock()
	inReach := maps.Clone(d.inReach)
	d.mu.Unlock()
	d.Group.View(func(r kv.Reader, _ consensus.Position) {
		v.Entry, v.wanted = d.Catalog.Lookup(r, p.id)
		v.wanted = v.wanted && !v.Listed && !v.Expired
		for _, site := range v.Holders {
			if peer := d.peers.get(site); peer != nil && inReach[site] {
				v.holders = append(v.holders, peer)
			}
		}
		slices.SortFunc(v.holders, func(a, b *peer) int { return int(a.trip() - b.trip()) })
		if n := len(v.holders); n > 0 {
			v.holders = slices.Concat(v.holders[p.failures%n:], v.holders[:p.failures%n])
		}
		v.turn = p.failures / max(len(v.holders), 1)
		v.spread = spreadOf(p.id) + v.turn
	})
	return v
}

func (d *director) findBase(v *view) {
	d.Group.View(func(r kv.Reader, _ consensus.Position) {
		base := d.chooseBase(r, v)
		v.base, v.baseRoot = base.ID, base.Snapshot.Root
	})
}

// chooseBase returns the snapshot of the same dataset that is likely to differ
// least: a parent, or else the one nearest in order, that this site and the
// first holder both list. It returns the zero Entry if there is none.
func (d *director) chooseBase(r kv.Reader, v *view) (best catalog.Entry) {
	usable := func(e catalog.Entry) bool {
		return e.Listed && !e.Released && (len(v.holders) == 0 || slices.Contains(e.Holders, v.holders[0].site))
	}
	for _, id := range v.Snapshot.Parents {
		if e, _ := d.Catalog.Lookup(r, id); usable(e) && e.Snapshot.Order > best.Snapshot.Order {
			best = e
		}
	}
	if best.Listed {
		return best
	}
	distance := func(e catalog.Entry) uint64 {
		return max(e.Snapshot.Order, v.Snapshot.Order) - min(e.Snapshot.Order, v.Snapshot.Order)
	}
	seen := 0
	for e := range d.Catalog.Dataset(r, v.Snapshot.Host, v.Snapshot.Dataset) {
		if usable(e) && (!best.Listed || distance(e) < distance(best)) {
			best = e
		}
		if seen++; best.Listed && (e.Snapshot.Order < v.Snapshot.Order || seen > baseSearch) {
			break
		}
		if seen == baseSearch && len(d.Catalog.Heads(r, v.Snapshot.Host, v.Snapshot.Dataset)) == 0 {
			break // A rebuilt site would otherwise read the whole dataset for each of its snapshots.
		}
	}
	return best
}
