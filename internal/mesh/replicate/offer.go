package replicate

import (
	"context"
	"sync"

	"meshvault/internal/buffer"
	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/format/segment"
	"meshvault/internal/site/store"
)

const (
	// segmentSize is the stored bytes at which a segment is cut. It is small
	// beside a link's window, so that all connections are busy and a relay can
	// start early, and large beside the cost of scheduling it.
	segmentSize = 1 << 20
	// inlineSize is the largest body that travels with its offer.
	inlineSize = 24 << 10
)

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
	expected := func(b block.Block) int {
		if len(b.Encoded) >= b.Size() {
			return len(b.Encoded) // what doesn't compress seldom resembles its base
		}
		return expectedSize(len(b.Encoded), like[b.Chunks[0].Name])
	}
	// Equal parts leave no small remainder.
	total := 0
	for _, b := range blocks {
		total += expected(b)
	}
	share := total / max(1, (total+segmentSize/2)/segmentSize)

	var wg sync.WaitGroup
	defer wg.Wait()
	var cut segment.Builder
	first, size := 0, 0
	for i, b := range blocks {
		for _, c := range b.Chunks {
			cut.Add(c.Name, len(c.Data), like[c.Name])
		}
		if size += expected(b); size >= share || i == len(blocks)-1 {
			o, part := offer{Backup: backup, Segment: cut.Take(), Size: size, Node: r.Group.Self().Addr}, blocks[first:i+1]
			wg.Go(func() { r.announce(ctx, o, part) })
			first, size = i+1, 0
		}
	}
}

// expectedSize guesses what a chunk of that size takes on the wire.
func expectedSize(size int, like []chunk.Name) int {
	if len(like) > 0 {
		size /= deltaDiscount
	}
	return max(size, 1)
}

// announce encodes a segment while its chunks are still in memory, and offers it.
func (r *Replicator) announce(ctx context.Context, o offer, blocks []block.Block) {
	if !r.bodies.crowded() {
		if b, patched, err := r.encode(ctx, o.Segment, blocks, segment.Quick, false); err == nil {
			if !patched && len(o.Segment.Bases) > 0 {
				// Receivers would look for bases that the body never uses.
				b.segment.Bases = nil
				b.data, _ = segment.Encode(blocks, nil, segment.Quick)
			}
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
