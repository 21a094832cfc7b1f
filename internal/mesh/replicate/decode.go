package replicate

import (
	"context"
	"errors"
	"slices"

	"meshvault/internal/buffer"
	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/patch"
	"meshvault/internal/format/segment"
	"meshvault/internal/rpc"
	"meshvault/internal/site/store"
)

func (r *Replicator) decode(ctx context.Context, b *body, loan *buffer.Loan) ([]block.Block, error) {
	// A body that needs only hashing doesn't wait behind deltas.
	if parsed, err := segment.Parse(b.data, len(b.segment.Bases)); err == nil && (len(b.segment.Bases) > 0 || parsed.Work() >= store.MuchWork) {
		if err := r.decoders.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.decoders.Release(1)
	}
	return b.decode(ctx, r.Store, loan)
}

// workshop is what decoding needs of a store.
type workshop interface {
	GetBases(context.Context, store.Origin, []chunk.Name, *buffer.Loan) ([]*patch.Chunk, error)
	Compute(from store.Origin, bytes int, work func())
}

// decode returns a body's chunks in the segment's order, so that a file's
// chunks stay together in their pack. A body that is damaged, or that lacks
// one of the segment's names, is Invalid. The chunks are valid until loan ends.
func (b *body) decode(ctx context.Context, st workshop, loan *buffer.Loan) ([]block.Block, error) {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	var used []chunk.Name
	for i, name := range b.segment.Bases {
		if parsed.Uses(i) {
			used = append(used, name)
		}
	}
	var old buffer.Loan
	defer old.End()
	found, err := st.GetBases(ctx, store.Afar, used, &old)
	if err != nil {
		return nil, err
	}
	bases := make([]*patch.Chunk, len(b.segment.Bases))
	for i := range bases {
		if parsed.Uses(i) {
			bases[i], found = found[0], found[1:]
		}
	}
	var blocks []block.Block
	st.Compute(store.Afar, parsed.Work(), func() {
		var patched []*patch.Chunk
		patched, blocks, err = parsed.Decode(bases, loan)
		blocks = append(blocks, store.Condense(patched)...)
	})
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, segment.ErrNoBase) {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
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
	return blocks, err
}
