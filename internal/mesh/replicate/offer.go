package replicate

import (
	"context"
	"sync"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
)

// inlineSize is the largest body that travels with its offer.
const inlineSize = 24 << 10

// Turn waits until an Offer that needs deltas would soon be worked on. Calling end twice is harmless.
func (r *Replicator) Turn(ctx context.Context) (end func(), err error) {
	if err := r.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { r.turns.Release(1) }), nil
}

// Offer tells the other sites of blocks that a running backup has just brought
// to this one, and that may not be stored yet. like gives each chunk's delta
// bases. Offer cannot fail: what it leaves out is fetched after the commit.
// It works the same while no site is in reach, since one may be about to return.
func (r *Replicator) Offer(ctx context.Context, backup record.Key, blocks []block.Block, like map[chunk.Name][]chunk.Name) {
	if len(r.peers.all()) == 0 {
		return
	}
	if len(blocks) == 0 {
		r.tell(news{Offers: []offer{{Backup: backup}}})
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, part := range cutUpload(blocks, like) {
		o := offer{Backup: backup, Segment: part.Segment, Size: part.Size, Node: r.Group.Self().Addr}
		wg.Go(func() { r.announce(ctx, o, part.blocks) })
	}
}

// announce encodes a segment while its chunks are still in memory, and offers it.
func (r *Replicator) announce(ctx context.Context, o offer, blocks []block.Block) {
	if !r.bodies.crowded() {
		if b, err := r.encodeUpload(ctx, o.Segment, blocks); err == nil {
			o.Segment, o.Size = b.segment, len(b.data)
			if len(b.data) <= inlineSize && len(*r.limits.Load()) == 0 {
				o.Body = b.data
			} else {
				o.Ready = true
				r.bodies.put(b.segment.ID(), b)
			}
		}
	}
	r.tell(news{Offers: []offer{o}})
}
