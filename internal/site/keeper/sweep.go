package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Sweep returns once the node has dropped the shards that the table has stopped
// naming, and has freed the space of those that may not rest.
var Sweep = rpc.Method[SweepRequest, rpc.Empty]{Path: "/store/sweep", Allow: rpc.SiteNodes}

// SweepRequest says how far the table must have come, and whether all rest ends now.
type SweepRequest struct {
	At  consensus.Position
	All bool
}

func (k *Keeper) serveSweep() {
	ListResting.Handle(k.Mux, k.listResting)
	Sweep.Handle(k.Mux, func(ctx context.Context, req *SweepRequest) (*rpc.Empty, error) {
		s := k.standing.Load()
		if s == nil {
			return nil, rpc.Errorf(rpc.Unavailable, "node %s is starting", k.Group.Self().Name)
		}
		if err := k.Group.Wait(ctx, req.At); err != nil {
			return nil, err
		}
		if err := k.sweep(ctx, s.node); err != nil {
			return nil, err
		}
		return nil, k.Shards.Reclaim(ctx, req.All)
	})
}

// sweep drops the shards that the table has stopped naming. That is final, so
// it doesn't matter how old this node's view of the table is.
func (k *Keeper) sweep(ctx context.Context, self uint64) error {
	for ctx.Err() == nil {
		var names []shard.Name
		var upTo consensus.Position
		k.Group.Look(func(r kv.Reader) { names, upTo = packtable.OldestGarbage(r, self, 0, batch) })
		if len(names) == 0 {
			break
		}
		if err := k.Settle(ctx, upTo); err != nil {
			return err
		}
		if err := k.Shards.Drop(names); err != nil {
			return err
		}
		if err := k.forgetGarbage(ctx, self, upTo); err != nil {
			return err
		}
	}
	return nil
}

// forgetGarbage has the table forget this node's garbage up to a position. Those shards must be deleted.
func (k *Keeper) forgetGarbage(ctx context.Context, self uint64, upTo consensus.Position) (err error) {
	for mark := (packtable.Mark{Node: self}); mark.At < upTo && err == nil; mark.From = mark.At + 1 {
		err = packtable.Sweeping.Step(ctx, k.Group, func(ctx context.Context, most int) (int, error) {
			var names []shard.Name
			k.Group.Look(func(r kv.Reader) { names, mark.At = packtable.OldestGarbage(r, self, mark.From, most) })
			if len(names) == 0 || mark.At > upTo {
				mark.At = upTo
			}
			_, err := packtable.Swept.Propose(ctx, k.Group, new(mark))
			return len(names), err
		})
	}
	return err
}

// reapOrphans drops shards whose writers never recorded them. It first raises
// the fence past them, so that a writer that was only slow is refused.
func (k *Keeper) reapOrphans(ctx context.Context, self uint64) error {
	var orphans []shard.Name
	lists := []*[]freshFile{&k.fresh, &k.released}
	if k.KeepStrays() {
		lists = lists[:1]
	}
	k.mu.Lock()
	for _, files := range lists {
		for ; len(*files) > 0 && time.Since((*files)[0].written) >= k.OrphanAge; *files = (*files)[1:] {
			orphans = append(orphans, (*files)[0].name)
		}
	}
	k.mu.Unlock()
	if len(orphans) == 0 {
		return nil
	}
	var newest consensus.Position
	k.Group.View(func(r kv.Reader, _ consensus.Position) {
		orphans = slices.DeleteFunc(orphans, func(n shard.Name) bool {
			p, i, _ := packtable.Naming(r, n)
			if p != nil && p.Shards[i].Node != self {
				k.watch(n) // The table won't tell this node when it stops naming it.
			}
			return p != nil
		})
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
	k.Group.Look(func(r kv.Reader) {
		orphans = slices.DeleteFunc(orphans, func(n shard.Name) bool { return packtable.Names(r, n) })
	})
	return k.Shards.Drop(orphans)
}

// ListResting returns the shards in one bucket that the node has dropped and still has.
var ListResting = rpc.Method[int, []shard.Labelled]{Path: "/store/resting", Allow: rpc.SiteNodes}

func (k *Keeper) listResting(ctx context.Context, bucket *int) (*[]shard.Labelled, error) {
	resting, err := k.Shards.Resting(ctx, *bucket)
	return &resting, err
}
