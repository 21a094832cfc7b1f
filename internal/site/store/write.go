package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A node has at most maxPacks in flight. Beyond eagerPacks, it starts one
	// only for fullEnough bytes, so that small writes share packs and fsyncs.
	eagerPacks, maxPacks = 2, 6
	fullEnough           = 4 << 20
	// A pack for which no host waits starts only beside remoteInFlight bytes of others. Sealing one takes as much memory again and a half.
	remoteInFlight = 2 * PackSize

	// persistFor is how long a write waits for enough nodes to come up.
	persistFor = 20 * time.Second
)

// dispatch starts as many packs as it may. The caller holds the writer's lock.
func (w *Writer) dispatch() {
	for w.inFlight < miniature.PacksInFlight(maxPacks) && w.life.Err() == nil {
		parts, size, how := w.nextPack()
		if parts == nil {
			return
		}
		w.inFlight++
		w.inFlightSize += size
		w.work.Go(func() {
			err := w.writePack(w.life, layOut(parts), how)
			for _, p := range parts {
				w.finish(p, err)
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			w.inFlight--
			w.inFlightSize -= size
			w.dispatch()
		})
	}
}

// nextPack takes the first ready batch that may start, with the later ones that fit beside it.
func (w *Writer) nextPack() (parts []*part, size int, _ shard.Handling) {
	type kind struct {
		patches bool
		shard.Handling
	}
	kindOf := func(b *batch) kind { return kind{b.patches > 0, b.handling} }
	tried := map[kind]bool{}
	for _, first := range w.ready {
		if tried[kindOf(first)] || first.from == cpu.Remote && w.inFlightSize > remoteInFlight {
			continue
		}
		tried[kindOf(first)] = true
		var total load
		var taken, left []*batch
		full := false
		for _, b := range w.ready {
			switch {
			case kindOf(b) != kindOf(first):
				left = append(left, b)
			case total.add(b.load, w.packSize):
				taken = append(taken, b)
			default:
				left = append(left, b)
				full = true
			}
		}
		if full || total.size >= fullEnough || w.inFlight < eagerPacks {
			w.ready = left
			for _, b := range taken {
				slices.SortStableFunc(b.parts, func(p, q *part) int { return cmp.Compare(p.position, q.position) })
				parts = append(parts, b.parts...)
			}
			return parts, total.size, first.handling
		}
	}
	return nil, 0, shard.Handling{}
}

// layOut puts manifest nodes last. With the trailer they are then one short
// stretch, which a node can keep on flash, so no walk of a manifest seeks.
func layOut(parts []*part) []pack.Block {
	var data, nodes []pack.Block
	for _, p := range parts {
		for _, b := range p.blocks {
			if b.Manifest {
				nodes = append(nodes, b)
			} else {
				data = append(data, b)
			}
		}
	}
	return append(data, nodes...)
}

// isCold reports whether blocks are many and mostly incompressible. Those are seldom a delta's
// base, and copying them into the kernel's cache would cost a fifth of all that storing them does.
func isCold(blocks []pack.Block) bool {
	all, raw := 0, 0
	for _, b := range blocks {
		plain := 0
		for _, e := range b.Entries {
			plain += int(e.Size)
		}
		all += len(b.Encoded)
		if len(b.Encoded) > plain {
			raw += len(b.Encoded)
		}
	}
	return all >= fullEnough && raw > all*3/4
}

func (w *Writer) stop() {
	w.mu.Lock()
	w.end()
	for _, b := range w.open {
		b.expiry.Stop()
	}
	w.mu.Unlock()
	w.work.Wait()
}

// writePack stores one pack, trying again with the nodes as they then are until
// it succeeds, the site proves full, or too long has passed.
func (w *Writer) writePack(ctx context.Context, blocks []pack.Block, how shard.Handling) error {
	refused, began := map[uint64]error{}, time.Now()
	v := w.roster.Settled(ctx)
	for tries := 1; ; tries++ {
		err := w.tryPack(ctx, v, blocks, how, refused)
		// The first try may have gone by old reports.
		if err == nil || rpc.CodeOf(err) == rpc.Full && tries > 1 || rpc.CodeOf(err) == rpc.NotFound {
			return err
		}
		if tries > 2 && time.Since(began) > persistFor || tries > 1 && !wait.Sleep(ctx, 50*time.Millisecond) {
			return rpc.Errorf(rpc.Unavailable, "the site can't store data just now: %v", err)
		}
		v = w.roster.Refresh(ctx)
	}
}

// tryPack makes one attempt. Each has a pack ID of its own, so that nothing an
// earlier one left behind can be mistaken for it.
func (w *Writer) tryPack(ctx context.Context, v *roster.View, blocks []pack.Block, how shard.Handling, refused map[uint64]error) (err error) {
	var dependencies []packtable.Dependency
	if patch.Is(blocks[0].Encoded) {
		if blocks, dependencies, err = w.keepSupported(ctx, blocks, how); err != nil || len(blocks) == 0 {
			return err
		}
	}
	if how.Frees { // Only the nodes can tell what they can borrow.
		v = v.WithReserves(PackSize)
	}
	code, nodes, err := w.stripes.Place(v, uint32(pack.SealedSize(blocks)), how.Reserve, refused)
	if err != nil {
		return err
	}
	id, room := pack.NewID(), buffer.Get(code.Room(len(nodes)))
	sealed := w.stripes.Cipher(id).Seal(room, blocks)
	how.Metadata, how.Cold = max(sealed.Metadata, 1), isCold(blocks)
	update := func(n *roster.Node) []byte { return index.Update(id, sealed.Entries, n.Report.Held) }
	shipment := &stripe.Shipment{
		Pack: packtable.Pack{
			ID: id, Size: uint32(len(sealed.Bytes)), Trailer: sealed.Trailer.Offset, Chunks: uint32(len(sealed.Entries)),
			Shards: make([]packtable.Shard, len(nodes)), Third: len(nodes) == code.Width(), Dependencies: dependencies,
		},
		Bytes: sealed.Bytes, Nodes: nodes, Handling: how, Attachment: update, Refused: refused,
	}
	updateTheRest := func() {
		for _, n := range v.Nodes {
			if n.Up && !slices.Contains(shipment.Nodes, n) {
				w.index.Send(w.life, n, update(n))
			}
		}
	}
	if err := w.stripes.Add(ctx, shipment, updateTheRest, func() { buffer.Put(room) }); err != nil {
		return err
	}
	w.locator.places.noteWritten(&shipment.Pack, sealed.Entries)
	w.written.count(blocks, how.Reserve)
	return nil
}

// admitCopies refuses blocks from another site for which there is no room.
func (w *Writer) admitCopies(ctx context.Context, run Run, blocks []block.Block) error {
	var size int64
	for _, b := range blocks {
		size += int64(len(b.Encoded))
	}
	if size == 0 || run.Admitted && run.Leave == 0 {
		return nil
	}
	// The other nodes have about as much on its way as this one.
	coming, space := uint64(w.copying.Load()*int64(len(w.roster.View().Nodes))+size), w.capacity.Space(ctx)
	if run.Admitted && space.Free >= run.Leave+coming {
		return nil
	}
	return space.TakesCopies(coming)
}
