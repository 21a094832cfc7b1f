package replicate

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// storeWait is how long a request waits for chunks that were announced before they were stored.
	storeWait = 2 * time.Second
	// A page of a plan has about that many names. The first is short, since it is
	// fetched before the snapshot has its place in the order. The others weigh half a segment.
	firstPageNames, laterPageNames = 2048, segmentSize / 2 / chunk.NameSize
	// maxPlanBody is the size up to which the nodes come with their plan, to save a round trip.
	maxPlanBody = 32 << 10
	// planBatch is how many manifest nodes are read for a plan at once.
	planBatch = 256
)

var errNotInDiff = errors.New("the first node that is wanted is not among those that differ")

// planner makes the pages of one plan.
type planner struct {
	*Replicator
	req  *planRequest
	emit func(*planReply, int) error

	page *planReply
	// room is the names that the page may still take.
	room  int
	batch []manifest.Item
	cut   segment.Builder
}

// servePlan sends a page of the manifest nodes by which two trees differ, cut into segments of deltas against those they replace.
func (r *Replicator) servePlan(ctx context.Context, req *planRequest) (*planReply, error) {
	if req.Chains != nil {
		return r.planChains(ctx, *req.Chains)
	}
	// A state that lists the snapshot has its packs, and every placement rule that came before it.
	if !r.Group.KeepsUp() || !r.entryOf(req.Snapshot).Listed() && r.Group.CatchUp(ctx) != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "the node has not caught up with site %s", r.site)
	}
	if err := r.mayServe(ctx, req.Snapshot); err != nil {
		return nil, err
	}
	began, key := time.Now(), planRequest{Root: req.Root, Base: req.Base}
	if req.Old && req.Skip == 0 { // A later page has been made ahead.
		r.served.plans.Add(1)
		if err := r.oldPlanners.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.oldPlanners.Release(1)
	}
	reply, next, err := r.plans.page(ctx, key, req.Skip, func(ctx context.Context, emit func(*planReply, int) error) (*planReply, error) {
		p := &planner{Replicator: r, req: req, emit: emit}
		err := p.walk(ctx, req.Base)
		if errors.Is(err, errNotInDiff) && !req.Base.IsZero() { // The other site has lost part of the base.
			err = p.walk(ctx, chunk.Name{})
		}
		return p.page, err
	})
	if err == nil && req.Skip == 0 && next == 0 && len(reply.Wants) == 1 {
		reply.Body, err = r.smallBody(ctx, reply.Wants[0], maxPlanBody)
	}
	if errors.Is(err, errNotInDiff) {
		return nil, rpc.Errorf(rpc.NotFound, "%w", err)
	}
	if err != nil {
		return nil, err
	}
	reply.Skip, reply.Work = next, time.Since(began)
	return reply, nil
}

// walk emits all pages but the last. It names each node once, so that a name says where a page starts.
func (p *planner) walk(ctx context.Context, base chunk.Name) error {
	p.page, p.room = &planReply{}, firstPageNames
	if p.req.Skip > 0 {
		p.room = laterPageNames
	}
	var data diffCutter
	seen, begun := map[chunk.Name]bool{}, false
	err := manifest.Diff(ctx, p.Store.Current.Nodes(), base, p.req.Root, func(item manifest.Item) error {
		switch {
		case item.Absent:
			p.reportMiss(ctx, p.req.Snapshot)
			return p.errIncomplete()
		case !item.Node && begun:
			p.page.Data += int64(data.expected(item))
		case item.Node && !seen[item.Name]:
			seen[item.Name] = true
			if begun = begun || item.Name == p.req.From; begun {
				return p.add(ctx, item, len(seen))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if !begun {
		return errNotInDiff
	}
	return p.flush(ctx, true)
}

// add takes the node at that place in the diff.
func (p *planner) add(ctx context.Context, node manifest.Item, place int) error {
	if p.room <= 0 {
		if err := p.flush(ctx, true); err != nil {
			return err
		}
		p.page.Next = node.Name
		if err := p.emit(p.page, place); err != nil {
			return err
		}
		p.page, p.room = &planReply{}, laterPageNames
	}
	p.batch, p.room = append(p.batch, node), p.room-1-len(node.Like)
	if len(p.batch) < planBatch {
		return nil
	}
	return p.flush(ctx, false)
}

// flush cuts the batch into segments, for which it must read the nodes' sizes.
func (p *planner) flush(ctx context.Context, endsPage bool) error {
	names := make([]chunk.Name, len(p.batch))
	for i, item := range p.batch {
		names[i] = item.Name
	}
	nodes, err := p.readNodes(ctx, names)
	if err != nil {
		return err
	}
	take := func() {
		if size := p.cut.Size; size > 0 {
			p.page.Wants = append(p.page.Wants, want{p.cut.Take(), size})
		}
	}
	for i, item := range p.batch {
		p.cut.Add(item.Name, expectedSize(len(nodes[i].Data), item.Like), item.Like)
		if isCut(&p.cut) {
			take()
		}
	}
	if endsPage {
		take()
	}
	p.batch = p.batch[:0]
	return nil
}

// smallBody returns the body of a segment of manifest nodes, unless that has more than so many bytes.
func (r *Replicator) smallBody(ctx context.Context, w want, most int) ([]byte, error) {
	const bestCompression = 8
	if len(w.Segment.Bases) == 0 && w.Size > bestCompression*most {
		return nil, nil
	}
	nodes, err := r.readNodes(ctx, w.Segment.Names)
	if err != nil {
		return nil, err
	}
	b, err := r.encode(ctx, w.Segment, block.Build(nodes), archive.Opened{}, segment.Quick, false)
	if err != nil || len(b.data) > most {
		return nil, err
	}
	return b.data, nil
}

// readNodes returns all of the named manifest nodes, or an error.
func (r *Replicator) readNodes(ctx context.Context, names []chunk.Name) ([]chunk.Chunk, error) {
	found, err := r.Store.Current.Nodes().Get(ctx, names)
	if err != nil {
		return nil, err
	}
	nodes := make([]chunk.Chunk, len(names))
	for i, data := range found {
		if data == nil {
			return nil, r.errIncomplete()
		}
		nodes[i] = chunk.Chunk{Name: names[i], Data: data}
	}
	return nodes, nil
}

func (r *Replicator) errIncomplete() error {
	return rpc.Errorf(rpc.NotFound, "site %s lacks part of the manifest", r.site)
}

// reportMiss has a snapshot audited that another site asked for in vain, if this site lists it.
// The other site may be reading old records, and ask for one that is long gone.
func (r *Replicator) reportMiss(ctx context.Context, id record.ID) {
	if e := r.entryOf(id); e.Listed() {
		_ = r.Store.Table.ReportMiss(ctx, e.Snapshot.Root) // The next request would miss it again.
	}
}

// entryOf returns what this node's state has of a snapshot, which is empty if it is unknown.
func (r *Replicator) entryOf(id record.ID) *catalog.Entry {
	var e catalog.Entry
	r.Group.Look(func(state kv.Reader) { e, _ = r.Catalog.Snapshots.Lookup(state, id) })
	return &e
}
