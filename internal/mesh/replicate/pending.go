package replicate

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/semaphore"

	"meshvault/internal/mesh/schedule"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
)

const (
	// freshPulls bounds the snapshots that are fetched side by side, at some 20 KB
	// each. A site that is further behind than that has a backlog, however it came about.
	freshPulls = 1 << 14
	// leastFreshPulls is how many are fetched side by side however full the queue is.
	leastFreshPulls = 1 << 10
)

// lanes keep the backlog from crowding out fresh snapshots, on the links and at the gate.
type lanes struct {
	pulls, checks map[schedule.Band]*semaphore.Weighted
}

func newLanes(nodes int) lanes {
	perNode := func(n int) *semaphore.Weighted { return semaphore.NewWeighted(int64(n * max(nodes, 1))) }
	return lanes{
		pulls: map[schedule.Band]*semaphore.Weighted{
			schedule.Newest: semaphore.NewWeighted(newestPulls), schedule.Backlog: semaphore.NewWeighted(backlogPulls),
		},
		checks: map[schedule.Band]*semaphore.Weighted{
			schedule.Urgent: perNode(4), schedule.Fresh: perNode(24), schedule.Newest: perNode(8), schedule.Backlog: perNode(4),
		},
	}
}

// followCatalog starts a pull for each snapshot that becomes pending.
func (d *director) followCatalog() {
	for seq := uint64(0); ; {
		changed := d.Group.Changed()
		var pending []arrival
		d.Group.View(func(r kv.Reader, _ consensus.Position) {
			for e := range d.Catalog.Pending(r, seq) {
				s := &e.Snapshot
				p := &pull{id: e.ID, dataset: dataset{s.Host, s.Dataset}, order: s.Order, backup: s.Key, band: schedule.Backlog}
				pending, seq = append(pending, arrival{p, d.isNewest(r, p)}), e.Seq
			}
		})
		if len(pending) > 0 {
			d.admit(pending)
		}
		select {
		case <-d.ctx.Done():
			return
		case <-changed:
		}
	}
}

// arrival is a snapshot that has just become pending, and whether it is its dataset's newest.
type arrival struct {
	*pull
	newest bool
}

// admit sorts newly pending snapshots into bands. One is fresh if its backup was heard to run.
func (d *director) admit(pending []arrival) {
	d.mu.Lock()
	defer d.mu.Unlock()
	hurried := d.hurried() // One that is hurried after this is found in pulls.
	for _, p := range pending {
		d.pulls[p.id] = p.pull
		switch {
		case slices.Contains(hurried, p.id):
			p.band = schedule.Urgent
			d.launch(p.pull)
		case d.backups[p.backup].wasHeard() && d.roomForFresh():
			p.band = schedule.Fresh
			if b := d.datasets[p.dataset]; p.newest && b != nil && b.forming() {
				b.lead = p.pull
				b.makeWay(nil)
			}
			d.launch(p.pull)
		default:
			d.postpone(p.pull, p.newest)
		}
	}
}

// roomForFresh reports whether one more snapshot may be fetched at once. Each
// may queue leastWants segments past the queue's bound, so their number must
// stop growing when segments hold many names.
func (d *director) roomForFresh() bool {
	return d.launched < leastFreshPulls || d.launched < freshPulls && d.names <= 2*queuedNames
}

// persist fetches one snapshot, however long it takes.
func (d *director) persist(p *pull) {
	for retry := d.newRetry(); !d.try(d.ctx, p) && d.ctx.Err() == nil; {
		retry.wait(d.ctx)
	}
}

// try makes one go at a snapshot, and reports whether that was the last.
func (d *director) try(ctx context.Context, p *pull) (over bool) {
	d.mu.Lock()
	heal := d.heal
	d.mu.Unlock()
	err := d.fetchSnapshot(ctx, p)
	if over = err == nil; !over {
		d.Log.Debug("a try at a snapshot failed", "snapshot", p.id.Short(), "error", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	p.jobs, p.tried = nil, heal
	if b := d.datasets[p.dataset]; b != nil {
		b.release(p, over)
	}
	if over || !d.backups[p.backup].wasHeard() {
		delete(d.backups, p.backup)
	}
	switch {
	case over && d.pulls[p.id] == p:
		delete(d.pulls, p.id)
	case !over && !errors.Is(err, errNoHolder) && ctx.Err() == nil:
		p.failures++
		d.setbacks.add(p.id, err)
	}
	return over
}

func (d *director) launch(p *pull) {
	p.running = true
	d.launched++
	d.wg.Go(func() {
		d.persist(p)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.launched--
	})
}

func (d *director) bandOf(p *pull) schedule.Band {
	d.mu.Lock()
	defer d.mu.Unlock()
	return p.band
}
