package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// sweepPatience is how long the nodes get to free the space of dropped packs. They go on by themselves.
const sweepPatience = 30 * time.Second

// Recover stores again the chunks of a pack that was given up, and then abandons its
// remains. It fails unless it can have them all.
func (s *Store) Recover(ctx context.Context, p *packtable.Pack) error {
	if err := s.restore(ctx, p); err != nil {
		return err
	}
	s.Log.Info("a pack that was given up has returned", "pack", p.ID.String())
	_, err := packtable.Abandon.Propose(ctx, s.Group, &[]pack.ID{p.ID})
	return err
}

// RecoverDropped stores again the chunks of the dropped packs whose shards are still
// resting, and returns how many packs those were. It undoes a drop that was a mistake.
func (s *Store) RecoverDropped(ctx context.Context) (recovered int, err error) {
	for bucket := range shard.Buckets {
		packs, failure := s.restingPacks(ctx, bucket)
		for _, p := range packs {
			if s.restore(ctx, p) == nil { // Many are only the odd shards of failed writes.
				recovered++
			}
		}
		err = cmp.Or(err, failure)
		if ctx.Err() != nil {
			return recovered, ctx.Err()
		}
	}
	return recovered, err
}

// restingPacks puts together, from their shards' labels, the packs of a bucket that have left the table.
func (s *Store) restingPacks(ctx context.Context, bucket int) (packs []*packtable.Pack, err error) {
	type coding struct {
		id   pack.ID
		code pack.Code
	}
	found := map[coding]*packtable.Pack{}
	for _, n := range s.Roster.View().Where(func(n *roster.Node) bool { return n.Up }) {
		bound, cancel := n.Bind(ctx)
		resting, failure := keeper.ListResting.Call(bound, s.Client, n.Addr, &bucket)
		cancel()
		if failure != nil {
			err = cmp.Or(err, failure)
			continue
		}
		for _, r := range *resting {
			key := coding{r.Name.Pack, r.Label.Code}
			if key.code.Data < 1 || key.code.Data > pack.MaxData || r.Label.Index >= key.code.Width() {
				continue
			}
			if found[key] == nil {
				found[key] = &packtable.Pack{ID: key.id, Size: key.code.Size, Trailer: r.Label.Trailer, Shards: make([]packtable.Shard, key.code.Width())}
			}
			found[key].Shards[r.Label.Index] = packtable.Shard{Node: n.ID, Stamp: r.Name.Stamp, Nonce: r.Name.Nonce}
		}
	}
	s.Group.Look(func(r kv.Reader) {
		for _, p := range found {
			if packtable.ByID(r, p.ID) == nil && len(p.Shape().Holders) >= p.Code().Data {
				packs = append(packs, p)
			}
		}
	})
	return packs, err
}

// restore makes Durable every chunk of a pack that is not in the table.
func (s *Store) restore(ctx context.Context, p *packtable.Pack) error {
	whole, err := s.Stripes.ReadPack(ctx, nil, p)
	if err != nil {
		return err
	}
	w, complete := rewriter{store: s}, true
	for frames := range slices.Chunk(slices.Collect(s.Stripes.Cipher(p.ID).Salvage(whole)), applyBatch) {
		blocks, err := s.revive(frames, func(names []chunk.Name) ([]*patch.Chunk, error) {
			bases, err := s.read(ctx, names, reading{})
			complete = complete && !slices.Contains(bases, nil)
			return bases, err
		})
		if err == nil {
			err = w.addUnlessDurable(ctx, blocks)
		}
		if err != nil {
			return err
		}
	}
	if err := w.flush(ctx); err != nil || complete {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "pack %s holds patches whose bases are missing", p.ID)
}

func (r *rewriter) addUnlessDurable(ctx context.Context, blocks []block.Block) error {
	presence, err := r.store.Have(ctx, block.Names(blocks), r.store.Group.Applied())
	for i := 0; i < len(blocks) && err == nil; i++ {
		count := len(blocks[i].Chunks)
		if slices.ContainsFunc(presence[:count], func(p Presence) bool { return p.State != Durable }) {
			err = r.add(ctx, blocks[i])
		}
		presence = presence[count:]
	}
	return err
}

// AbandonRemains has the shards of the packs that were given up deleted, if needless
// says of the same state that no snapshot lacks their chunks.
func (s *Store) AbandonRemains(ctx context.Context, needless func(kv.Reader) bool) error {
	var ids []pack.ID
	s.Group.Look(func(r kv.Reader) {
		for p := range packtable.Remains(r) {
			ids = append(ids, p.ID)
		}
		if len(ids) > 0 && (packtable.Summarize(r).Unaudited > 0 || !needless(r)) {
			ids = nil
		}
	})
	for part := range slices.Chunk(ids, commandBatch) {
		if _, err := packtable.Abandon.Propose(ctx, s.Group, &part); err != nil {
			return err
		}
	}
	return nil
}

// Purge has the nodes that are up free the space of all dropped shards now, without their rest.
func (s *Store) Purge(ctx context.Context) { s.sweep(ctx, true) }

// sweep gives the nodes that are up some time to catch up with what has been dropped.
func (s *Store) sweep(ctx context.Context, all bool) {
	var calls sync.WaitGroup
	req := &keeper.SweepRequest{At: s.Group.Applied(), All: all}
	for _, n := range s.Roster.View().Where(func(n *roster.Node) bool { return n.Up }) {
		calls.Go(func() {
			ctx, cancel := n.BindFor(ctx, sweepPatience)
			defer cancel()
			_, _ = keeper.Sweep.Call(ctx, s.Client, n.Addr, req) // One that fails gets there later.
		})
	}
	calls.Wait()
}
