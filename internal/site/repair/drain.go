package repair

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Drained reports whether a draining node can be removed without loss of redundancy.
func (r *Repair) Drained(id uint64) bool {
	return slices.ContainsFunc(r.RecentHealth().Nodes, func(n NodeHealth) bool { return n.ID == id && n.Drained })
}

// Uncatalogued is as in roster.Node.
func (r *Repair) Uncatalogued(id uint64) []string {
	if n := r.store.Roster.View().Node(id); n != nil {
		return n.Uncatalogued()
	}
	return nil
}

// Needing counts the packs that have a good shard on a node, or lack one that may be
// there: on a disk that is away, or that the node has yet to read. The remains of
// a lost pack count too, since nothing can move them, and a disk that returns may make them whole.
func (r *Repair) Needing(id uint64) (packs uint64) {
	v := r.store.Roster.View()
	r.store.Group.Look(func(table kv.Reader) {
		var spareless, others []packtable.Group
		for _, g := range packtable.Groups(table) {
			switch {
			case slices.Contains(g.Shape.Holders, id) && !isRebuilt(v, id, g.Shape):
				packs += g.Packs
			case v.ShapeSpares(g.Shape) < 1:
				spareless = append(spareless, g)
			default:
				others = append(others, g)
			}
		}
		// Of packs that are too many to look at, only those without a spare keep the node.
		vital, all := packtable.WrittenOff(table, spareless, id)
		if !all {
			packs += packtable.CountPacks(spareless)
		}
		useful, _ := packtable.WrittenOff(table, others, id)
		packs += uint64(len(slices.CompactFunc(append(vital, useful...), func(a, b shard.Name) bool { return a.Pack == b.Pack })))
	})
	return packs + r.RemainsOn(id)
}

// isRebuilt reports whether a node is Gone, and packs of a shape have two spares without it. They get a third back once it is removed.
func isRebuilt(v *roster.View, id uint64, shape packtable.Shape) bool {
	n := v.Node(id)
	return n != nil && n.Gone && v.ShapeSpares(shape) >= pack.Spares
}

// RemainsOn counts the lost packs of which a node has a good shard.
func (r *Repair) RemainsOn(id uint64) (packs uint64) {
	r.store.Group.Look(func(table kv.Reader) {
		for p := range packtable.Remains(table) {
			if slices.ContainsFunc(p.Shards, func(s packtable.Shard) bool { return s.Node == id && !s.Bad }) {
				packs++
			}
		}
	})
	return packs
}
