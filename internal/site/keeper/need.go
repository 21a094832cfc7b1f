package keeper

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// noteNeed finds out whether the disks that are away may have a shard that the table names. It
// follows an inventory, so that the table has each such shard as bad, or on a node that has left.
func (k *Keeper) noteNeed(self uint64) {
	if !k.Shards.Registry.LacksDisks() {
		return
	}
	var names []shard.Name
	sure := false
	k.Group.Look(func(r kv.Reader) { names, sure = packtable.WrittenOff(r, packtable.Groups(r), self) })
	k.Shards.Registry.NoteNeed(!sure || slices.ContainsFunc(names, func(n shard.Name) bool {
		_, _, err := k.Shards.Locate(n)
		return err != nil
	}))
}
