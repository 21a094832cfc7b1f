package replicate

import (
	"context"
	"errors"
	"time"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	"meshvault/internal/format/segment"
	"meshvault/internal/rpc"
)

const (
	// storeWait is how long a request waits for chunks that were announced before they were stored.
	storeWait = 2 * time.Second
	// busyWaits is how many times that a plan waits for a busy site.
	busyWaits = 5
	// planPage is the encoded size at which a plan is continued in another
	// reply. It describes some 30 GB of changed data.
	planPage = 16 << 20
	// planBatch is how many manifest nodes are read for a plan at once.
	planBatch = 512
)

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
