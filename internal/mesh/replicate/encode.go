package replicate

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// encodeTimeout ends an encoding, which outlives the request that began it.
	encodeTimeout = 30 * time.Second
	// recodeWait is how long a slow link's request waits for a processor.
	recodeWait = 4 * time.Second
)

var errNoneIdle = errors.New("no processor is idle")

// encodeUpload makes the body of a segment whose blocks are still in memory, and returns them as they are to be stored.
func (r *Replicator) encodeUpload(ctx context.Context, s segment.Segment, blocks []block.Block) (b *body, stored []block.Block, err error) {
	b = &body{segment: s}
	laborious := len(s.Bases) > 0 || anyUncompressed(blocks)
	err = r.withBases(ctx, s, blocks, laborious, false, func(bases []*patch.Chunk) {
		r.rememberBases(bases)
		var edited store.Condenser
		var patched bool
		if b.data, patched, stored = segment.EncodeUpload(blocks, bases, edited.Add); !patched && len(s.Bases) > 0 {
			b.segment.Bases = nil // Receivers would look for bases that the body never uses.
		}
		stored = append(stored, edited.Blocks()...)
	})
	return b, stored, err
}

func anyUncompressed(blocks []block.Block) bool {
	return slices.ContainsFunc(blocks, func(b block.Block) bool { return b.Uncompressed })
}

// encode makes the body of s, which holds blocks and opened chunks.
func (r *Replicator) encode(ctx context.Context, s segment.Segment, blocks []block.Block, opened archive.Opened, effort segment.Effort, old bool) (*body, error) {
	b := &body{segment: s}
	return b, r.withBases(ctx, s, blocks, len(s.Bases) > 0 || len(opened.Head) > 0, old, func(bases []*patch.Chunk) {
		b.data, _ = segment.Encode(blocks, patch.DataOf(bases), opened, effort)
	})
}

// withBases reads a segment's bases, and calls encode in its turn. Unless that is
// laborious it is only a copy. An old segment is worked on after the site's own backups.
func (r *Replicator) withBases(ctx context.Context, s segment.Segment, blocks []block.Block, laborious, old bool, encode func([]*patch.Chunk)) error {
	encoders, rank := r.encoders, cpu.Local
	if old {
		encoders, rank = r.oldEncoders, cpu.Remote
	}
	if laborious {
		if err := encoders.Acquire(ctx, 1); err != nil {
			return err
		}
		defer encoders.Release(1)
	}
	var loan buffer.Loan
	defer loan.End()
	bases := make([]*patch.Chunk, len(s.Bases))
	found, _ := r.Store.Lenient.GetBases(ctx, rank, s.Bases, &loan) // A base that can't be read now only costs bytes.
	copy(bases, found)
	work := 0
	for i := 0; i < len(blocks) && laborious; i++ {
		work += blocks[i].Size()
	}
	r.Store.CPU.Compute(rank, work, func() { encode(bases) })
	return nil
}

// serveHere returns the body that this node has at hand, unless it can make a better one.
func (r *Replicator) serveHere(ctx context.Context, req *segmentRequest) (reply *segmentReply, err error) {
	var b *body
	switch {
	case req.ID != nil:
		if b = r.atHand(*req.ID, req.Awaits); b == nil {
			return nil, rpc.Errorf(rpc.NotFound, "that segment is no longer at hand")
		}
	case req.Segment == nil || req.Segment.Validate() != nil:
		return nil, rpc.Errorf(rpc.Invalid, "the request names no valid segment")
	default:
		b = r.atHand(req.Segment.ID(), req.Awaits)
	}
	if b == nil || req.Segment != nil && !b.suits(req) {
		if b, err = r.bodyFor(ctx, req); err != nil {
			return nil, err
		}
		if b == nil {
			return &segmentReply{Preparing: true}, nil
		}
	}
	began := time.Now()
	if req.Held == nil && req.TakesFound {
		if found := r.foundFor(ctx, b, req); len(found) > 0 {
			b.memory.Release()
			return &segmentReply{Found: found, Node: r.Group.Self().Addr}, nil
		}
	}
	if b, err = r.onHeld(ctx, b, req); err != nil {
		return nil, err
	}
	if late := time.Since(began) > foundWait/2; req.Effort.Has(segment.Strong) && b.found == 0 && !late && b.couldShrink() {
		b = r.recode(ctx, b)
	}
	return &segmentReply{OnFound: b.found > 0, Bulk: rpc.Bulk{Parts: [][]byte{b.data}, Retained: b.memory}}, nil
}

// atHand returns nil, or a body whose memory it has retained.
func (r *Replicator) atHand(id segment.ID, w *waiter) *body {
	if b := r.preparations.take(id, w); b != nil {
		return b
	}
	return r.bodies.get(id)
}

// keep has a body that was asked for at hand for other sites.
func (r *Replicator) keep(id segment.ID, b *body) {
	r.bodies.put(id, b)
	r.bodies.get(id) // It must not crowd out offers that nobody has asked for yet.
}

// shared makes a body once for all who ask for it under that key meanwhile, and keeps it for other sites.
func (r *Replicator) shared(ctx context.Context, id segment.ID, key string, encode func(context.Context) (*body, error)) (*body, error) {
	b, err, _ := r.encodings.Do(string(id[:])+key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), encodeTimeout)
		defer cancel()
		b, err := encode(ctx)
		if err == nil {
			r.keep(id, b)
		}
		return b, err
	})
	if err != nil {
		return nil, err
	}
	return b.(*body), nil
}

// recode returns b compressed harder, if a processor can soon be spared for that.
func (r *Replicator) recode(ctx context.Context, b *body) *body {
	better, err := r.shared(ctx, b.segment.ID(), "recode", func(ctx context.Context) (*body, error) {
		waiting, cancel := context.WithTimeout(ctx, recodeWait)
		defer cancel()
		if r.recoders.Acquire(waiting, 1) != nil {
			return nil, errNoneIdle
		}
		defer r.recoders.Release(1)
		return r.recoded(b)
	})
	if err != nil || better.opened() != b.opened() {
		return b
	}
	return better
}

// recoded returns b under the strong coder.
func (r *Replicator) recoded(b *body) (*body, error) {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if err != nil {
		return nil, err
	}
	var data []byte
	r.Store.CPU.Compute(cpu.Remote, cpu.MuchWork, func() { data, err = parsed.Recode() })
	return &body{segment: b.segment, data: data, found: b.found}, err
}

// encodeStored encodes a segment of what has been opened, and of the rest of its chunks from the site's store.
func (r *Replicator) encodeStored(ctx context.Context, s segment.Segment, rest []chunk.Name, opened archive.Opened, effort segment.Effort, old bool) (*body, error) {
	if len(rest) == 0 {
		data, _ := segment.Encode(nil, nil, opened, effort)
		return &body{segment: s, data: data}, nil
	}
	if old {
		r.served.encodings.Add(1)
	}
	blocks, err := r.storedBlocks(ctx, rest)
	if err != nil {
		return nil, err
	}
	return r.encode(ctx, s, blocks, opened, effort, old)
}

// storedBlocks returns all of the named chunks, or an error.
func (r *Replicator) storedBlocks(ctx context.Context, names []chunk.Name) ([]block.Block, error) {
	distinct := len(slices.Compact(slices.SortedFunc(slices.Values(names), chunk.Name.Compare)))
	for start := time.Now(); ; {
		encoded, err := r.Store.Current.GetBlocks(ctx, names)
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
