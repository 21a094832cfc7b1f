package replicate

import (
	"cmp"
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

// warnEvery spaces out the warnings of failed tries.
const warnEvery = time.Minute

var (
	errNoHolder   = errors.New("no site in reach has the snapshot")
	errNoManifest = errors.New("no site in reach has supplied the manifest")
	errStuck      = errors.New("the chunks that were fetched did not complete the snapshot")
)

// checkers bound the checks of each lane at the site's nodes, so that a backlog does not crowd out tonight's.
type checkers [schedule.Lanes]*semaphore.Weighted

func newCheckers(nodes int) (c checkers) {
	for lane := range schedule.Lanes {
		eachNode := 4
		switch lane {
		case schedule.UrgentLane, schedule.FreshLane:
			eachNode = 24
		case schedule.FirstFreshLane, schedule.MissedLane, schedule.HistoryLane:
			eachNode = 8
		}
		c[lane] = semaphore.NewWeighted(int64(eachNode * max(nodes, 1)))
	}
	return c
}

// check is one step of a transfer: the snapshot is put before the gate, which says what it lacks.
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
	d.noteWork(time.Now()) // The work may have come since the last tick.
	c := &check{director: d, Transfer: *t}
	ctx, interrupt := context.WithCancel(d.ctx)
	d.checks[t] = interrupt
	var arriving []*attempt
	if t.Resume.Skip == 0 && !t.Early {
		if _, isBucket := record.BucketOf(t.Dataset.Name); isBucket && t.Offered() {
			d.claims.relyOnObjects(t)
		}
		arriving = d.claims.demand(t)
	}
	d.wg.Go(func() {
		defer wait.Wake(d.wake)
		defer interrupt()
		began := time.Now()
		awaitAttempts(d.ctx, arriving)
		flushed, gains := time.Since(began), d.gains()
		result, err := c.run(ctx)
		d.Log.Debug("checked a snapshot", "snapshot", c.ID.Short(), "host", c.Dataset.Host, "backup", store.RunID(c.Backup), "outcome", result.Outcome, "wants", len(result.Wants),
			"since", time.Since(c.Arrived), "flush", flushed, "took", time.Since(began)-flushed, "error", err)

		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.checks, t)
		t.Node = c.node.ID
		if result.Plan == nil && result.Outcome != schedule.Again {
			d.effort.dropDeferred(c.Backup)
		}
		if result.Outcome == schedule.NoHolder { // The others may have been checked again meanwhile, for chunks that this has not seen.
			d.rechecks.packs = min(d.rechecks.packs, gains)
		}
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
	if c.view.Listed() {
		return schedule.Result{Outcome: schedule.Over}, nil
	}
	if !c.view.Entry.Fetched() {
		return schedule.Result{Outcome: schedule.Unwanted}, nil
	}
	c.chooseBases(&c.view)
	c.keepBases()
	found, err := c.settle()
	if err == nil && found.Proof == nil && len(c.view.holders) > 0 && c.Offered() {
		// A commit can overtake its last offers, since they travel on other connections.
		wait.Sleep(ctx, time.Until(c.Arrived.Add(c.view.holders[0].RoundTrip()/2+2*newsSpacing)))
	}
	if err == nil && found.Proof != nil {
		err = c.Gate.List(c.ctx, c.ID, found.Proof) // Listings made at one node share their entries.
	}
	switch {
	case err == nil && found.Proof != nil:
		return schedule.Result{Outcome: schedule.Over}, nil
	case ctx.Err() != nil || rpc.CodeOf(err) == rpc.Busy:
		return schedule.Result{Outcome: schedule.Again}, err
	case err != nil:
		return schedule.Result{Outcome: schedule.Failed}, err
	case len(c.view.holders) == 0:
		return schedule.Result{Outcome: schedule.NoHolder}, errNoHolder
	}
	return c.lacking(found), nil
}

// keepBases has a check that continues a diff take that diff's bases.
func (c *check) keepBases() {
	if c.Resume.Skip > 0 {
		c.Group.Look(func(r kv.Reader) {
			c.view.base, _ = c.Catalog.Snapshots.Lookup(r, c.Resume.Base)
			c.view.beside, _ = c.Catalog.Snapshots.Lookup(r, c.Resume.Beside)
		})
	}
}

func (c *check) lacking(found *settleResult) schedule.Result {
	var now catalog.Entry // A check can take long.
	c.Group.Look(func(r kv.Reader) { now, _ = c.Catalog.Snapshots.Lookup(r, c.ID) })
	result := schedule.Result{Outcome: schedule.Lacking, Holders: now.Holders, Wants: scheduled(found.Wants, c.Resume.Skip)}
	if !found.Absent.IsZero() {
		result.Plan = new(c.view.planOf(found.Absent))
	}
	if found.Next > 0 {
		result.Resume = schedule.Resume{Skip: found.Next, Base: c.view.base.ID, Beside: c.view.beside.ID}
	}
	return result
}

// scheduled returns the wants of a page, which begins after skip items of its diff, as the scheduler takes them.
func scheduled(wants []want, skip int) (all []schedule.Want) {
	// runSegments is how many segments in a row are fetched together, to fill a pack.
	const runSegments = 16
	for i, w := range wants {
		all = append(all, schedule.Want{ID: w.Segment.ID(), Segment: w.Segment, Size: w.Size, Run: uint64(skip + i/runSegments), Part: i % runSegments})
	}
	return all
}

// settle has a node put the snapshot before the gate.
func (c *check) settle() (*settleResult, error) {
	checkers := c.checkers[c.Lane()]
	if err := checkers.Acquire(c.ctx, 1); err != nil {
		return nil, err
	}
	defer checkers.Release(1)
	// The node that last worked on it has most of what the gate will read. After a failure, others take their turns.
	live := c.Group.Current()
	c.node = c.anyNode(c.view.spread)
	if i := slices.IndexFunc(live, func(m consensus.Member) bool { return m.ID == c.Node }); i >= 0 && (c.Failures == 0 || c.Resume.Skip > 0) {
		c.node = live[i]
	}
	order := &settleOrder{
		diff:  diff{Root: c.view.Snapshot.Root, Base: c.view.base.ID, Beside: c.view.beside.Snapshot.Root, Skip: c.Resume.Skip},
		After: c.Group.Committed(), Bucket: c.view.Snapshot.OfBucket(),
	}
	if order.Base.IsZero() && order.Beside.IsZero() && !order.Bucket {
		order.Candidates = c.candidates(&c.view.Snapshot)
	}
	return consensus.CallMember(c.ctx, c.Group, c.Client, c.node, doSettle, order)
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
		err = cmp.Or(f.err, errStuck) // What went wrong on the way says more.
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
