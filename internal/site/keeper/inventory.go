package keeper

import (
	"context"
	"errors"
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	tidyEvery = time.Second
	// batch bounds the shards that one command names.
	batch = 1024
	// tableParts is how many ranges of the pack table an inventory shares out among the cores.
	tableParts = 64
)

// Run makes the inventory, and then keeps the disks tidy until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { k.Shards.Run(ctx) })
	loops.Go(func() { k.readmitForever(ctx) })
	for k.Group.WaitReady(ctx) == nil {
		wake := k.wake
		if err := k.tidy(ctx); err != nil && ctx.Err() == nil {
			k.Log.Warn("can't reconcile the shards with the pack table yet", "error", err)
			wake = nil
		}
		if !wait.Nap(ctx, min(tidyEvery, k.OrphanAge), wake) {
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
// recorded, since the disks may be older than that. The table is then final for
// all old shards, and one comparison settles which of them count.
func (k *Keeper) boot(ctx context.Context, self uint64) error {
	if err := k.Shards.Load(ctx, k.Group.Lineage()); err != nil {
		return err
	}
	s := k.standing.Load()
	if s == nil || s.node != self {
		fence, err := packtable.Fence.Propose(ctx, k.Group, &packtable.Mark{Node: self, At: math.MaxUint64})
		if err != nil {
			return err
		}
		s = &standing{node: self, booted: *fence}
		k.standing.Store(s)
	}
	var err error
	_ = k.reviews.rounds.Do(ctx, func() error {
		k.reviews.inventoryDue = true
		err = k.queueReviews(ctx, self, true)
		return errPartial
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	k.standing.Store(&standing{node: self, booted: s.booted, counted: true, countedAt: k.Group.Applied()})
	wait.Wake(k.wake)
	return nil
}

// digests holds 8 bytes for each good shard that the table names on this node. It takes one
// pass over the table, where a comparison of each bucket would seek each row by itself.
type digests struct {
	seed    maphash.Seed
	buckets [shard.Buckets][]uint64
}

func (d *digests) of(n shard.Name, size uint32) uint64 {
	return maphash.Comparable(d.seed, shard.Held{Name: n, Size: size})
}

// inventory compares all the shards with the table.
func (k *Keeper) inventory(ctx context.Context, self uint64) error {
	if _, err := k.Group.Barrier(ctx); err != nil { // A shard that this node doesn't know the table to name would be passed over.
		return err
	}
	// The table is read first: a shard is on disk before it is named.
	named, err := k.digest(ctx, self)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var missing, orphans []shard.Name
	settle := func() error {
		err := errors.Join(k.markBad(ctx, missing), k.placeOrphans(ctx, self, orphans))
		missing, orphans = nil, nil
		return err
	}
	err = onAllCores(ctx, shard.Buckets, func(bucket int) error {
		gone, extra, err := k.compare(self, bucket, named)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if missing, orphans = append(missing, gone...), append(orphans, extra...); len(missing)+len(orphans) < batch {
			return nil
		}
		return settle()
	})
	if err != nil {
		return err
	}
	return settle()
}

// onAllCores calls work with each number below n, until one call fails or ctx ends.
func onAllCores(ctx context.Context, n int, work func(int) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(i)
		})
	}
	return calls.Wait()
}

// digest reads the rows that the table has now. A pack keeps its number, so the parts need not share a view.
func (k *Keeper) digest(ctx context.Context, self uint64) (*digests, error) {
	var last packtable.Number
	k.Group.Look(func(r kv.Reader) { last = packtable.Summarize(r).Last })
	var mu sync.Mutex
	named := &digests{seed: maphash.MakeSeed()}
	return named, onAllCores(ctx, tableParts, func(part int) error {
		after, upTo := last*uint64(part)/tableParts, last*uint64(part+1)/tableParts
		var found [shard.Buckets][]uint64
		k.Group.Look(func(r kv.Reader) {
			for p := range packtable.Glance(r, after, upTo) {
				if ctx.Err() != nil {
					return
				}
				if n, ok := heldBy(p, self); ok {
					bucket := shard.BucketOf(p.ID)
					found[bucket] = append(found[bucket], named.of(n, p.Code().ShardSize()))
				}
			}
		})
		mu.Lock()
		defer mu.Unlock()
		for bucket := range found {
			named.buckets[bucket] = append(named.buckets[bucket], found[bucket]...)
		}
		return ctx.Err()
	})
}

// compare returns the shards of a bucket that only the table has, and those that only the node has.
func (k *Keeper) compare(self uint64, bucket int, named *digests) (missing, orphans []shard.Name, err error) {
	held, away, err := k.Shards.List(bucket)
	if err != nil {
		return nil, nil, err
	}
	k.Group.Look(func(r kv.Reader) {
		for _, n := range slices.DeleteFunc(away, func(n shard.Name) bool { return packtable.Names(r, n) }) {
			k.noteStray(n) // A power cut may have made the node forget that it deleted this.
		}
	})
	wanted := named.buckets[bucket]
	slices.Sort(wanted)
	for n, size := range held {
		if _, ok := slices.BinarySearch(wanted, named.of(n, size)); !ok {
			orphans = append(orphans, n)
		}
	}
	if len(held)-len(orphans) < len(wanted) {
		missing, err = k.missing(self, bucket)
	}
	return missing, orphans, err
}

// missing returns the shards of a bucket that the table has as good on this node, and the node lacks.
func (k *Keeper) missing(self uint64, bucket int) (missing []shard.Name, err error) {
	named := map[shard.Name]uint32{}
	k.Group.Look(func(r kv.Reader) {
		for p := range packtable.InBucket(r, bucket) {
			if n, ok := heldBy(p, self); ok {
				named[n] = p.Code().ShardSize()
			}
		}
	})
	held, _, err := k.Shards.List(bucket)
	for n, size := range named {
		if err == nil && held[n] != size {
			missing = append(missing, n)
		}
	}
	return missing, err
}

// placeOrphans deals with shards that the node has, and the table doesn't count on. They may
// be orphans, or have come back with a disk, or have outlived the node's earlier identity.
func (k *Keeper) placeOrphans(ctx context.Context, self uint64, orphans []shard.Name) error {
	var inherited, returned []shard.Name
	k.Group.Look(func(r kv.Reader) {
		for _, n := range orphans {
			p, i, _ := packtable.Naming(r, n)
			if p == nil {
				k.noteStray(n)
			} else if p.Shards[i].Node != self {
				k.watch(n)
				inherited = append(inherited, n)
			}
			if p != nil && p.Shards[i].Bad {
				returned = append(returned, n)
			}
		}
	})
	k.Shards.Recognize(inherited)
	if err := k.claim(ctx, packtable.Claiming{Node: self, Shards: inherited}); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.returned = append(k.returned, returned...)
	return nil
}

func (k *Keeper) claim(ctx context.Context, c packtable.Claiming) error {
	for part := range slices.Chunk(c.Shards, batch) {
		k.Log.Info("found shards that the site had written off", "count", len(part), "first", part[0].String())
		c.Shards = part
		if _, err := packtable.Claim.Propose(ctx, k.Group, &c); err != nil {
			return err
		}
	}
	return nil
}

// readmitForever reads the shards that have returned, and tells the table of the good ones.
func (k *Keeper) readmitForever(ctx context.Context) {
	for k.Group.Rest(ctx, tidyEvery) {
		for more := true; more; {
			k.mu.Lock()
			names := k.returned[:min(len(k.returned), reviewBatch)]
			k.mu.Unlock()
			if more = len(names) > 0; more {
				_, err := k.verify(ctx, names, func(s packtable.Shard, _ bool) bool { return s.Bad }, true)
				if more = err == nil; more {
					k.mu.Lock()
					k.returned = k.returned[len(names):]
					k.mu.Unlock()
				}
			}
		}
	}
}

// verify reads those of the shards that the table names on this node and that choose
// accepts, and tells the table where it was wrong. It returns what it has read.
func (k *Keeper) verify(ctx context.Context, names []shard.Name, choose func(s packtable.Shard, lost bool) bool, background bool) ([]shard.Held, error) {
	self := k.Group.Self().ID
	var held []shard.Held
	var wasBad []bool
	k.Group.Look(func(r kv.Reader) {
		for _, n := range names {
			if p, i, lost := packtable.Naming(r, n); p != nil && p.Shards[i].Node == self && choose(p.Shards[i], lost) {
				held = append(held, shard.Held{Name: n, Size: p.Code().ShardSize()})
				wasBad = append(wasBad, p.Shards[i].Bad)
			}
		}
	})
	good, err := k.Shards.Verify(ctx, held, background)
	if err != nil {
		return nil, err
	}
	var bad, back []shard.Name
	for i, h := range held {
		if good[i] && wasBad[i] {
			back = append(back, h.Name)
		} else if !good[i] && !wasBad[i] {
			bad = append(bad, h.Name)
		}
	}
	return held, errors.Join(k.markBad(ctx, bad), k.claim(ctx, packtable.Claiming{Node: self, Shards: back, Verified: true}))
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

func (k *Keeper) markBad(ctx context.Context, names []shard.Name) error {
	k.Group.View(func(r kv.Reader, _ consensus.Position) {
		names = slices.DeleteFunc(names, func(n shard.Name) bool {
			p, _, lost := packtable.Naming(r, n)
			return p == nil || lost
		})
	})
	if len(names) > 0 {
		k.Log.Warn("shards are gone or rotten, and will be rebuilt", "count", len(names), "first", names[0].String())
	}
	return consensus.InParts(ctx, k.Group, badShards, names, func(ctx context.Context, part []shard.Name) error {
		if _, err := packtable.MarkBad.Propose(ctx, k.Group, &part); err != nil {
			return err
		}
		k.mu.Lock()
		k.scrub.Bad += uint64(len(part))
		k.mu.Unlock()
		return nil
	})
}

var badShards = &consensus.Bulk{Least: 32, Most: batch}
