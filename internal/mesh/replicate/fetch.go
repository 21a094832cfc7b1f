package replicate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

// usualChunk is about the mean size of a large file's chunks.
const usualChunk = 64 << 10

// gainsLittle reports whether an offered segment would cost little more without its bases,
// as when only its manifest nodes are deltas. That is sooner had than a plan.
func (w want) gainsLittle() bool {
	return len(w.Segment.Names)*usualChunk <= 2*(w.Size+usualChunk)
}

// fetch brings what the site lacks of one segment into this node's memory.
func (r *Replicator) fetch(ctx context.Context, o *fetchOrder) (*fetchResult, error) {
	r.bodies.drop(o.Drop...)
	whole := o.Segment
	presence, err := r.presence(ctx, o)
	if err != nil {
		return nil, err
	}
	s := segment.Segment{Borrowed: whole.Borrowed}
	for i, name := range whole.Names {
		if presence[i].State == store.Absent && (i >= len(o.Unneeded) || !o.Unneeded[i]) {
			s.Names = append(s.Names, name)
		}
	}
	// A delta is asked for only against a base that is stored here.
	for i, name := range whole.Bases {
		if presence[len(whole.Names)+i].State != store.Absent && !o.Plain {
			s.Bases = append(s.Bases, name)
		}
	}
	if o.Effort > segment.Quick && !o.Plain && o.From.Turn < maxOpenTries && whole.MayOpen() {
		s.Spans, s.Zstd = whole.Spans, whole.Zstd
	}
	needed, allBases := len(s.Names), len(s.Bases) == len(whole.Bases)
	switch {
	case len(s.Names) == 0:
		return &fetchResult{}, nil
	case o.Offered && !nearlyAll(len(s.Bases), len(whole.Bases)) && !o.gainsLittle():
		return &fetchResult{}, nil // this site is behind, and a plan will find bases that it has
	case allBases && !o.Plain && (o.Body != nil || o.From.Ticket != 0 || nearlyAll(len(s.Names), len(whole.Names))):
		s.Names, s.Bases = whole.Names, whole.Bases
	default:
		o.Body, o.From.Ready, o.From.Ticket = nil, false, 0
	}

	result, b := &fetchResult{Unpack: &unpackOrder{ID: s.ID(), Surplus: needed < len(s.Names)}}, &body{segment: s, data: o.Body}
	if b.data == nil {
		began := time.Now()
		reply, err := r.download(ctx, o, s)
		if err != nil {
			return failed(err), nil
		}
		if reply.Preparing {
			return &fetchResult{Preparing: true}, nil
		}
		b = bodyOf(s, reply)
		result.Moved, result.OnLink, result.OnFound = len(b.data)+b.found*chunk.NameSize, time.Since(began)-reply.Work, b.found > 0
	}
	result.Opened, result.Recoded, result.Needed = b.opened(), b.recoded(), nearlyAll(needed, len(s.Names))
	result.Relayable = o.Body == nil && result.Unpack.ID == whole.ID()
	// What takes only a moment saves the leader a second call. If it fails, that call says why.
	if o.Run != nil && b.isLight() && !result.Unpack.Surplus && r.Store.Writer.HasRoom(len(b.data)) {
		result.Unpacked = r.stage(ctx, b, &unpackOrder{Run: *o.Run}) == nil
	}
	if result.Unpacked && !result.Relayable {
		b.memory.Release()
	} else {
		r.bodies.put(result.Unpack.ID, b)
	}
	return result, nil
}

// bodyOf returns the body that a download of s has brought.
func bodyOf(s segment.Segment, reply *segmentReply) *body {
	s.Bases = slices.Concat(s.Bases, reply.Found)
	return &body{segment: s, data: reply.Bytes(), found: len(reply.Found), memory: buffer.Share(reply.Lent[0])}
}

// presence returns what the site holds of the order's names and bases, except where Unneeded tells.
func (r *Replicator) presence(ctx context.Context, o *fetchOrder) ([]store.Presence, error) {
	names := slices.Concat(o.Segment.Names, o.Segment.Bases)
	if o.LookedUp {
		return make([]store.Presence, len(names)), nil
	}
	return r.Store.Locator.Have(ctx, names, o.After)
}

// isLight reports whether decoding the body is little more than hashing it.
func (b *body) isLight() bool {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	return err == nil && len(b.segment.Bases) == 0 && !parsed.HasOpened() && parsed.Work() < cpu.MuchWork
}

// unpack stages a fetched segment.
func (r *Replicator) unpack(ctx context.Context, p *unpackOrder) (*rpc.Empty, error) {
	b := r.bodies.get(p.ID)
	if b == nil {
		return nil, rpc.Errorf(rpc.NotFound, "the segment was dropped before it was unpacked")
	}
	defer b.memory.Release()
	if err := r.stage(ctx, b, p); err != nil {
		return nil, err
	}
	if p.Flush {
		return r.flush(ctx, &flushOrder{Runs: []store.RunID{p.Run.ID}})
	}
	return &rpc.Empty{}, nil
}

// stage decodes a body and adds its chunks to an open pack.
func (r *Replicator) stage(ctx context.Context, b *body, p *unpackOrder) error {
	var loan buffer.Loan
	defer loan.End()
	blocks, err := r.decode(ctx, b, p.Old, &loan)
	if err == nil && p.Surplus {
		blocks, err = r.Store.Locator.Lacking(ctx, blocks)
	}
	if err != nil {
		return err
	}
	staged, err := r.Store.Writer.Stage(ctx, p.Run, blocks, b.memory)
	if err == nil {
		r.open.add(p.Run.ID, staged)
	}
	return err
}

// flush returns once what this node has unpacked of those runs is durable.
func (r *Replicator) flush(ctx context.Context, o *flushOrder) (*rpc.Empty, error) {
	runs, staged := r.open.take(o)
	r.Store.Writer.Flush(runs...)
	var failure error
	for _, s := range staged {
		failure = cmp.Or(failure, s.Wait(ctx))
	}
	return &rpc.Empty{}, failure
}

// openRuns is what a node has unpacked and not been told to flush.
type openRuns struct {
	mu    sync.Mutex
	byRun map[store.RunID][]*store.Staged
}

func (o *openRuns) add(run store.RunID, staged *store.Staged) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byRun == nil {
		o.byRun = map[store.RunID][]*store.Staged{}
	}
	o.byRun[run] = append(o.byRun[run], staged)
}

func (o *openRuns) take(order *flushOrder) (runs []store.RunID, staged []*store.Staged) {
	o.mu.Lock()
	defer o.mu.Unlock()
	runs = order.Runs
	if order.All {
		runs = slices.Collect(maps.Keys(o.byRun))
	}
	for _, run := range runs {
		staged = append(staged, o.byRun[run]...)
		delete(o.byRun, run)
	}
	return runs, staged
}
