package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// planOf returns the plan of a snapshot's manifest, from the first node that the site lacks.
func (v *view) planOf(absent chunk.Name) schedule.Plan {
	return schedule.Plan{Root: v.Snapshot.Root, Base: v.base.Snapshot.Root, From: absent}
}

// startPlan has a node fetch a page of a plan, and gives that to the scheduler. It needs the director's mutex.
func (d *director) startPlan(f schedule.Fetch) {
	t, plan := f.Transfer, *f.Plan
	order := &planOrder{
		Request: planRequest{Snapshot: t.ID, Root: plan.Root, Base: plan.Base, From: plan.From, Skip: plan.Skip, Old: f.Backlog},
		From:    source{Site: f.From.Site, Turn: f.Failures + t.Failures},
	}
	if plan.Chains != nil {
		order.Request = planRequest{Chains: &plan.Chains}
	}
	// The holder may need long to find where the page starts.
	order.Patience = f.Patience + schedule.StallTime(order.From.Turn)
	if order.From.Turn > 0 {
		order.Avoided = d.avoided[f.From.Site]
	}
	// The same two nodes deal with all pages, so that the holder's continues its walk.
	node := d.anyNode(spreadOf(t.ID) + order.From.Turn)
	d.carry(f, func(ctx context.Context) {
		began := time.Now()
		result, err := consensus.CallMember(ctx, d.Group, d.Client, node, doPlan, order)
		d.mu.Lock()
		defer d.mu.Unlock()
		if err == nil && result.Failure != nil {
			err, d.avoided[f.From.Site] = result.Failure, result.Avoided
		}
		delete(d.fetches, f.Segment)
		if err != nil {
			if ctx.Err() == nil && plan.Chains == nil { // A batch's snapshots will each be tried alone.
				d.failures.add(order.Request.Snapshot, err)
			}
			d.queue.Retry(time.Now(), f.Segment)
			return
		}
		moved := result.Page.weight()
		d.meter(f.From.Site).total += int64(moved)
		d.queue.Planned(time.Now(), f.Segment, moved, max(time.Since(began)-result.OnLink, 0), result.Page.answerTo(plan))
	})
}

// fetchPlan is the node's part.
func (r *Replicator) fetchPlan(ctx context.Context, o *planOrder) (*planResult, error) {
	p, err := r.Peers.named(o.From.Site)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	page, err := wan.Watch(ctx, p.Link, schedule.StallTime(o.From.Turn), func(ctx context.Context) (*planReply, error) {
		return wan.Fetch(ctx, p.Link, wan.Transfer{Turn: o.From.Turn, Avoided: &o.Avoided, Patience: o.Patience}, getPlan, &o.Request)
	})
	if err == nil {
		err = page.validate(o.Request.Chains != nil)
	}
	if err != nil {
		return &planResult{Failure: &failure{err.Error()}, Avoided: o.Avoided}, nil
	}
	return &planResult{Page: *page, OnLink: time.Since(began) - page.Work}, nil
}

// validate checks a page that came from another site.
func (p *planReply) validate(mayBeEmpty bool) error {
	if len(p.Wants) == 0 && !mayBeEmpty || p.Body != nil && len(p.Wants) != 1 || p.Data < 0 || p.Skip < 0 {
		return rpc.Errorf(rpc.Invalid, "a plan's parts don't fit together")
	}
	for _, w := range p.Wants {
		if w.Segment.Validate() != nil || w.Size < 0 || w.Size > segment.MaxPlain {
			return rpc.Errorf(rpc.Invalid, "a plan names a segment that is too large")
		}
	}
	return nil
}

// weight is roughly the page's size on the wire.
func (p *planReply) weight() int {
	size := len(p.Body)
	for _, w := range p.Wants {
		size += namesWeight(w.Segment)
	}
	return size
}

// answerTo returns the page as the scheduler takes it.
func (p *planReply) answerTo(plan schedule.Plan) schedule.Page {
	page := schedule.Page{Wants: scheduled(p.Wants, plan.Skip), Data: p.Data}
	if p.Body != nil {
		page.Wants[0].Body, page.Wants[0].Size, page.Wants[0].Exact = p.Body, len(p.Body), true
	}
	if p.Skip > 0 {
		plan.From, plan.Skip = p.Next, p.Skip
		page.Next = &plan
	}
	return page
}

// FetchManifest stores the manifest of a snapshot that the site does not list, so that collection, or a rescue of objects, can tell which
// chunks to keep. As any copy does, that keeps to the links' caps and out of the kept room. It works only on the leader.
// Unless previous is zero, it is a similar snapshot whose manifest is here. What the two share is then taken to be here too.
func (r *Replicator) FetchManifest(ctx context.Context, id, previous record.ID) error {
	d := r.director.Load()
	if d == nil {
		return errNoHolder
	}
	ctx, stop := wait.Unless(ctx, time.Second, func() bool { return len(d.look(id, 0).holders) == 0 })
	defer stop()
	for asked := (chunk.Name{}); ; {
		v := d.look(id, 0)
		if len(v.holders) == 0 || v.Elsewhere() { // A rule may have come while the request waited.
			return errNoHolder
		}
		if v.base = d.look(previous, 0).Entry; !slices.Contains(v.base.Holders, v.holders[0].site) {
			d.chooseBases(&v)
		}
		absent, err := d.firstAbsent(ctx, v.base.Snapshot.Root, v.Snapshot.Root)
		if err != nil || absent.IsZero() {
			return err
		}
		if absent == asked {
			return errNoManifest
		}
		asked = absent
		if err := d.runErrand(ctx, v.ID, v.Holders, v.planOf(absent)); err != nil {
			return err
		}
	}
}

// firstAbsent returns the first node by which root differs from base that is in none of the site's packs, or zero.
func (r *Replicator) firstAbsent(ctx context.Context, base, root chunk.Name) (absent chunk.Name, err error) {
	err = manifest.Diff(ctx, manifest.Narrow(r.Store.Lenient.FreshNodes()), base, root, func(item manifest.Item) error {
		if item.Absent {
			absent = item.Name
			return errNeedsPlan
		}
		return nil
	})
	if errors.Is(err, errNeedsPlan) {
		return absent, nil
	}
	return absent, err
}

// runErrand returns when the nodes of a plan have arrived, or have been given up.
func (d *director) runErrand(ctx context.Context, id record.ID, holders []string, plan schedule.Plan) error {
	d.mu.Lock()
	t, done := d.queue.Errand(id, holders, plan)
	d.mu.Unlock()
	wait.Wake(d.wake)
	select {
	case <-done:
	case <-ctx.Done():
	case <-d.ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.EndErrand(t)
	return cmp.Or(ctx.Err(), d.ctx.Err())
}
