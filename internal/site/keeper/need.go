package keeper

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// mostLacking bounds the packs that noteNeed looks at. While more lack a shard, any disk may be needed.
const mostLacking = 4096

// noteNeed finds out whether the disks that are away may have a shard that the table names. It
// follows an inventory, so that the table has each such shard as bad, or on a node that has left.
func (k *Keeper) noteNeed(self uint64) {
	if !k.Shards.LacksDisks() {
		return
	}
	var names []shard.Name
	sure := false
	k.Group.Look(func(r kv.Reader) { names, sure = writtenOff(r, self) })
	k.Shards.NoteNeed(!sure || slices.ContainsFunc(names, func(n shard.Name) bool {
		_, _, err := k.Shards.Locate(n)
		return err != nil
	}))
}

// writtenOff returns the shards that the table names without counting on them, and that may be on this node's disks.
func writtenOff(r kv.Reader, self uint64) (names []shard.Name, all bool) {
	members := consensus.MembersOf(r)
	left := func(id uint64) bool {
		return id != 0 && !slices.ContainsFunc(members, func(m consensus.Member) bool { return m.ID == id })
	}
	groups := slices.DeleteFunc(packtable.Groups(r), func(g packtable.Group) bool {
		return len(g.Shape.Holders) == g.Shape.Data+pack.Spares && !slices.ContainsFunc(g.Shape.Holders, left)
	})
	var packs uint64
	for _, g := range groups {
		packs += g.Packs
	}
	if packs > mostLacking {
		return nil, false
	}
	for _, g := range groups {
		for number := range packtable.WithShape(r, g.Shape, 0) {
			p := packtable.Get(r, number)
			for i, s := range p.Shards {
				if s.Node == self && s.Bad || left(s.Node) {
					names = append(names, p.Name(i))
				}
			}
		}
	}
	return names, true
}
