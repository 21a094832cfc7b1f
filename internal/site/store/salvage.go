package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// Salvager stores again what is left of packs that are beyond parity, were dropped by mistake, or are unknown to the table.
type Salvager struct {
	group     *consensus.Group
	client    *rpc.Client
	roster    *roster.Roster
	stripes   *stripe.Stripes
	log       *slog.Logger
	table     *Table
	health    *Health
	locator   *Locator
	reader    *Reader
	writer    *Writer
	reclaimer *Reclaimer
}

// Salvage stores the chunks that survive in the remains of a pack that is beyond
// parity, and only then gives the pack up. The packs that depend on it are salvaged
// too, so that a chunk whose base is lost becomes Absent with it.
//
// It must not ask the index, which may be waiting for this pack's trailer.
func (s *Salvager) Salvage(ctx context.Context, p *packtable.Pack, remains []byte) error {
	var dependents []packtable.Number
	s.group.View(func(r kv.Reader, _ consensus.Position) {
		dependents = slices.Collect(packtable.Dependents(r, p.Number))
	})
	for _, n := range dependents {
		err := s.table.following(ctx, n, func(dependent *packtable.Pack) error {
			whole, err := s.stripes.ReadPack(ctx, nil, dependent)
			if err != nil && !errors.Is(err, stripe.ErrLost) {
				return err
			}
			return s.Salvage(ctx, dependent, whole)
		})
		if err != nil {
			return err
		}
	}

	loss := packtable.Loss{Number: p.Number, Layout: p.Layout, Lost: p.Chunks, SalvagedAfter: s.table.Summary().Last}
	w := rewriter{reader: s.reader, writer: s.writer}
	for frames := range slices.Chunk(slices.Collect(s.stripes.Cipher(p.ID).Salvage(remains)), applyBatch) {
		blocks, err := s.revive(frames, func(bases []chunk.Name) ([]*patch.Chunk, error) { return s.basesIn(ctx, p.Dependencies, bases) })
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
	loss.Keep = loss.Lost > 0
	if _, err := packtable.Declare.Propose(ctx, s.group, &loss); err != nil {
		return err
	}
	s.log.Error("a pack, or one that it depends on, was damaged beyond parity",
		"pack", p.ID.String(), "lost_chunks", loss.Lost, "salvaged_chunks", p.Chunks-loss.Lost)
	return nil
}

// revive returns as blocks all that can be made of some frames of a pack.
func (s *Salvager) revive(frames [][]byte, bases func([]chunk.Name) ([]*patch.Chunk, error)) ([]block.Block, error) {
	if !patch.Is(frames[0]) {
		return decodeEach(frames)
	}
	applied, err := s.reader.apply(frames, reading{}, bases)
	var chunks []chunk.Chunk
	for _, c := range applied {
		if c != nil {
			chunks = append(chunks, c.Chunk)
		}
	}
	return block.BuildQuick(chunks), err
}

// basesIn reads chunks from the packs that are depended on. One is nil if it is lost for certain.
func (s *Salvager) basesIn(ctx context.Context, dependencies []packtable.Dependency, names []chunk.Name) ([]*patch.Chunk, error) {
	found, missing := map[chunk.Name]*patch.Chunk{}, map[chunk.Name]bool{}
	for _, name := range names {
		missing[name] = true
	}
	for i := 0; i < len(dependencies) && len(missing) > 0; i++ {
		err := s.table.following(ctx, dependencies[i].Pack, func(p *packtable.Pack) error {
			frames, failure := s.framesWith(ctx, p, missing)
			for _, encoded := range frames {
				b, err := block.Decode(encoded)
				if err != nil {
					return err
				}
				for _, c := range b.Chunks {
					if missing[c.Name] {
						found[c.Name] = &patch.Chunk{Chunk: c}
						delete(missing, c.Name)
					}
				}
			}
			return failure
		})
		if err != nil && !errors.Is(err, stripe.ErrLost) {
			return nil, err
		}
	}
	bases := make([]*patch.Chunk, len(names))
	for i, name := range names {
		bases[i] = found[name]
	}
	return bases, nil
}

// framesWith returns the frames of p that may hold the wanted chunks. With an
// error it returns those that it could read.
func (s *Salvager) framesWith(ctx context.Context, p *packtable.Pack, wanted map[chunk.Name]bool) ([][]byte, error) {
	entries, err := s.stripes.Entries(ctx, p)
	if errors.Is(err, stripe.ErrLost) {
		remains, err := s.stripes.ReadPack(ctx, nil, p)
		return slices.Collect(s.stripes.Cipher(p.ID).Salvage(remains)), err
	} else if err != nil {
		return nil, err
	}
	var frames []pack.Range
	for _, e := range entries {
		if wanted[e.Name] {
			frames = append(frames, e.Frame)
		}
	}
	r := &stripe.Read{Pack: p, Frames: slices.Compact(frames)}
	s.stripes.ReadFrames(ctx, nil, []*stripe.Read{r})
	return slices.DeleteFunc(r.Contents, func(encoded []byte) bool { return encoded == nil }), r.Err
}
