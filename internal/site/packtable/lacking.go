package packtable

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// mostLacking bounds the packs that WrittenOff looks at.
const mostLacking = 4096

// WrittenOff returns, pack by pack, the shards in the groups that the table names without counting on
// them, and that may be on a node's disks. It gives up if too many packs lack a shard.
func WrittenOff(r kv.Reader, groups []Group, node uint64) (names []shard.Name, all bool) {
	members := consensus.MembersOf(r)
	left := func(id uint64) bool {
		return id != 0 && !slices.ContainsFunc(members, func(m consensus.Member) bool { return m.ID == id })
	}
	groups = slices.DeleteFunc(slices.Clone(groups), func(g Group) bool {
		return len(g.Shape.Holders) == g.Shape.Width() && !slices.ContainsFunc(g.Shape.Holders, left)
	})
	if CountPacks(groups) > mostLacking {
		return nil, false
	}
	for _, g := range groups {
		for number := range WithShape(r, g.Shape, 0) {
			p := Get(r, number)
			for i, s := range p.Shards {
				if s.Node == node && s.Bad || left(s.Node) {
					names = append(names, p.Name(i))
				}
			}
		}
	}
	return names, true
}

// CountPacks returns how many packs the groups have together.
func CountPacks(groups []Group) (packs uint64) {
	for _, g := range groups {
		packs += g.Packs
	}
	return packs
}
