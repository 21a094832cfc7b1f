package store

import (
	"context"
	"errors"
	"slices"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/patch"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/stripe"
)

// Salvage stores the chunks that survive in the remains of a pack that is beyond
// parity, and only then gives the pack up. The packs that lean on it are salvaged
// too, so that a chunk whose base is lost becomes Absent with it.
func (s *Store) Salvage(ctx context.Context, p *packtable.Pack, remains []byte) error {
	var leaners []packtable.Number
	s.Group.View(func(r kv.Reader, _ consensus.Position) { leaners = slices.Collect(packtable.Leaners(r, p.Number)) })
	for _, n := range leaners {
		err := s.following(ctx, n, func(leaner *packtable.Pack) error {
			whole, err := s.Stripes.ReadPack(ctx, leaner)
			if err != nil && !errors.Is(err, stripe.ErrLost) {
				return err
			}
			return s.Salvage(ctx, leaner, whole)
		})
		if err != nil {
			return err
		}
	}

	loss := packtable.Loss{Number: p.Number, Layout: p.Layout, Lost: p.Chunks}
	w := rewriter{store: s, held: map[chunk.Name]bool{}}
	for frames := range slices.Chunk(slices.Collect(s.Stripes.Cipher(p.ID).Salvage(remains)), applyBatch) {
		blocks, err := s.revive(ctx, frames)
		for i := 0; i < len(blocks) && err == nil; i++ {
			loss.Lost, err = loss.Lost-uint32(len(blocks[i].Chunks)), w.add(ctx, blocks[i])
		}
		if err != nil {
			return err
		}
	}
	if err := w.flush(ctx); err != nil {
		return err
	}
	if _, err := packtable.Declare.Propose(ctx, s.Group, &loss); err != nil {
		return err
	}
	s.Log.Error("a pack, or one that it leans on, was damaged beyond parity",
		"pack", p.ID.String(), "lost_chunks", loss.Lost, "salvaged_chunks", p.Chunks-loss.Lost)
	return nil
}

// revive returns as blocks all that can be made of some frames of one pack.
func (s *Store) revive(ctx context.Context, frames [][]byte) ([]block.Block, error) {
	if !patch.Is(frames[0]) {
		return decodeEach(frames)
	}
	applied, err := s.apply(ctx, frames)
	var chunks []chunk.Chunk
	for _, c := range applied {
		if c != nil {
			chunks = append(chunks, c.Chunk)
		}
	}
	return block.BuildQuick(chunks), err
}
