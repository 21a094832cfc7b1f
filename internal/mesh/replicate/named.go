package replicate

import (
	"cmp"
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/wait"
)

// Some chunks are asked for by name, outside the scheduler's queue: the remains of damaged
// snapshots, and the manifests that a full site reads without storing them. They count against the same caps.

const (
	// namedPatience allows for a slow link.
	namedPatience = 5 * time.Minute
)

// remainsReply has as its bulk the blocks of those of the chunks that the site has.
type remainsReply struct {
	rpc.Bulk
	// Unsure says that a node or disk that is away may have the others.
	Unsure bool `cbor:",omitzero"`
}

func (r *Replicator) serveRemains(ctx context.Context, req *remainsRequest) (*remainsReply, error) {
	if err := r.mayServeByName(ctx, req.Have); err != nil {
		return nil, err
	}
	if len(req.Names) > elsewhere.NamesAtOnce {
		return nil, rpc.Errorf(rpc.Invalid, "ask for at most %d chunks at a time", elsewhere.NamesAtOnce)
	}
	encoded, whole, err := r.readRemains(ctx, req.Names)
	unsure := err == nil && !whole && !r.Store.Health.AllPresent(ctx)
	if err == nil && !whole && !unsure { // The node may have caught up, or a disk returned, only since the read.
		encoded, _, err = r.readRemains(ctx, req.Names)
	}
	return &remainsReply{Bulk: rpc.Bulk{Parts: encoded}, Unsure: unsure}, err
}

// readRemains returns the blocks of those of the chunks that can be read now, and whether that is all of them.
func (r *Replicator) readRemains(ctx context.Context, names []chunk.Name) (encoded [][]byte, whole bool, err error) {
	encoded, err = r.Store.Lenient.GetBlocks(ctx, names)
	lacking := len(names)
	for _, part := range encoded {
		count, _, _ := block.Measure(part) // The caller refuses a damaged one.
		lacking -= count
	}
	return encoded, lacking <= 0, err
}

// withinCaps runs a fetch of about that many bytes from a site, once the caps allow.
func (d *director) withinCaps(ctx context.Context, site string, expected int, fetch func() (moved int, err error)) error {
	d.mu.Lock()
	pause := d.queue.Charge(time.Now(), site, expected)
	d.mu.Unlock()
	wait.Sleep(ctx, pause)
	moved, err := 0, ctx.Err()
	if err == nil {
		moved, err = fetch()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.Charge(time.Now(), site, moved-expected)
	d.meter(site).total += int64(moved)
	return err
}

// speedOf returns the bytes a second that may come from a site.
func (d *director) speedOf(site string) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int(schedule.Tighter(d.queue.Link(site).Stats().Speed, siteCap(*d.limits.Load(), d.site)))
}

// fetchNamed returns the encoded blocks of those of the chunks that a site has, and whether it is unsure of the others.
// It asks for about a second's worth at a time.
func (d *director) fetchNamed(ctx context.Context, site string, turn int, names []chunk.Name) (encoded [][]byte, unsure bool, err error) {
	p, err := d.Peers.named(site)
	for each := usualChunk; err == nil && len(names) > 0; {
		asked := names[:min(len(names), elsewhere.NamesAtOnce, max(d.speedOf(site)/each, 1))]
		names = names[len(asked):]
		err = d.withinCaps(ctx, site, len(asked)*each, func() (int, error) {
			reply, err := wan.Watch(ctx, p.Link, schedule.StallTime(turn), func(ctx context.Context) (*remainsReply, error) {
				transfer := wan.Transfer{Turn: turn, Patience: namedPatience}
				if have := d.recordsIfRuled(); have != nil {
					return wan.Fetch(ctx, p.Link, transfer, getRemainsKnowing, &remainsRequest{asked, have})
				}
				return wan.Fetch(ctx, p.Link, transfer, getRemains, &asked)
			})
			if err != nil {
				return 0, err
			}
			moved := len(reply.Bytes())
			if _, plain, err := block.Measure(reply.Bytes()); err != nil || plain > len(asked)*chunk.MaxSize {
				return moved, cmp.Or(err, rpc.Errorf(rpc.Invalid, "site %s sent more than it was asked for", site))
			}
			encoded, each = append(encoded, reply.Bytes()), max(moved/len(asked), each/2, 1)
			unsure = unsure || reply.Unsure
			return moved, nil
		})
	}
	return encoded, unsure, err
}

// chunksFor is fetchNamed for any node of this site.
func (r *Replicator) chunksFor(ctx context.Context, o *elsewhere.ChunksOrder) (*elsewhere.ChunksResult, error) {
	d := r.director.Load()
	if d == nil {
		return nil, consensus.ErrNotLeading
	}
	if p := d.Peers.get(o.Site); p == nil || !p.Reachable() {
		return &elsewhere.ChunksResult{Failure: errNoHolder.Error()}, nil
	}
	encoded, unsure, err := d.fetchNamed(ctx, o.Site, o.Turn, o.Names)
	if err != nil {
		return &elsewhere.ChunksResult{Failure: err.Error()}, ctx.Err()
	}
	return &elsewhere.ChunksResult{Bulk: rpc.Bulk{Parts: encoded}, Unsure: unsure}, nil
}
