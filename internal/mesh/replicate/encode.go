package replicate

import (
	"context"
	"slices"
	"time"

	"meshvault/internal/buffer"
	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/segment"
	"meshvault/internal/rpc"
	"meshvault/internal/site/store"
	"meshvault/internal/wait"
)

// encodeTimeout ends an encoding, which outlives the request that began it.
const encodeTimeout = 30 * time.Second

// encodeUpload makes the body of a segment whose blocks are still in memory.
func (r *Replicator) encodeUpload(ctx context.Context, s segment.Segment, blocks []block.Block) (*body, error) {
	b, patched, err := r.encode(ctx, s, blocks, segment.Quick, false)
	if err == nil && !patched && len(s.Bases) > 0 {
		b.segment.Bases = nil // Receivers would look for bases that the body never uses.
		b.data, _ = segment.Encode(blocks, nil, segment.Quick)
	}
	return b, err
}

// encode makes the body of s, which holds blocks. An old one is worked on after the site's own backups.
func (r *Replicator) encode(ctx context.Context, s segment.Segment, blocks []block.Block, effort segment.Effort, old bool) (b *body, patched bool, err error) {
	encoders, rank := r.encoders, store.Here
	if old {
		encoders, rank = r.oldEncoders, store.Afar
	}
	laborious := len(s.Bases) > 0 || effort > segment.Quick // Otherwise it is only a copy.
	if laborious {
		if err := encoders.Acquire(ctx, 1); err != nil {
			return nil, false, err
		}
		defer encoders.Release(1)
	}
	var loan buffer.Loan
	defer loan.End()
	bases := make([][]byte, len(s.Bases))
	found, _ := r.Store.GetBases(ctx, rank, s.Bases, &loan) // A base that can't be read now only costs bytes.
	for i, base := range found {
		if base != nil {
			bases[i] = base.Data
		}
	}
	b = &body{segment: s, effort: effort}
	work := 0
	for i := 0; i < len(blocks) && laborious; i++ {
		work += blocks[i].Size()
	}
	r.Store.Compute(rank, work, func() { b.data, patched = segment.Encode(blocks, bases, effort) })
	return b, patched, nil
}

// serveSegment returns a body that this node has at hand, or else encodes it.
func (r *Replicator) serveSegment(ctx context.Context, req *segmentRequest) (*segmentReply, error) {
	var b *body
	switch {
	case req.ID != nil:
		if b = r.bodies.get(*req.ID); b == nil {
			return nil, rpc.Errorf(rpc.NotFound, "that segment is no longer at hand")
		}
	case req.Segment == nil || req.Segment.Validate() != nil:
		return nil, rpc.Errorf(rpc.Invalid, "the request names no valid segment")
	default:
		b = r.bodies.get(req.Segment.ID())
	}
	effort := segment.Quick
	if req.Effort > effort && (b == nil || b.couldShrink()) && r.spare.TryAcquire(1) {
		defer r.spare.Release(1)
		effort = segment.Thorough
	}
	if b == nil {
		var err error
		if b, err = r.encodeStored(ctx, *req.Segment, effort, req.Old); err != nil {
			return nil, err
		}
	} else if effort > b.effort {
		if better, err := r.encodeStored(ctx, b.segment, effort, req.Old); err == nil {
			b = better
		}
	}
	return &segmentReply{Bulk: rpc.Bulk{Parts: [][]byte{b.data}}}, nil
}

// encodeStored encodes a segment from the site's store, and keeps it for other sites.
func (r *Replicator) encodeStored(ctx context.Context, s segment.Segment, effort segment.Effort, old bool) (*body, error) {
	id := s.ID()
	b, err, _ := r.encodings.Do(string(id[:]), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), encodeTimeout)
		defer cancel()
		blocks, err := r.storedBlocks(ctx, s.Names)
		if err != nil {
			return nil, err
		}
		b, _, err := r.encode(ctx, s, blocks, effort, old)
		if err == nil {
			r.bodies.put(id, b)
			r.bodies.get(id) // It has been asked for, so it must not crowd out offers that haven't.
		}
		return b, err
	})
	if err != nil {
		return nil, err
	}
	return b.(*body), nil
}

// storedBlocks returns all of the named chunks, or an error.
func (r *Replicator) storedBlocks(ctx context.Context, names []chunk.Name) ([]block.Block, error) {
	distinct := len(slices.Compact(slices.SortedFunc(slices.Values(names), chunk.Name.Compare)))
	for start := time.Now(); ; {
		encoded, err := r.Store.GetBlocks(ctx, names)
		if err != nil {
			return nil, err
		}
		joined := slices.Concat(encoded...)
		count, plain, err := block.Measure(joined)
		switch {
		case err != nil:
			return nil, err
		case plain > segment.MaxPlain:
			return nil, rpc.Errorf(rpc.Invalid, "a segment of %d bytes is past the limit of %d", plain, segment.MaxPlain)
		case count >= distinct:
			return block.DecodeAll(joined)
		case time.Since(start) > storeWait || !wait.Sleep(ctx, 100*time.Millisecond):
			return nil, rpc.Errorf(rpc.NotFound, "site %s lacks %d of the segment's %d chunks", r.site, distinct-count, distinct)
		}
	}
}
