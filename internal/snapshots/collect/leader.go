package collect

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
	"github.com/meshvault/meshvault/internal/wait"
)

// mostShown bounds the snapshots that a report names.
const mostShown = 100

// term is the leader's part, for as long as this node leads.
type term struct {
	*Collector
	ctx context.Context
	// requests carries, from each operator who waits, where to send the outcome.
	requests chan chan<- outcome
}

type outcome struct {
	report api.Collection
	err    error
}

func (c *Collector) lead(ctx context.Context) {
	t := &term{Collector: c, ctx: ctx, requests: make(chan chan<- outcome)}
	c.term.Store(t)
	defer c.term.Store(nil)
	plan := newSchedule(c.Timing, time.Now())
	c.Group.Look(func(r kv.Reader) { plan.resume(time.Now(), lastRun(r), unfinished(r) || c.sessions.isOpen()) })

	var loops sync.WaitGroup
	defer loops.Wait()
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
			if plan.due(time.Now(), c.nearlyFull()) {
				t.collectUnasked(ctx, plan)
			}
		}
	}
}

// collectUnasked runs an automatic collection. Until that has chosen packs it gives
// way to an operator's, which would have to do the same again afterwards.
func (t *term) collectUnasked(ctx context.Context, plan *schedule) {
	running, giveWay := context.WithCancel(ctx)
	defer giveWay()
	t.sweeping.Store(false)
	ended := make(chan outcome, 1)
	go func() { ended <- t.collect(running, plan, false) }()
	var waiting []chan<- outcome
	for {
		select {
		case w := <-t.requests:
			waiting = append(waiting, w)
			if !t.sweeping.Load() {
				giveWay()
			}
		case o := <-ended:
			t.answer(ctx, plan, waiting, o.report.FreedBytes)
			return
		}
	}
}

// answer collects for the operators who wait, if any do. It counts in what an
// automatic collection has freed while they waited.
func (t *term) answer(ctx context.Context, plan *schedule, waiting []chan<- outcome, freed uint64) {
	if len(waiting) == 0 {
		return
	}
	o := t.collect(ctx, plan, true)
	o.report.FreedBytes += freed
	for _, w := range waiting {
		w <- o
	}
}

// waiting takes the requests that have queued up, so that one collection serves them all.
func (t *term) waiting() (all []chan<- outcome) {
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
func (t *term) collectNow(ctx context.Context) (*api.Collection, error) {
	done := make(chan outcome, 1)
	for requests := t.requests; ; {
		select {
		case requests <- done:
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
	return c.Store.DownToKept() && c.Catalog.Counts(r).Pending > 0
}

// needsRoom reports whether backups or copies wait for a collection.
func (c *Collector) needsRoom() (needs bool) {
	c.Group.Look(func(r kv.Reader) { needs = c.nearlyFull() || c.starved(r) })
	return needs
}

// refusesData reports whether the site stores nothing more for lack of room.
func (c *Collector) refusesData(ctx context.Context) bool {
	return c.nearlyFull() && rpc.CodeOf(c.Store.Room(ctx)) == rpc.Full
}

// collect runs a collection and records its outcome. It protects what interrupted work has
// stored, unless an operator has asked, the site is full, or it waits for the room of a freed snapshot.
func (t *term) collect(ctx context.Context, plan *schedule, asked bool) outcome {
	began, more := time.Now(), true
	report := api.Collection{WaitingFor: []string{}}
	var watch stopwatch
	var held []api.Holdback
	released := false // That and the wait for pins can take seconds, so a further attempt does without.
	exact := asked || t.needsRoom()
	err := treewalk.Retry(ctx, func() (err error) {
		watch.turnTo(stepRelease)
		if !released {
			if held, err = t.Release(ctx); err != nil {
				return err
			}
			watch.turnTo(stepAwait)
			t.reached(ctx, stepAwait)
			t.awaitPins(ctx, t.Group.Applied()+1)
			released = true
		}
		t.Group.Look(func(r kv.Reader) { plan.begin(t.look(r), asked) })
		if why := t.Store.Halted(); why != "" {
			return rpc.Errorf(rpc.DisksAway, "nothing is freed while %s", why)
		}
		m, err := t.resumeMarks(ctx, &watch, exact)
		if err != nil {
			return err
		}
		exact = false // These marks are as new as the request.
		u := &run{marker: m, protects: !asked && !t.nearlyFull() && !plan.makesRoom()}
		err = u.collect(ctx)
		u.describe(&report, held)
		if rpc.CodeOf(err) == rpc.Full { // It has freed what it could, and another attempt would find no more room.
			report.Problem = "there is no room to copy live data, so some garbage has to wait: " + err.Error()
			u.more, err = true, nil
		}
		if err == nil {
			u.closeSessions(ctx)
		}
		more = err != nil || u.more || u.stale || len(u.blocked) > 0
		return err
	})
	if err == nil {
		err = t.Store.AbandonRemains(ctx, func(r kv.Reader) bool { return verify.AllHealed(t.Catalog, r) && !t.hasUnsealed(r) })
	}
	if asked { // An operator who asks expects the space now.
		t.Store.Purge(ctx)
	}
	if ctx.Err() != nil {
		return outcome{err: consensus.ErrNotLeading}
	}
	plan.end(time.Now(), time.Since(began), more)
	report.Time, report.Seconds = clock.Now(), time.Since(began).Seconds()
	if err != nil {
		report.Problem = err.Error()
	}
	if report.Problem != "" {
		t.Log.Warn("collection did not finish", "problem", report.Problem)
	}
	t.Log.Info("collected", "freed_bytes", report.FreedBytes, "deferred_bytes", report.DeferredBytes,
		"copied_bytes", report.CopiedBytes, "seconds", report.Seconds, "steps", watch.stop())
	if _, err := recordRun.Propose(ctx, t.Group, &report); err != nil {
		t.Log.Warn("the collection's outcome was not recorded", "error", err)
	}
	return outcome{report, err}
}

// describe adds an attempt to the report of those before it.
func (u *run) describe(report *api.Collection, held []api.Holdback) {
	*report = api.Collection{
		FreedBytes: report.FreedBytes + u.freed, CopiedBytes: report.CopiedBytes + u.copied, DeferredBytes: u.deferred,
		Blocked: u.blocked[:min(len(u.blocked), mostShown)],
	}
	sites := maps.Clone(u.holders)
	for _, h := range held {
		sites[h.Site] = true
		share := float64(u.Held[h.Site]) / float64(max(u.Trash, 1))
		report.HeldBack = append(report.HeldBack, api.Held{Holdback: h, UniqueBytes: uint64(share * float64(u.awaited))})
	}
	report.WaitingFor = slices.AppendSeq([]string{}, maps.Keys(sites))
	slices.Sort(report.WaitingFor)
	remedy := "it is damaged and no site has it whole: back up its files again, or forget it"
	if ids := slices.SortedFunc(maps.Keys(u.shielded), record.ID.Compare); len(ids) > 0 {
		report.Problem = fmt.Sprintf("no data of its host can be freed until the manifest of snapshot %s is here (%d are missing); %s", ids[0].Short(), len(ids), remedy)
	}
	if len(u.blocked) > 0 {
		if len(u.holders) > 0 {
			remedy = fmt.Sprintf("restore contact with %v, or retire a site that is gone for good", slices.Sorted(maps.Keys(u.holders)))
		}
		if u.behind {
			remedy = "let the site catch up, or " + remedy
		}
		report.Problem = fmt.Sprintf("nothing can be freed until the manifest of snapshot %s is here (%d are missing); %s",
			u.blocked[0].Short(), len(u.blocked), remedy)
	}
}
