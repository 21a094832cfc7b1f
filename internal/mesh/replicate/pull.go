package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/format/segment"
	"meshvault/internal/mesh/schedule"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/packtable"
	"meshvault/internal/wait"
)

const (
	// maxRounds bounds the checks in a row that bring a snapshot no nearer, before it yields its place.
	maxRounds = 4
	// holderPoll is how often a waiting snapshot looks for further sites that have it.
	holderPoll = 300 * time.Millisecond
	// leastWants is how many segments a snapshot may queue however full the queue is.
	leastWants = 32
	// longestRest bounds the time between the checks of a snapshot that no site can supply.
	longestRest = 10 * time.Minute
	// fullPause is how long a full site waits before it fetches again.
	fullPause = 5 * time.Second
)

var (
	errNoHolder = errors.New("no site in reach has the snapshot")
	errStuck    = errors.New("the chunks that were fetched did not complete the snapshot")
)

// pull is a snapshot that the site knows of and lacks. The director's mutex guards band, flow, jobs, running, queued and tried.
type pull struct {
	id      record.ID
	dataset dataset
	order   uint64
	backup  record.Key
	band    schedule.Band
	flow    schedule.Flow
	// jobs are those that it waits for now.
	jobs []*job
	// running says that a goroutine has it, or that it is over. queued says that it is in its dataset's backlog.
	running, queued bool
	// planned says that its missing chunks have been counted in the queue.
	planned bool
	// failures counts the tries that failed with a holder in reach. Each next one turns to another holder and other nodes.
	failures int
	// tried is the director's heal as it was when the last finished try began.
	tried    chan struct{}
	stranded stranded
}

// stranded spaces out the checks of a snapshot that has no holder in reach. Only
// chunks that come some other way, as from a host, can then complete it.
type stranded struct {
	since, next time.Time
	// lastPack is the site's newest pack before the last check.
	lastPack packtable.Number
}

func (s *stranded) due(now time.Time, lastPack packtable.Number) bool {
	return s.since.IsZero() || lastPack != s.lastPack && now.After(s.next)
}

func (s *stranded) checked(now time.Time, lastPack packtable.Number) {
	s.since = cmp.Or(s.since, now)
	s.next, s.lastPack = now.Add(min(now.Sub(s.since)/2, longestRest)), lastPack
}

// fetchSnapshot returns nil once the snapshot is listed or no longer wanted.
func (d *director) fetchSnapshot(ctx context.Context, p *pull) error {
	arrived := time.Now()
	for idle := 0; idle < maxRounds; idle++ {
		switch nearer, err := d.round(ctx, p, arrived); {
		case !errors.Is(err, errStuck):
			return err
		case nearer:
			idle = 0
		}
	}
	return errStuck
}

// round checks the snapshot, and fetches what that finds missing. It returns errStuck
// if another round must follow, and whether that is only because there is more to come.
func (d *director) round(ctx context.Context, p *pull, arrived time.Time) (nearer bool, err error) {
	quiet, late := context.WithCancel(ctx) // It ends at the backup's next offer.
	defer late()
	offered, heard := d.offers(p, late)
	if err := d.await(ctx, p, offered); err != nil {
		return false, err
	}
	v := d.look(p)
	if !v.wanted {
		return false, nil
	}
	waited, lastPack := time.Since(arrived), d.Store.Summary().Last
	if len(v.holders) > 0 {
		p.stranded = stranded{}
	} else if !p.stranded.due(time.Now(), lastPack) {
		return false, errNoHolder
	}
	d.findBase(&v)
	result, err := d.check(p, &v)
	if rpc.CodeOf(err) == rpc.Busy {
		return false, errStuck
	} else if err != nil {
		return false, err
	}
	d.Log.Debug("checked a snapshot", "snapshot", p.id.Short(), "host", p.dataset.host, "band", d.bandOf(p), "offers", len(offered), "waited", waited,
		"took", time.Since(arrived)-waited, "listed", result.Proof != nil, "needs_plan", result.NeedsPlan, "wants", len(result.Wants))
	switch {
	case result.Proof != nil:
		return false, nil
	case len(v.holders) == 0:
		p.stranded.checked(time.Now(), lastPack)
		return false, errNoHolder
	case heard:
		wait.Sleep(quiet, time.Until(arrived.Add(v.holders[0].trip()/2+2*newsSpacing)))
	}
	if result.NeedsPlan && quiet.Err() == nil {
		err = d.plan(quiet, &v)
	}
	if quiet.Err() != nil { // A late offer probably holds what is missing.
		return true, cmp.Or(ctx.Err(), errStuck)
	}
	if !result.NeedsPlan {
		jobs := d.enqueue(p, &v, result.Wants)
		err = d.await(ctx, p, jobs)
		partial := result.More || len(jobs) < len(result.Wants)
		nearer = err == nil && partial && slices.ContainsFunc(jobs, func(j *job) bool { return j.stored })
	}
	return nearer, cmp.Or(err, errStuck)
}

// check has a node put the snapshot before the gate, and lists it if it is whole.
func (d *director) check(p *pull, v *view) (*settleResult, error) {
	checks := d.lanes.checks[d.bandOf(p)]
	if err := checks.Acquire(d.ctx, 1); err != nil {
		return nil, err
	}
	defer checks.Release(1)
	order := &settleOrder{Base: v.base, Root: v.Snapshot.Root, After: d.Group.Committed()}
	result, err := consensus.CallMember(d.ctx, d.Group, d.Client, d.checker(p, v), doSettle, order)
	if err == nil && result.Proof != nil {
		err = d.Gate.List(d.ctx, p.id, result.Proof) // Listings made at one node share their entries.
	}
	return result, err
}

// checker returns the node whose caches best suit a check of the snapshot.
// After a failure, others take their turns.
func (d *director) checker(p *pull, v *view) consensus.Member {
	live := d.Group.Live()
	d.mu.Lock()
	defer d.mu.Unlock()
	if b := d.backups[p.backup]; b != nil && p.failures == 0 {
		if i := slices.IndexFunc(live, func(m consensus.Member) bool { return m.ID == b.unpacker }); i >= 0 {
			return live[i]
		}
	}
	return d.anyNode(v.spread)
}

// plan fetches the snapshot's manifest.
func (d *director) plan(ctx context.Context, v *view) error {
	from, worker := source{Site: v.holders[0].site, Turn: v.turn}, d.anyNode(v.spread)
	order := &planOrder{Root: v.Snapshot.Root, Base: v.baseRoot, From: from, Reserved: v.reserved}
	result, err := consensus.CallMember(ctx, d.Group, d.Client, worker, doPlan, order)
	if err != nil {
		return err
	}
	if result.Failure != nil {
		return result.Failure
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.meter(from.Site).total += int64(result.Moved)
	return nil
}

// enqueue adds the wanted segments to the queue. When that is full it takes
// only as many as it must to make progress, and the next check finds the rest.
func (d *director) enqueue(p *pull, v *view, wants []want) (jobs []*job) {
	ids, size := make([]segment.ID, len(wants)), 0
	for i, w := range wants {
		ids[i], size = w.Segment.ID(), size+w.Size
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	defer wait.Wake(d.wake)
	p.flow.Size = size
	for i, w := range wants {
		if d.names > queuedNames && len(jobs) >= leastWants {
			continue
		}
		j := d.add(ids[i], w, p.band, &p.flow)
		j.needed, jobs = true, append(jobs, j)
		for _, holder := range v.holders {
			d.held(j, source{Site: holder.site})
		}
	}
	if !p.planned {
		p.planned = true
		d.planned.add(size)
	}
	return jobs
}

// await waits for jobs to end. Meanwhile every site that comes to list the snapshot becomes a source for them.
// If ctx ends first, it withdraws those that have not started.
func (d *director) await(ctx context.Context, p *pull, jobs []*job) error {
	if len(jobs) == 0 {
		return nil
	}
	d.mu.Lock()
	p.jobs = jobs
	for _, j := range jobs {
		d.queue.Promote(j.id, p.band)
	}
	d.mu.Unlock()
	poll := time.NewTicker(holderPoll)
	defer poll.Stop()
	for known := []*peer(nil); len(jobs) > 0; {
		select {
		case <-ctx.Done():
			d.withdraw(jobs)
			return ctx.Err()
		case <-jobs[0].done:
			jobs = jobs[1:]
		case <-poll.C:
			v := d.look(p)
			if !v.wanted {
				d.withdraw(jobs)
			}
			d.mu.Lock()
			for _, holder := range v.holders {
				if !slices.Contains(known, holder) {
					known = append(known, holder)
					for _, j := range jobs {
						d.held(j, source{Site: holder.site})
					}
				}
			}
			d.mu.Unlock()
			wait.Wake(d.wake)
		}
	}
	return nil
}

// withdraw ends those of the jobs that are not moving.
func (d *director) withdraw(jobs []*job) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, j := range jobs {
		if !j.moving {
			d.finish(j)
		}
	}
}
