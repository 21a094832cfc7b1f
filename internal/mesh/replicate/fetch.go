package replicate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

// gainsLittle reports whether an offered segment would cost little more without its bases,
// as when only its manifest nodes are deltas. That is sooner had than a plan.
func (w want) gainsLittle() bool {
	const usualChunk = 64 << 10
	return len(w.Segment.Names)*usualChunk <= 2*(w.Size+usualChunk)
}

// fetch brings what the site lacks of one segment into this node's memory.
func (r *Replicator) fetch(ctx context.Context, o *fetchOrder) (*fetchResult, error) {
	whole := o.Segment
	presence, err := r.Store.Have(ctx, slices.Concat(whole.Names, whole.Bases), o.After)
	if err != nil {
		return nil, err
	}
	var s segment.Segment
	for i, name := range whole.Names {
		if presence[i].State == store.Absent && (i >= len(o.Claimed) || !o.Claimed[i]) {
			s.Names = append(s.Names, name)
		}
	}
	// A delta is asked for only against a base that is stored here.
	for i, name := range whole.Bases {
		if presence[len(whole.Names)+i].State != store.Absent && !o.Plain {
			s.Bases = append(s.Bases, name)
		}
	}
	if o.Effort > segment.Quick && !o.Plain {
		s.Spans = whole.Spans
	}
	needed, allBases := len(s.Names), len(s.Bases) == len(whole.Bases)
	switch {
	case len(s.Names) == 0:
		return &fetchResult{}, nil
	case o.Offered && !nearlyAll(len(s.Bases), len(whole.Bases)) && !o.gainsLittle():
		return &fetchResult{}, nil // this site is behind, and a plan will find bases that it has
	case allBases && !o.Plain && (o.Body != nil || nearlyAll(len(s.Names), len(whole.Names))):
		s.Names, s.Bases = whole.Names, whole.Bases
	default:
		o.Body, o.From.Ready = nil, false
	}

	result, b := &fetchResult{Unpack: &unpackOrder{ID: s.ID(), Surplus: needed < len(s.Names)}}, &body{segment: s, data: o.Body}
	if b.data == nil {
		began := time.Now()
		reply, err := r.download(ctx, o, s)
		if err != nil {
			return failed(err), nil
		}
		b.data, result.Moved, result.OnLink = reply.Bytes(), len(reply.Bytes()), time.Since(began)-reply.Work
	}
	result.Opened = b.opened()
	r.bodies.put(result.Unpack.ID, b)
	return result, nil
}

// unpack decodes a fetched segment and adds its chunks to an open pack.
func (r *Replicator) unpack(ctx context.Context, p *unpackOrder) (*rpc.Empty, error) {
	b := r.bodies.get(p.ID)
	if b == nil {
		return nil, rpc.Errorf(rpc.NotFound, "the segment was dropped before it was unpacked")
	}
	var loan buffer.Loan
	defer loan.End()
	blocks, err := r.decode(ctx, b, &loan)
	if err == nil && p.Surplus {
		blocks, err = r.Store.Lacking(ctx, blocks)
	}
	if err != nil {
		return nil, err
	}
	staged, err := r.Store.Stage(ctx, p.Run, blocks)
	if err != nil {
		return nil, err
	}
	r.open.add(p.Run.ID, staged)
	if p.Flush {
		return r.flush(ctx, &flushOrder{Runs: []store.RunID{p.Run.ID}})
	}
	return &rpc.Empty{}, nil
}

// flush returns once what this node has unpacked of those runs is durable.
func (r *Replicator) flush(ctx context.Context, o *flushOrder) (*rpc.Empty, error) {
	runs, staged := r.open.take(o)
	r.Store.Flush(runs...)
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
