package replicate

import (
	"context"
	"slices"

	"meshvault/internal/buffer"
	"meshvault/internal/format/block"
	"meshvault/internal/format/segment"
	"meshvault/internal/rpc"
	"meshvault/internal/site/store"
)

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
