package keeper

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/shard"
	"meshvault/internal/wait"
)

const (
	tidyEvery = 250 * time.Millisecond
	// batch bounds the files that one command names.
	batch = 1024
)

// Run makes the inventory, and then keeps the disk tidy until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	defer k.Disk.Unwatch()
	for k.Group.WaitReady(ctx) == nil {
		err := k.tidy(ctx)
		pause := tidyEvery
		if err != nil && ctx.Err() == nil {
			k.Log.Warn("can't reconcile the shards with the pack table yet", "error", err)
			pause = time.Second
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

func (k *Keeper) tidy(ctx context.Context) error {
	self := k.Group.Self().ID
	if s := k.standing.Load(); s == nil || s.node != self || !s.counted {
		return k.boot(ctx, self)
	}
	return errors.Join(k.reviewInPassing(ctx, self), k.sweep(ctx, self), k.reapOrphans(ctx, self))
}

// boot fences off whatever an earlier process acknowledged and the table has not
// recorded, since this disk may be older than that. The table is then final for
// all old files, and one comparison settles which of them count.
func (k *Keeper) boot(ctx context.Context, self uint64) error {
	s := k.standing.Load()
	if s == nil || s.node != self {
		fence, err := packtable.Fence.Propose(ctx, k.Group, &packtable.Mark{Node: self, At: math.MaxUint64})
		if err != nil {
			return err
		}
		s = &standing{node: self, booted: *fence}
		k.standing.Store(s)
	}
	if err := k.reviews.rounds.Do(ctx, func() error { return k.survey(ctx, self) }); err != nil {
		return err
	}
	k.standing.Store(&standing{node: self, booted: s.booted, counted: true, countedAt: k.Group.Applied()})
	return nil
}

// inventory compares a folder with the table. It returns the sizes of the shards
// that are in both.
func (k *Keeper) inventory(ctx context.Context, self uint64, folder int) (map[shard.Name]uint32, error) {
	// The table is read first: a file is on disk before it is named.
	named := map[shard.Name]uint32{}
	k.Group.View(func(r kv.Reader, _ consensus.Position) {
		for p := range packtable.InFolder(r, folder) {
			if n, ok := heldBy(p, self); ok {
				named[n] = p.Code().ShardSize()
			}
		}
	})
	files, err := k.Disk.List(folder)
	if err != nil {
		return nil, err
	}
	for n := range files {
		if _, ok := named[n]; !ok {
			k.watch(n)
		}
	}
	var bad []shard.Name
	for n, size := range named {
		if files[n] != shard.FileSize(size) {
			bad = append(bad, n)
			delete(named, n)
		}
	}
	return named, k.markBad(ctx, bad)
}

// heldBy returns the good shard that a node has of a pack. It has at most one.
func heldBy(p *packtable.Pack, node uint64) (shard.Name, bool) {
	for i, s := range p.Shards {
		if s.Node == node && !s.Bad {
			return p.Name(i), true
		}
	}
	return shard.Name{}, false
}

func (k *Keeper) markBad(ctx context.Context, files []shard.Name) error {
	k.Group.View(func(r kv.Reader, _ consensus.Position) {
		files = slices.DeleteFunc(files, func(n shard.Name) bool { return !packtable.Names(r, n) })
	})
	for part := range slices.Chunk(files, batch) {
		k.Log.Warn("shards are gone or rotten, and will be rebuilt", "count", len(part), "first", part[0].String())
		if _, err := packtable.MarkBad.Propose(ctx, k.Group, &part); err != nil {
			return err
		}
		k.mu.Lock()
		k.scrub.Bad += uint64(len(part))
		k.mu.Unlock()
	}
	return nil
}

// sweep deletes the files that the table has stopped naming.
func (k *Keeper) sweep(ctx context.Context, self uint64) error {
	for ctx.Err() == nil {
		var files []shard.Name
		var upTo consensus.Position
		k.Group.View(func(r kv.Reader, _ consensus.Position) {
			for at, n := range packtable.Garbage(r, self) {
				if len(files) >= batch && at != upTo {
					break
				}
				files, upTo = append(files, n), at
			}
		})
		if len(files) == 0 {
			break
		}
		if err := k.remove(files); err != nil {
			return err
		}
		if _, err := packtable.Swept.Propose(ctx, k.Group, &packtable.Mark{Node: self, At: upTo}); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) remove(files []shard.Name) error {
	for _, n := range files {
		if err := k.Disk.Remove(n); err != nil {
			return err
		}
	}
	return nil
}

// reapOrphans deletes files whose writers never recorded them. It first raises
// the fence past them, so that a writer that was only slow is refused.
func (k *Keeper) reapOrphans(ctx context.Context, self uint64) error {
	var orphans []shard.Name
	k.mu.Lock()
	for len(k.fresh) > 0 && time.Since(k.fresh[0].written) >= k.OrphanAge {
		orphans, k.fresh = append(orphans, k.fresh[0].name), k.fresh[1:]
	}
	k.mu.Unlock()
	if len(orphans) == 0 {
		return nil
	}
	var newest consensus.Position
	k.Group.View(func(r kv.Reader, at consensus.Position) {
		// A stamp from the future was left by a log that has since been rolled back.
		orphans = slices.DeleteFunc(orphans, func(n shard.Name) bool { return n.Stamp > at || packtable.Names(r, n) })
	})
	if len(orphans) == 0 {
		return nil
	}
	for _, n := range orphans {
		newest = max(newest, n.Stamp)
	}
	if _, err := packtable.Fence.Propose(ctx, k.Group, &packtable.Mark{Node: self, At: newest + 1}); err != nil {
		for _, n := range orphans {
			k.watch(n)
		}
		return err
	}
	k.Group.View(func(r kv.Reader, _ consensus.Position) {
		orphans = slices.DeleteFunc(orphans, func(n shard.Name) bool { return packtable.Names(r, n) })
	})
	return k.remove(orphans)
}
