package replicate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/wait"
)

// inlineSize is the largest body that travels with its offer.
const inlineSize = 24 << 10

// Offer tells a host's other keepers of blocks that a running backup has just brought
// to this one, and that may not be stored yet. like gives each chunk's delta
// bases, and later names those that a site may prefer to fetch after the commit. Offer cannot fail: what it leaves out is fetched after the commit.
// It works the same while no site is in reach, since one may be about to return.
//
// It returns the blocks as they are to be stored: those that came Uncompressed are now patches, or compressed.
func (r *Replicator) Offer(ctx context.Context, host string, backup record.Key, blocks []block.Block, like map[chunk.Name][]chunk.Name, later ...chunk.Name) []block.Block {
	if !r.HasPeers() {
		return blocks
	}
	var wg sync.WaitGroup
	run, parts := uint64(time.Now().UnixMicro()), cutUpload(blocks, r.worthwhileHints(blocks, like), later, r.largestCut())
	stored := make([][]block.Block, len(parts))
	for i, part := range parts {
		o := offer{host: host, Backup: backup, Segment: part.Segment, Size: part.Size, Run: run, Part: i, Later: part.later}
		wg.Go(func() { stored[i] = r.offer(ctx, o, part.blocks, parts) })
	}
	r.remember(backup, blocks)
	wg.Wait()
	return slices.Concat(stored...)
}

// HasPeers reports whether the mesh has other sites.
func (r *Replicator) HasPeers() bool { return len(r.Peers.all()) > 0 }

// offer encodes a segment while its chunks are still in memory, unless the links are
// so far behind that it would not be there when they ask, and the store has no use for the deltas.
func (r *Replicator) offer(ctx context.Context, o offer, blocks []block.Block, parts []uploadPart) []block.Block {
	if crowded := r.bodies.crowded(); !crowded || anyUncompressed(blocks) {
		if b, stored, err := r.encodeUpload(ctx, o.Segment, blocks); err == nil {
			blocks, o.Segment, o.Size = stored, b.segment, len(b.data)
			if len(b.data) <= inlineSize && len(*r.limits.Load()) == 0 && !miniature.Enabled() { // A miniature's body stands for a large one.
				o.Body = b.data
			} else if !crowded {
				o.Ready = true
				r.bodies.put(b.segment.ID(), b)
			}
		}
	}
	if r.Offered != nil {
		r.Offered(o.Backup, o.Size)
	}
	o.tickets = r.push(ctx, &o, parts)
	r.offers.add(o)
	for _, p := range r.Peers.all() {
		wait.Wake(p.outbox.wake)
	}
	return blocks
}

// retireOffers drops the offers of backups that have ended. One runs for as long as it has its pin.
func (r *Replicator) retireOffers() {
	if len(r.offers.backups()) == 0 {
		return
	}
	running := map[record.Key]bool{}
	r.Group.Look(func(state kv.Reader) {
		for _, p := range pin.All(state) {
			running[p.Key] = true
		}
	})
	r.offers.retire(time.Now(), running)
}
