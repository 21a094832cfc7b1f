package replicate

import (
	"context"
	"errors"
	"slices"
	"time"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	"meshvault/internal/format/segment"
	"meshvault/internal/rpc"
	"meshvault/internal/wait"
)

const (
	// storeWait is how long a request waits for chunks that were announced before they were stored.
	storeWait = 2 * time.Second
	// busyWaits is how many times that a plan waits for a busy site.
	busyWaits = 5
	// encodeTimeout ends an encoding, which outlives the request that began it.
	encodeTimeout = 30 * time.Second
	// planPage is the encoded size at which a plan is continued in another
	// reply. It describes some 30 GB of changed data.
	planPage = 16 << 20
	// planBatch is how many manifest nodes are read for a plan at once.
	planBatch = 512
)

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

// planner gathers one page of a plan.
type planner struct {
	*Replicator
	reply planReply
	size  int
	batch []manifest.Item
}

var errPageFull = errors.New("the page is full")

// servePlan sends the manifest nodes by which two trees differ, as deltas against those they replace.
func (r *Replicator) servePlan(ctx context.Context, req *planRequest) (*planReply, error) {
	if err := r.confirmState(ctx); err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "site %s can't confirm its state: %w", r.site, err)
	}
	p, seen := planner{Replicator: r}, 0
	err := manifest.Diff(ctx, r.Store.Nodes(), req.Base, req.Root, func(item manifest.Item) error {
		switch {
		case !item.Node:
			return nil
		case item.Absent:
			return rpc.Errorf(rpc.NotFound, "site %s lacks part of the manifest", r.site)
		case p.size >= planPage:
			p.reply.Next = seen
			return errPageFull
		}
		if seen++; seen <= req.Skip {
			return nil
		}
		if p.batch = append(p.batch, item); len(p.batch) < planBatch {
			return nil
		}
		return p.flush(ctx)
	})
	if err == nil || errors.Is(err, errPageFull) {
		err = p.flush(ctx)
	}
	return &p.reply, err
}

// confirmState waits until this node has all that its site has committed. Without a
// leader it gives up long before the plan's own timeout. With one the site is only
// busy, and a refusal would move the asker to a node and a connection that are no better.
func (r *Replicator) confirmState(ctx context.Context) (err error) {
	for range busyWaits {
		current, cancel := context.WithTimeout(ctx, storeWait)
		_, err = r.Group.Barrier(current)
		cancel()
		if _, led := r.Group.Leader(); err == nil || !led {
			break
		}
	}
	return err
}

func (p *planner) flush(ctx context.Context) error {
	names := make([]chunk.Name, len(p.batch))
	for i, item := range p.batch {
		names[i] = item.Name
	}
	nodes, err := p.Store.Nodes().Get(ctx, names)
	if err != nil {
		return err
	}
	var cut segment.Builder
	var chunks []chunk.Chunk
	for i, item := range p.batch {
		if nodes[i] == nil {
			return rpc.Errorf(rpc.NotFound, "site %s lacks part of the manifest", p.site)
		}
		cut.Add(item.Name, len(nodes[i]), item.Like)
		chunks = append(chunks, chunk.Chunk{Name: item.Name, Data: nodes[i]})
		if cut.Size < segment.MaxPlain-chunk.MaxSize && i < len(p.batch)-1 {
			continue
		}
		b, _, err := p.encode(ctx, cut.Take(), block.Build(chunks), segment.Quick, false)
		if err != nil {
			return err
		}
		p.reply.Parts = append(p.reply.Parts, planPart{b.segment.Bases, len(b.data)})
		p.reply.Bulk.Parts = append(p.reply.Bulk.Parts, b.data)
		p.size, chunks = p.size+len(b.data), nil
	}
	p.batch = p.batch[:0]
	return nil
}
