package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// openTimeout is how long a request waits for its files to be opened, well within a fetch's patience.
// What is not done by then goes as it is, and how far a file has been read is kept for the next.
const openTimeout = 15 * time.Second

// maxOpening is how many segments a node opens at once, and how many it makes again. Each takes some 50 MB.
const maxOpening = 6

// doOpen has a segment served by the node that keeps track of its first compressed file.
var doOpen = rpc.Method[segmentRequest, segmentReply]{Path: "/v1/replicate/open", Allow: rpc.SiteNodes, MaxBytes: maxMessage, Reserve: 2 << 20}

func (r *Replicator) source() archive.Source {
	return archive.Source{Nodes: r.Store.Lenient.Nodes(), Data: r.Store.Lenient}
}

// serveSegment returns a body that this node has at hand, or else has it encoded.
func (r *Replicator) serveSegment(ctx context.Context, req *segmentRequest) (*segmentReply, error) {
	if req.Segment == nil || req.Segment.Validate() != nil || len(req.Segment.Spans) == 0 {
		return r.serveHere(ctx, req)
	}
	s, narrowed := *req.Segment, *req
	narrowed.Segment = &s
	if !req.Effort.Has(segment.Open) {
		s.Spans = nil
		return r.serveHere(ctx, &narrowed)
	}
	// Only a site that lists the snapshot has its files from their beginning.
	if req.Snapshot == nil && r.bodies.get(s.ID()) != nil {
		return r.serveHere(ctx, req)
	}
	if s.Spans = r.opener.Compressed(ctx, r.source(), s.Spans); len(s.Spans) == 0 {
		return r.serveHere(ctx, &narrowed)
	}
	if node := r.anyNode(spreadOf(s.Spans[0].File.Key())); node.ID != r.Group.Self().ID {
		if reply, err := consensus.CallMember(ctx, r.Group, r.Client, node, doOpen, &narrowed); err == nil {
			return reply, nil
		}
	}
	return r.serveHere(ctx, &narrowed)
}

// openFiles returns as many of a segment's chunks as it can in their opened form, and the names of the others.
func (r *Replicator) openFiles(ctx context.Context, s segment.Segment, effort segment.Effort) (opened archive.Opened, rest []chunk.Name) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	defer func() {
		if len(s.Spans) > 0 && len(rest) > 0 && ctx.Err() != nil {
			r.Log.Info("part of a compressed file is sent whole, since the node was too busy to open it in time", "chunks", len(rest))
		}
	}()
	cost := buffer.Cost(1)
	if len(s.Spans) == 0 || r.openers.Acquire(ctx, cost) != nil {
		return opened, s.Names
	}
	defer r.openers.Release(cost)
	wanted := make(map[chunk.Name]bool, len(s.Names))
	for _, name := range s.Names {
		wanted[name] = true
	}
	opened = r.opener.Encode(ctx, archive.Prefetch(ctx, r.source(), s.Spans), s.Spans, wanted, effort.Has(segment.Strong))
	return opened, slices.DeleteFunc(slices.Clone(s.Names), func(name chunk.Name) bool { return !wanted[name] })
}
