package replicate

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// relayTime is how long after its commit other sites usually list a snapshot.
	relayTime = 3 * time.Second
	// warnEvery spaces out the warnings of failed tries.
	warnEvery = time.Minute
)

var (
	errNoHolder = errors.New("no site in reach has the snapshot")
	errStuck    = errors.New("the chunks that were fetched did not complete the snapshot")
)

// checkers bound the checks at the site's nodes, so that a backlog does not crowd out tonight's.
type checkers struct{ prompt, patient *semaphore.Weighted }

func newCheckers(nodes int) checkers {
	return checkers{semaphore.NewWeighted(int64(24 * max(nodes, 1))), semaphore.NewWeighted(int64(8 * max(nodes, 1)))}
}

// check is one step of a transfer: the snapshot is put before the gate, after its plan if that is missing.
type check struct {
	*director
	// Transfer is a copy, as it was at the start.
	schedule.Transfer
	view view
	// node is the one that has made the check.
	node consensus.Member
}

// startCheck needs the director's mutex.
func (d *director) startCheck(t *schedule.Transfer) {
	c := &check{director: d, Transfer: *t}
	ctx, interrupt := context.WithCancel(d.ctx)
	d.checks[t] = interrupt
	var arriving []*attempt
	if t.Resume.Skip == 0 {
		arriving = d.claims.demand(t)
	}
	d.wg.Go(func() {
		defer wait.Wake(d.wake)
		defer interrupt()
		began := time.Now()
		for _, a := range arriving {
			select {
			case <-a.ended:
			case <-d.ctx.Done():
			}
		}
		flushed := time.Since(began)
		result, err := c.run(ctx)
		d.Log.Debug("checked a snapshot", "snapshot", c.ID.Short(), "host", c.Dataset.Host, "backup", store.RunID(c.Backup), "outcome", result.Outcome, "wants", len(result.Wants),
			"since", time.Since(c.Arrived), "flush", flushed, "took", time.Since(began)-flushed, "error", err)

		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.checks, t)
		t.Node = c.node.ID
		switch d.queue.Checked(time.Now(), t, result) {
		case schedule.Failed:
			d.failures.add(c.ID, err)
		case schedule.NoHolder, schedule.Lacking: // A holder may have come since it looked.
			wait.Wake(d.healed)
		}
	})
}

// run makes the check. ctx ends at the backup's next offer, which probably holds what is missing.
func (c *check) run(ctx context.Context) (schedule.Result, error) {
	c.view = c.look(c.ID, c.Failures)
	if !wanted(&c.view.Entry) {
		return schedule.Result{Outcome: schedule.Over}, nil
	}
	if taken := c.awaitEffort(); taken {
		return schedule.Result{Outcome: schedule.Again}, nil
	}
	c.chooseBases(&c.view)
	c.keepBases()
	found, err := c.settle()
	if err == nil && found.Proof == nil && len(c.view.holders) > 0 {
		if c.Offered() { // A commit can overtake its last offers, since they travel on other connections.
			wait.Sleep(ctx, time.Until(c.Arrived.Add(c.view.holders[0].RoundTrip()/2+2*newsSpacing)))
		}
		if found.NeedsPlan {
			c.awaitFastHolder(ctx)
		}
		if found.NeedsPlan && ctx.Err() == nil {
			if err = c.plan(ctx, &c.view, false); err == nil {
				found, err = c.settle()
			}
		}
	}
	if err == nil && found.Proof != nil {
		err = c.Gate.List(c.ctx, c.ID, found.Proof) // Listings made at one node share their entries.
	}
	switch {
	case err == nil && found.Proof != nil:
		return schedule.Result{Outcome: schedule.Over}, nil
	case ctx.Err() != nil || rpc.CodeOf(err) == rpc.Busy || err == nil && found.NeedsPlan && len(c.view.holders) > 0:
		return schedule.Result{Outcome: schedule.Again}, err
	case err != nil:
		return schedule.Result{Outcome: schedule.Failed}, err
	case len(c.view.holders) == 0:
		return schedule.Result{Outcome: schedule.NoHolder}, errNoHolder
	}
	return c.lacking(found), nil
}

// awaitFastHolder gives other sites a moment to list a new snapshot, if only a very slow link leads to it.
func (c *check) awaitFastHolder(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, c.Arrived.Add(relayTime))
	defer cancel()
	for changed := c.Group.Changed(); c.view.slow && wait.Nap(ctx, relayTime, changed); {
		changed = c.Group.Changed()
		if v := c.look(c.ID, c.Failures); len(v.holders) > 0 {
			v.base, v.beside = c.view.base, c.view.beside
			c.view = v
		}
	}
}

// keepBases has a check that continues a diff take that diff's bases.
func (c *check) keepBases() {
	if c.Resume.Skip > 0 {
		c.Group.Look(func(r kv.Reader) {
			c.view.base, _ = c.Catalog.Lookup(r, c.Resume.Base)
			c.view.beside, _ = c.Catalog.Lookup(r, c.Resume.Beside)
		})
	}
}

func (c *check) lacking(found *settleResult) schedule.Result {
	// runSegments is how many segments in a row are fetched together, to fill a pack.
	const runSegments = 16
	var now catalog.Entry // A plan can take long.
	c.Group.Look(func(r kv.Reader) { now, _ = c.Catalog.Lookup(r, c.ID) })
	result := schedule.Result{Outcome: schedule.Lacking, Holders: now.Holders}
	if found.Next > 0 {
		result.Resume = schedule.Resume{Skip: found.Next, Base: c.view.base.ID, Beside: c.view.beside.ID}
	}
	for i, w := range found.Wants {
		result.Wants = append(result.Wants, schedule.Want{
			ID: w.Segment.ID(), Segment: w.Segment, Size: w.Size, Run: uint64(c.Resume.Skip + i/runSegments), Part: i % runSegments,
		})
	}
	return result
}

// settle has a node put the snapshot before the gate.
func (c *check) settle() (*settleResult, error) {
	checkers := c.checkers.prompt
	if c.Patient() {
		checkers = c.checkers.patient
	}
	if err := checkers.Acquire(c.ctx, 1); err != nil {
		return nil, err
	}
	defer checkers.Release(1)
	// The node that last worked on it has most of what the gate will read. After a failure, others take their turns.
	live := c.Group.Live()
	c.node = c.anyNode(c.view.spread)
	if i := slices.IndexFunc(live, func(m consensus.Member) bool { return m.ID == c.Node }); i >= 0 && (c.Failures == 0 || c.Resume.Skip > 0) {
		c.node = live[i]
	}
	order := &settleOrder{
		diff:  diff{Root: c.view.Snapshot.Root, Base: c.view.base.ID, Beside: c.view.beside.Snapshot.Root, Skip: c.Resume.Skip},
		After: c.Group.Committed(),
	}
	if order.Base.IsZero() && order.Beside.IsZero() {
		order.Candidates = c.candidates(&c.view.Snapshot)
	}
	return consensus.CallMember(c.ctx, c.Group, c.Client, c.node, doSettle, order)
}

// plan fetches the snapshot's manifest. If reserved, it may use the disks' reserve.
func (d *director) plan(ctx context.Context, v *view, reserved bool) error {
	from, worker := source{Site: v.holders[0].site, Turn: v.turn}, d.anyNode(v.spread)
	order := &planOrder{Snapshot: v.ID, Root: v.Snapshot.Root, Base: v.base.Snapshot.Root, From: from, Reserved: reserved}
	began := time.Now()
	result, err := consensus.CallMember(ctx, d.Group, d.Client, worker, doPlan, order)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if result.Failure != nil {
		d.queue.Link(from.Site).Failed(began, time.Now())
		return result.Failure
	}
	d.meter(from.Site).total += int64(result.Moved)
	return nil
}

// FetchManifest stores the manifest of a snapshot that the site does not list,
// even one in the trash, so that collection can tell which chunks to keep. It
// tries each site in reach that has it, may use the disks' reserve, and works
// only on the leader.
func (r *Replicator) FetchManifest(ctx context.Context, id record.ID) error {
	d, err := r.director.Load(), errNoHolder
	if d == nil {
		return err
	}
	for turn, again := 0, true; again; turn++ {
		began := time.Now()
		for v := d.look(id, 0); len(v.holders) > 0 && err != nil && ctx.Err() == nil; v.holders = v.holders[1:] {
			v.turn = turn
			d.chooseBases(&v)
			err = d.plan(ctx, &v, true)
		}
		// A holder may only have needed longer to begin.
		stall := schedule.StallTime(turn)
		again = err != nil && time.Since(began) >= stall && stall < planTimeout
	}
	return err
}

// failures sums up the tries that failed with a holder in reach. One cause fails thousands.
type failures struct {
	count    int
	snapshot record.ID
	err      error
	reported time.Time
}

func (f *failures) add(snapshot record.ID, err error) {
	if err == nil {
		err = errStuck
	}
	f.count, f.snapshot, f.err = f.count+1, snapshot, err
}

// report logs those since the last report, unless that was too lately.
func (f *failures) report(log *slog.Logger, now time.Time) {
	if f.count > 0 && now.Sub(f.reported) >= warnEvery {
		log.Warn("snapshots could not be fetched yet", "failed_tries", f.count, "last", f.snapshot.Short(), "error", f.err)
		*f = failures{reported: now}
	}
}
