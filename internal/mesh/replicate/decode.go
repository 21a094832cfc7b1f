package replicate

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

func (r *Replicator) decode(ctx context.Context, b *body, old bool, loan *buffer.Loan) ([]block.Block, error) {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	// A body that needs only hashing doesn't wait behind deltas, nor do those wait behind compressed files.
	if parsed.HasOpened() {
		release, err := r.Mux.Memory.Line(budget.Closing).Acquire(ctx, "", openingCost(b.segment))
		if err != nil {
			return nil, err
		}
		defer release()
	} else if len(b.segment.Bases) > 0 || parsed.Work() >= cpu.MuchWork {
		decoders := r.decoders
		if old {
			decoders = r.oldDecoders
		}
		if err := decoders.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer decoders.Release(1)
	}
	return b.decode(ctx, r.Store.Lenient, r.Store.CPU, r.zstdEncoders, loan)
}

// decodeOpened returns the chunks of compressed files that a body holds.
func decodeOpened(ctx context.Context, parsed *segment.Body, src chunk.Source, encoders func() []zstandard.Encoder) ([]block.Block, error) {
	var loan buffer.Loan
	defer loan.End()
	opened, err := parsed.Opened(&loan)
	if err != nil || len(opened.Head) == 0 {
		return nil, err
	}
	chunks, err := opened.Decode(ctx, src, encoders)
	return block.BuildQuick(chunks), err
}

// decodingStore is what decoding needs of a store.
type decodingStore interface {
	chunk.Source
	GetBasesUnhashed(context.Context, []chunk.Name, *buffer.Loan) ([]*patch.Chunk, error)
}

// decode returns a body's chunks in the segment's order, so that a file's
// chunks stay together in their pack. A body that is damaged, or that lacks
// one of the segment's names, is Invalid. The chunks are valid until loan ends.
func (b *body) decode(ctx context.Context, st decodingStore, processors *cpu.Scheduler, encoders func() []zstandard.Encoder, loan *buffer.Loan) ([]block.Block, error) {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	var old buffer.Loan
	defer old.End()
	bases, err := b.bases(ctx, st, parsed, &old)
	if err != nil {
		return nil, err
	}
	var blocks []block.Block
	processors.Compute(cpu.Remote, parsed.Work(), func() {
		var patched store.Condenser
		if blocks, err = parsed.Decode(bases, loan, patched.Add); err == nil {
			blocks = append(blocks, patched.Blocks()...)
		}
	})
	if err == nil {
		var closed []block.Block
		closed, err = decodeOpened(ctx, parsed, st, encoders)
		blocks = append(blocks, closed...)
	}
	for _, damage := range []error{segment.ErrCorrupt, segment.ErrNoBase, archive.ErrCorrupt, archive.ErrMissing} {
		if errors.Is(err, damage) {
			return nil, rpc.Errorf(rpc.Invalid, "%w", err)
		}
	}
	if err != nil {
		return nil, err
	}

	places := make(map[chunk.Name]int, len(b.segment.Names))
	for i, name := range b.segment.Names {
		places[name] = i
	}
	slices.SortStableFunc(blocks, func(a, b block.Block) int { return places[a.Chunks[0].Name] - places[b.Chunks[0].Name] })
	for _, b := range blocks {
		for _, c := range b.Chunks {
			delete(places, c.Name)
		}
	}
	if len(places) > 0 {
		return nil, rpc.Errorf(rpc.Invalid, "%d chunks of a segment don't match their names", len(places))
	}
	return blocks, nil
}

func (b *body) usedBases(parsed *segment.Body) (used []chunk.Name) {
	for i, name := range b.segment.Bases {
		if parsed.Uses(i) {
			used = append(used, name)
		}
	}
	return used
}

// bases reads those that the body uses. They are valid until loan ends.
func (b *body) bases(ctx context.Context, st decodingStore, parsed *segment.Body, loan *buffer.Loan) ([]*patch.Chunk, error) {
	found, err := st.GetBasesUnhashed(ctx, b.usedBases(parsed), loan)
	if err != nil {
		return nil, err
	}
	bases := make([]*patch.Chunk, len(b.segment.Bases))
	for i := range bases {
		if parsed.Uses(i) {
			bases[i], found = found[0], found[1:]
		}
		if bases[i] != nil && (b.segment.Borrowed || i >= len(bases)-b.found) { // It may be another host's, so nothing that is stored may depend on it.
			bases[i] = &patch.Chunk{Chunk: bases[i].Chunk}
			bases[i].ForgetBases()
		}
	}
	return bases, nil
}
