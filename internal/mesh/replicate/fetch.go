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

// nearlyAll reports whether part is so much of whole that the difference is not worth a segment of its own.
func nearlyAll(part, whole int) bool { return part*8 >= whole*7 }

// gainsLittle reports whether an offered segment would cost little more without its bases,
// as when only its manifest nodes are deltas. That is sooner had than a plan.
func (w want) gainsLittle() bool {
	const usualChunk = 64 << 10
	return len(w.Segment.Names)*usualChunk <= 2*(w.Size+usualChunk)
}

// fetch brings what the site lacks of one segment into this node's memory.
func (r *Replicator) fetch(ctx context.Context, o *fetchOrder) (*fetchResult, error) {
	whole := o.Segment
	presence, err := r.Store.Have(ctx, slices.Concat(whole.Names, whole.Bases), o.After)
	if err != nil {
		return nil, err
	}
	var s segment.Segment
	for i, name := range whole.Names {
		if presence[i].State == store.Absent && (i >= len(o.Claimed) || !o.Claimed[i]) {
			s.Names = append(s.Names, name)
		}
	}
	// A delta is asked for only against a base that is stored here.
	for i, name := range whole.Bases {
		if presence[len(whole.Names)+i].State != store.Absent && !o.Plain {
			s.Bases = append(s.Bases, name)
		}
	}
	needed, allBases := len(s.Names), len(s.Bases) == len(whole.Bases)
	switch {
	case len(s.Names) == 0:
		return &fetchResult{}, nil
	case o.Offered && !nearlyAll(len(s.Bases), len(whole.Bases)) && !o.gainsLittle():
		return &fetchResult{}, nil // this site is behind, and a plan will find bases that it has
	case allBases && (o.Body != nil || nearlyAll(len(s.Names), len(whole.Names))):
		s = whole
	default:
		o.Body, o.From.Ready = nil, false
	}

	result, b := &fetchResult{Parcel: &parcel{s.ID(), needed < len(s.Names)}}, &body{segment: s, data: o.Body, effort: o.Effort}
	if b.data == nil {
		reply, err := r.download(ctx, o, s)
		if err != nil {
			return failed(err), nil
		}
		b.data, result.Moved, result.Idle = reply.Bytes(), len(reply.Bytes()), reply.Idle
	}
	r.bodies.put(result.Parcel.ID, b)
	return result, nil
}

// unpack decodes a fetched segment and stores its chunks.
func (r *Replicator) unpack(ctx context.Context, p *parcel) (*rpc.Empty, error) {
	b := r.bodies.get(p.ID)
	if b == nil {
		return nil, rpc.Errorf(rpc.NotFound, "the segment was dropped before it was unpacked")
	}
	var loan buffer.Loan
	err := r.Store.Produce(ctx, store.Afar, func() ([]block.Block, error) {
		blocks, err := r.decode(ctx, b, &loan)
		if err == nil && p.Surplus {
			return r.Store.Lacking(ctx, blocks)
		}
		return blocks, err
	})
	if err == nil { // A write that failed may still be reading it.
		loan.End()
	}
	return &rpc.Empty{}, err
}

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
