package collect

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

// term is the leader's part, for as long as this node leads.
type term struct {
	*Collector
	ctx      context.Context
	requests chan request
	// marked is the report of this term's last collection, as it was before the sweep.
	marked    api.Collection
	markEnded time.Time
	// covered saves each sweep from repeating the walks of the last.
	covered   coverage
	manifests *fetcher
}

// request is from an operator who waits.
type request struct {
	id    uint64
	since time.Time
	done  chan<- outcome
}

type outcome struct {
	report api.Collection
	err    error
}

func (c *Collector) lead(ctx context.Context) {
	t := &term{Collector: c, ctx: ctx, requests: make(chan request), manifests: newFetcher()}
	c.term.Store(t)
	defer c.term.Store(nil)
	plan := newSchedule(c.Timing, time.Now())
	c.Group.Look(func(r kv.Reader) { plan.resume(time.Now(), lastRun(r), unfinished(r), c.sessions.isOpen()) })

	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		for c.findLaggards(); c.Group.Rest(ctx, tick); {
			c.findLaggards()
		}
	})
	loops.Go(func() { c.fetchManifests(ctx, t.manifests) })
	loops.Go(func() { c.abandonRemainsForever(ctx) })
	look := make(chan struct{}, 1)
	loops.Go(func() {
		for c.Group.Rest(ctx, tick) {
			c.Group.Look(func(r kv.Reader) { plan.observe(time.Now(), c.look(r)) })
			c.dateInterruptions(ctx, plan.waived.Load())
			wait.Wake(look)
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-t.requests:
			t.answer(ctx, plan, append(t.waiting(), first), 0)
		case <-look:
			if plan.sweepDue(time.Now()) {
				t.workUnasked(ctx, plan, func(ctx context.Context) outcome { return t.sweepAgain(ctx, plan) })
			}
			if plan.due(time.Now(), c.nearlyFull()) || t.canGoOn() {
				t.workUnasked(ctx, plan, func(ctx context.Context) outcome { return t.collect(ctx, plan, nil) })
			}
		}
	}
}

// canGoOn reports whether a mark has stopped for manifests that have come since.
func (t *term) canGoOn() bool {
	return len(t.marked.Blocked) > 0 && time.Since(t.markEnded) >= t.Timing.Retry && t.manifests.hasFinished(t.markEnded)
}

// workUnasked runs an automatic collection, or sweep, and then collects for the operators who have come.
func (t *term) workUnasked(ctx context.Context, plan *schedule, work func(context.Context) outcome) {
	o, came, _ := t.work(ctx, true, work)
	t.answer(ctx, plan, came, o.report.FreedBytes)
}

// work runs a collection or a sweep, and returns the requests that came meanwhile. With yields, it gives way to
// the first of them unless it has chosen or touched packs, since that operator's would have to do the same again.
func (t *term) work(ctx context.Context, yields bool, work func(context.Context) outcome) (_ outcome, came []request, gaveWay bool) {
	running, giveWay := context.WithCancel(ctx)
	defer giveWay()
	t.sweeping.Store(false)
	ended := make(chan outcome, 1)
	go func() { ended <- work(running) }()
	for {
		select {
		case r := <-t.requests:
			if came = append(came, r); yields && !t.sweeping.Load() {
				giveWay()
			}
		case o := <-ended:
			return o, came, running.Err() != nil && ctx.Err() == nil
		}
	}
}

// answer collects for the operators who wait, if any do, and for those who come meanwhile. It begins again
// once at most for their sake. It counts in what an automatic collection has freed while they waited.
func (t *term) answer(ctx context.Context, plan *schedule, waiting []request, freed uint64) {
	for yields := true; len(waiting) > 0; {
		o, came, gaveWay := t.work(ctx, yields, func(ctx context.Context) outcome { return t.collect(ctx, plan, waiting) })
		if gaveWay && o.err != nil {
			waiting, yields = append(waiting, came...), false
			continue
		}
		o.report.FreedBytes += freed
		for _, w := range waiting {
			w.done <- o
		}
		waiting, freed, yields = came, 0, true
	}
}

// waiting takes the requests that have queued up, so that one collection serves them all.
func (t *term) waiting() (all []request) {
	for {
		select {
		case w := <-t.requests:
			all = append(all, w)
		default:
			return all
		}
	}
}

// collectNow waits for a collection that begins after the call. If the caller leaves, it goes on.
func (t *term) collectNow(ctx context.Context, req *asking) (*api.Collection, error) {
	t.operators.Add(1)
	defer t.operators.Add(-1)
	done := make(chan outcome, 1)
	for requests := t.requests; ; {
		select {
		case requests <- request{req.ID, req.began(), done}:
			requests = nil
		case o := <-done:
			return &o.report, o.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-t.ctx.Done():
			return nil, consensus.ErrNotLeading
		}
	}
}

// nearlyFull reports whether some node is about to refuse data.
func (c *Collector) nearlyFull() bool {
	return len(c.Store.Roster.View().Where(store.Crowded)) > 0
}

// starved reports whether the site lacks snapshots for which it has no room. Only a collection lets it catch up.
func (c *Collector) starved(r kv.Reader) bool {
	return c.Store.Capacity.DownToKept() && c.Catalog.Snapshots.Counts(r).Pending > 0
}

// needsRoom reports whether backups or copies wait for a collection.
func (c *Collector) needsRoom() (needs bool) {
	c.Group.Look(func(r kv.Reader) { needs = c.nearlyFull() || c.starved(r) })
	return needs
}

// refusesData reports whether the site stores nothing more for lack of room.
func (c *Collector) refusesData(ctx context.Context) bool {
	return c.nearlyFull() && rpc.CodeOf(c.Store.Capacity.Room(ctx)) == rpc.Full
}

// mayFree fails while disks are away that may hold what a collection has to read.
func (c *Collector) mayFree() error {
	if why := c.Store.Health.Halted(); why != "" {
		return rpc.Errorf(rpc.DisksAway, "nothing is freed while %s", why)
	}
	return nil
}
