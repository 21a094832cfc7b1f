package replicate

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// storeWait is how long a request waits for chunks that were announced before they were stored.
	storeWait = 2 * time.Second
	// busyWaits is how many times that a plan waits for a busy site.
	busyWaits = 5
	// planPage is the encoded size at which a plan is continued in another
	// reply. It describes some 30 GB of changed data.
	planPage = 16 << 20
	// planTimeout allows a full page over a slow link.
	planTimeout = 5 * time.Minute
	// planBatch is how many manifest nodes are read for a plan at once.
	planBatch = 512
)

// planner gathers one page of a plan.
type planner struct {
	*Replicator
	reply *planReply
	size  int
	batch []manifest.Item
}

// servePlan sends a page of the manifest nodes by which two trees differ, as deltas against those they replace.
func (r *Replicator) servePlan(ctx context.Context, req *planRequest) (*planReply, error) {
	if err := r.confirmState(ctx); err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "site %s can't confirm its state: %w", r.site, err)
	}
	key := planRequest{Root: req.Root, Base: req.Base}
	reply, next, err := r.plans.page(ctx, key, req.Skip, func(ctx context.Context, emit func(*planReply, int) error) (*planReply, error) {
		return r.makePlan(ctx, req, emit)
	})
	if err != nil {
		return nil, err
	}
	reply.Next = next
	return reply, nil
}

func (r *Replicator) makePlan(ctx context.Context, req *planRequest, emit func(*planReply, int) error) (*planReply, error) {
	p, seen := planner{Replicator: r, reply: &planReply{}}, 0
	err := manifest.Diff(ctx, r.Store.Nodes(), req.Base, req.Root, func(item manifest.Item) error {
		switch {
		case !item.Node:
			return nil
		case item.Absent:
			r.reportMiss(ctx, req.Snapshot)
			return rpc.Errorf(rpc.NotFound, "site %s lacks part of the manifest", r.site)
		case p.size >= planPage:
			if err := emit(p.reply, seen); err != nil {
				return err
			}
			p.reply, p.size = &planReply{}, 0
		}
		seen++
		if seen <= req.Skip {
			return nil
		}
		p.batch = append(p.batch, item)
		if len(p.batch) < planBatch {
			return nil
		}
		return p.flush(ctx)
	})
	if err == nil {
		err = p.flush(ctx)
	}
	return p.reply, err
}

// reportMiss has a snapshot audited that another site asked for in vain, if this site lists it.
// The other site may be reading old records, and ask for one that is long gone.
func (r *Replicator) reportMiss(ctx context.Context, id record.ID) {
	var e catalog.Entry
	r.Group.Look(func(state kv.Reader) { e, _ = r.Catalog.Lookup(state, id) })
	if e.Listed {
		_ = r.Store.ReportMiss(ctx, e.Snapshot.Root) // The next request would miss it again.
	}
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
		b, err := p.encode(ctx, cut.Take(), block.Build(chunks), archive.Opened{}, segment.Quick, false)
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

// fetchPlan stores the manifest nodes by which a snapshot differs from a base.
func (r *Replicator) fetchPlan(ctx context.Context, o *planOrder) (*fetchResult, error) {
	p, err := r.peers.named(o.From.Site)
	if err != nil {
		return nil, err
	}
	result := &fetchResult{}
	for req := (planRequest{Snapshot: o.Snapshot, Root: o.Root, Base: o.Base}); ; {
		page, err := wan.Watch(ctx, p.Link, schedule.StallTime(o.From.Turn), func(ctx context.Context) (*planReply, error) {
			return wan.Fetch(ctx, p.Link, wan.Transfer{Turn: o.From.Turn, Patience: planTimeout}, getPlan, &req)
		})
		if err != nil {
			return failed(err), nil
		}
		result.Moved += len(page.Bytes())
		if err := r.storePlan(ctx, page, o.Reserved); err != nil {
			return nil, err
		}
		if page.Next <= req.Skip {
			return result, nil
		}
		req.Skip = page.Next
	}
}

func (r *Replicator) storePlan(ctx context.Context, page *planReply, reserved bool) error {
	write := r.Store.Write
	if reserved {
		write = r.Store.WriteReserved
	}
	parts, err := splitPlan(page.Parts, page.Bytes())
	if err != nil {
		return err
	}
	var nodes []block.Block
	plain := 0
	for i, part := range parts {
		blocks, err := r.decode(ctx, part, nil)
		if err != nil {
			return err
		}
		nodes = append(nodes, blocks...)
		for _, b := range blocks {
			plain += b.Size()
		}
		if plain >= segment.MaxPlain || i == len(parts)-1 {
			nodes, err = r.Store.Lacking(ctx, nodes)
			if err != nil {
				return err
			}
			if err := write(ctx, nodes); err != nil {
				return err
			}
			nodes, plain = nil, 0
		}
	}
	return nil
}

// splitPlan returns the bodies that lie back to back in a page of a plan.
func splitPlan(parts []planPart, rest []byte) (bodies []*body, err error) {
	for _, part := range parts {
		if part.Size < 0 || part.Size > len(rest) || len(part.Bases) > segment.MaxBases {
			return nil, rpc.Errorf(rpc.Invalid, "a plan's parts don't fit its bytes")
		}
		bodies = append(bodies, &body{segment: segment.Segment{Bases: part.Bases}, data: rest[:part.Size]})
		rest = rest[part.Size:]
	}
	return bodies, nil
}
