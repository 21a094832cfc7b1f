package keeper

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/shard"
)

// A census holds 8 bytes for each file that the table names on this node. It takes one
// pass over the table, where the inventories of all folders would seek each row by itself.
type census struct {
	seed    maphash.Seed
	folders [shard.Folders][]uint64
}

func (c *census) hash(n shard.Name, length int64) uint64 {
	type file struct {
		name   shard.Name
		length int64
	}
	return maphash.Comparable(c.seed, file{n, length})
}

// takeCensus stops short if ctx ends.
func (k *Keeper) takeCensus(ctx context.Context, self uint64) *census {
	c := &census{seed: maphash.MakeSeed()}
	k.Group.Look(func(r kv.Reader) {
		for p := range packtable.After(r, 0) {
			if ctx.Err() != nil {
				return
			}
			if n, ok := heldBy(p, self); ok {
				folder := &c.folders[shard.FolderOf(p.ID)]
				*folder = append(*folder, c.hash(n, shard.FileSize(p.Code().ShardSize())))
			}
		}
	})
	return c
}

// compare does the work of inventory, which it needs only if a file is missing. It
// returns the files that are in both the folder and the table.
func (k *Keeper) compare(ctx context.Context, self uint64, folder int, c *census) ([]shard.Name, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	files, err := k.Disk.List(folder)
	if err != nil {
		return nil, err
	}
	named := c.folders[folder]
	slices.Sort(named)
	var found, strays []shard.Name
	for n, length := range files {
		if _, ok := slices.BinarySearch(named, c.hash(n, length)); ok {
			found = append(found, n)
		} else {
			strays = append(strays, n)
		}
	}
	if len(found) != len(named) {
		sizes, err := k.inventory(ctx, self, folder)
		return slices.Collect(maps.Keys(sizes)), err
	}
	for _, n := range strays {
		k.watch(n)
	}
	return found, nil
}
