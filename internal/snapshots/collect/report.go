package collect

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// mostShown bounds the snapshots that a report names.
const mostShown = 100

// collect runs a collection and records its outcome. It is automatic unless operators wait.
func (t *term) collect(ctx context.Context, plan *schedule, waiting []request) outcome {
	began, watch, asked := time.Now(), t.newStopwatch(waiting), len(waiting) > 0
	left, err := t.findGarbage(ctx, plan, watch, waiting)
	report := t.marked
	t.markEnded = time.Now()
	if err == nil {
		err = t.sweepQueue(ctx, watch, &report)
	}
	if err == nil {
		err = t.abandonRemains(ctx)
	}
	if asked { // An operator who asks expects the space now.
		t.Store.SweepUnless(ctx, true, t.laggards.has)
	}
	if ctx.Err() != nil {
		return outcome{err: consensus.ErrNotLeading}
	}
	t.Group.Look(func(r kv.Reader) {
		if unfinished(r) {
			left = max(left, someGarbage)
		}
		plan.end(began, time.Now(), left)
		plan.swept(time.Now(), isQueued(r))
	})
	report.Time, report.Seconds = clock.Now(), time.Since(began).Seconds()
	return t.record(ctx, report, watch, err)
}

// findGarbage fills the queue, and describes that in t.marked. It protects what interrupted work has
// stored, unless an operator has asked, the site is full, or it waits for the room of a freed snapshot.
func (t *term) findGarbage(ctx context.Context, plan *schedule, watch *stopwatch, waiting []request) (left leftover, err error) {
	var requests []uint64
	for _, r := range waiting {
		requests = append(requests, r.id)
	}
	asked := len(requests) > 0
	left, t.marked = unfinishedMark, api.Collection{WaitingFor: []string{}}
	var held []api.Holdback
	released := false // That and the wait for pins can take seconds, so a further attempt does without.
	var chosen choice
	exact := asked || t.needsRoom()
	err = treewalk.Retry(ctx, func() (err error) {
		watch.turnTo(stepRelease)
		if !released {
			if held, err = t.Release(ctx, !watch.isLate()); err != nil {
				return err
			}
			watch.enter(ctx, stepAwait)
			began := t.Group.Applied()
			t.awaitPins(ctx, t.Timing.Patience-watch.lastWaited, func(r kv.Reader) bool { return t.oldestPin(r, began+1) <= began })
			released = true
		}
		t.Group.Look(func(r kv.Reader) { plan.begin(t.look(r), asked) })
		if err := t.mayFree(); err != nil {
			return err
		}
		t.dropLostParts(ctx)
		m, err := t.resumeMarks(ctx, watch, exact, requests)
		if err != nil {
			return err
		}
		exact = false // These marks are as new as the request.
		u := &run{marker: m, choice: chosen, covered: &t.covered, protects: !asked && !t.nearlyFull() && !plan.makesRoom()}
		if err = u.fillQueue(ctx); err != nil && ctx.Err() == nil {
			t.Log.Info("an attempt to collect has failed", "step", watch.current, "reason", err)
		}
		if u.packs != nil {
			chosen = u.choice
		}
		t.marked = u.describe(held)
		if err == nil && len(u.blocked) == 0 {
			u.closeSessions(ctx)
			left = u.leftover()
		}
		return err
	})
	return left, err
}

func (u *run) leftover() leftover {
	switch {
	case u.cramped:
		return unfinishedMark
	case u.stale || u.crowded || u.deferred > 0:
		return someGarbage
	}
	return nothingLeft
}

// sweepQueue empties what it can of the queue, and adds that to a report.
func (t *term) sweepQueue(ctx context.Context, watch *stopwatch, report *api.Collection) error {
	u := &sweeper{Collector: t.Collector, stopwatch: watch, covered: t.covered}
	report.Problem = t.marked.Problem
	err := treewalk.Retry(ctx, func() error {
		err := u.drain(ctx)
		if rpc.CodeOf(err) == rpc.Full { // It has freed what it could, and another attempt would find no more room.
			report.Problem, err = "there is no room to copy live data, so some garbage has to wait: "+err.Error(), nil
		}
		return err
	})
	if u.crowded {
		report.Problem = cmp.Or(report.Problem, smallDisks)
	}
	t.covered = u.covered
	report.Blocked, report.WaitingFor = t.marked.Blocked, union(holdingBack(report), t.marked.WaitingFor)
	u.explain(report, u.InContact)
	report.FreedBytes, report.CopiedBytes = report.FreedBytes+u.freed, report.CopiedBytes+u.copied
	report.DeferredBytes = t.marked.DeferredBytes + u.deferred
	return err
}

// sweepAgain goes on with the queue that a collection has left, and adds what it frees to that collection's report.
func (t *term) sweepAgain(ctx context.Context, plan *schedule) outcome {
	last := cmp.Or(t.Last(), &api.Collection{Time: clock.Now(), WaitingFor: []string{}})
	report, watch := *last, t.newStopwatch(nil)
	err := t.sweepQueue(ctx, watch, &report)
	t.Group.Look(func(r kv.Reader) { plan.swept(time.Now(), isQueued(r)) })
	if ctx.Err() == nil && watch.current != "" { // Otherwise no pack was ready.
		t.record(ctx, report, watch, err)
	}
	return outcome{report: api.Collection{FreedBytes: report.FreedBytes - last.FreedBytes}}
}

// record logs a report, and stores it for status.
func (t *term) record(ctx context.Context, report api.Collection, watch *stopwatch, err error) outcome {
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

// describe reports what an attempt has found.
func (u *run) describe(held []api.Holdback) api.Collection {
	report := api.Collection{DeferredBytes: u.deferred}
	for _, h := range held {
		share := float64(u.Held[h.Site]) / float64(max(u.Trash, 1))
		report.HeldBack = append(report.HeldBack, api.Held{Holdback: h, UniqueBytes: uint64(share * float64(u.awaited))})
	}
	report.WaitingFor = holdingBack(&report)
	if report.Problem = u.lostUnsealed; u.crowded {
		report.Problem = cmp.Or(report.Problem, smallDisks)
	}
	if ids := slices.SortedFunc(maps.Keys(u.shielded), record.ID.Compare); len(ids) > 0 && !u.keepsAll {
		report.Problem = fmt.Sprintf("the older data that snapshot %s may need can't be freed until its manifest is here (%d are missing); %s", ids[0].Short(), len(ids), u.remedyFor(ids[0]))
	}
	u.explain(&report, u.InContact)
	return report
}

const smallDisks = "some garbage has to wait, since the disks have no room for the shards that are still in the data folders; add a disk"

const lostRemedy = "it is damaged and no site has it whole: back up its files again, or forget it once any lock has ended"

// remedyFor says what ends a snapshot's shield.
func (m *marker) remedyFor(id record.ID) (remedy string) {
	m.Group.Look(func(r kv.Reader) {
		remedy = lostRemedy
		if e, _ := m.Catalog.Snapshots.Lookup(r, id); !e.Lost() && m.Catalog.Snapshots.FencedOut(r, e.Snapshot.Host) {
			remedy = "this site's copy is damaged and outside its host's fence, so it goes once enough keepers have the snapshot; see `meshvault placement list`"
		}
	})
	return remedy
}

// holdingBack returns the sites that the trash waits for.
func holdingBack(report *api.Collection) (sites []string) {
	for _, h := range report.HeldBack {
		sites = append(sites, h.Site)
	}
	return union(sites, nil)
}

// explain adds the obstacles, if there are any, to a report.
func (o *obstacles) explain(report *api.Collection, inContact func(site string) bool) {
	if len(o.blocked) == 0 {
		return
	}
	remedy := lostRemedy
	if len(o.holders) > 0 {
		remedy = fmt.Sprintf("restore contact with %v, or retire a site that is gone for good", o.holders)
	}
	if o.behind {
		remedy = "let the site catch up, or " + remedy
	}
	if inContact != nil && len(o.holders) > 0 && !slices.ContainsFunc(o.holders, func(site string) bool { return !inContact(site) }) {
		remedy = "let the site catch up"
		if len(o.keepers) > 0 {
			remedy = fmt.Sprintf("it is damaged, and the rest of it may be on nodes or disks that are away at %v: bring those back, or forget it", o.keepers)
		}
	}
	report.Blocked, report.WaitingFor = o.blocked[:min(len(o.blocked), mostShown)], union(report.WaitingFor, o.holders)
	report.Problem = fmt.Sprintf("nothing can be freed until the manifest of snapshot %s is here (%d are missing); %s",
		o.blocked[0].Short(), len(o.blocked), remedy)
}
