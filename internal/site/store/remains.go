package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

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

// Recover stores again the chunks of a pack that was given up, and then abandons its
// remains. It fails unless it can have them all.
func (s *Salvager) Recover(ctx context.Context, p *packtable.Pack) error {
	if err := s.restore(ctx, p); err != nil {
		return err
	}
	s.log.Info("a pack that was given up has returned", "pack", p.ID.String())
	_, err := packtable.Abandon.Propose(ctx, s.group, &[]pack.ID{p.ID})
	return err
}

// RecoverDropped stores again the chunks of the dropped packs whose shards are still
// resting, and returns how many packs those were. It undoes a drop that was a mistake.
func (s *Salvager) RecoverDropped(ctx context.Context) (recovered int, err error) {
	s.reclaimer.sweep(ctx, false) // A slow node has yet to put its shards to rest.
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
func (s *Salvager) restingPacks(ctx context.Context, bucket int) (packs []*packtable.Pack, err error) {
	v := s.roster.View()
	found, err := listLoose(ctx, s.client, v.Where(func(n *roster.Node) bool { return n.Up }), keeper.ListResting, &bucket)
	s.group.Look(func(r kv.Reader) {
		for id, resting := range found {
			for _, p := range layouts(v, resting, nil) {
				if packtable.ByID(r, id) == nil && shortfall(p) <= 0 {
					packs = append(packs, p)
				}
			}
		}
	})
	return packs, err
}

var errBaseless = errors.New("holds patches whose bases are missing")

// restore makes Durable every chunk of a pack that is not in the table.
func (s *Salvager) restore(ctx context.Context, p *packtable.Pack) error {
	whole, err := s.stripes.ReadPack(ctx, nil, p)
	if err != nil {
		return err
	}
	w, complete := rewriter{reader: s.reader, writer: s.writer}, true
	for frames := range slices.Chunk(slices.Collect(s.stripes.Cipher(p.ID).Salvage(whole)), applyBatch) {
		blocks, err := s.revive(frames, func(names []chunk.Name) ([]*patch.Chunk, error) {
			bases, err := s.reader.read(ctx, names, reading{})
			complete = complete && !slices.Contains(bases, nil)
			return bases, err
		})
		if err == nil {
			err = s.addUnlessDurable(ctx, &w, blocks)
		}
		if err != nil {
			return err
		}
	}
	if err := w.flush(ctx); err != nil || complete {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "pack %s %w", p.ID, errBaseless)
}

func (s *Salvager) addUnlessDurable(ctx context.Context, r *rewriter, blocks []block.Block) error {
	presence, err := s.locator.Have(ctx, block.Names(blocks), s.group.Applied())
	for i := 0; i < len(blocks) && err == nil; i++ {
		count := len(blocks[i].Chunks)
		if slices.ContainsFunc(presence[:count], func(p Presence) bool { return p.State != Durable }) {
			err = r.add(ctx, blocks[i])
		}
		presence = presence[count:]
	}
	return err
}
