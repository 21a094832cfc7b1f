package replicate

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/mesh/schedule"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/wait"
)

const (
	// freshPulls bounds the snapshots that are fetched side by side, at some 20 KB
	// each. A site that is further behind than that has a backlog, however it came about.
	freshPulls = 1 << 14
	// leastFreshPulls is how many are fetched side by side however full the queue is.
	leastFreshPulls = 1 << 10
	// firstRetry doubles up to lastRetry while a snapshot can't be had.
	firstRetry = 200 * time.Millisecond
	lastRetry  = 3 * time.Second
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
		var pending []catalog.Entry
		d.Group.View(func(r kv.Reader, _ consensus.Position) { pending = slices.Collect(d.Catalog.Pending(r, seq)) })
		if len(pending) > 0 {
			seq = pending[len(pending)-1].Seq
			d.admit(pending)
		}
		select {
		case <-d.ctx.Done():
			return
		case <-changed:
		}
	}
}

// admit sorts newly pending snapshots into bands. One is fresh if its backup was heard to run.
func (d *director) admit(pending []catalog.Entry) {
	newest := map[record.ID]bool{}
	for _, e := range pending {
		newest[e.ID] = d.isNewest(e.ID, dataset{e.Snapshot.Host, e.Snapshot.Dataset})
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range pending {
		s := e.Snapshot
		p := &pull{id: e.ID, dataset: dataset{s.Host, s.Dataset}, order: s.Order, backup: s.Key, band: schedule.Backlog}
		d.pulls[p.id] = p
		if d.backups[s.Key] != nil && d.roomForFresh() {
			p.band = schedule.Fresh
			d.launch(p)
			continue
		}
		d.postpone(p, newest[p.id])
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
	for pause := firstRetry; !d.try(p) && wait.Sleep(d.ctx, pause); {
		pause = min(2*pause, lastRetry)
	}
}

// try makes one go at a snapshot, and reports whether that was the last.
func (d *director) try(p *pull) bool {
	err := d.fetchSnapshot(p)
	d.mu.Lock()
	defer d.mu.Unlock()
	p.jobs = nil
	if err != nil {
		p.failures++
		if !errors.Is(err, errNoHolder) && d.ctx.Err() == nil && p.problem != err.Error() {
			p.problem = err.Error()
			d.Log.Warn("a snapshot could not be fetched yet", "snapshot", p.id.Short(), "error", err)
		}
		return false
	}
	delete(d.backups, p.backup)
	if d.pulls[p.id] == p {
		delete(d.pulls, p.id)
	}
	return true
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

// hurry puts a snapshot before all others.
func (d *director) hurry(id *record.ID) (*rpc.Empty, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer wait.Wake(d.wake)
	p := d.pulls[*id]
	if p == nil || d.ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Busy, "the site's leader is not fetching snapshot %s; try again", id.Short())
	}
	p.band = schedule.Urgent
	for _, j := range p.jobs {
		d.queue.Promote(j.id, p.band)
	}
	if !p.running {
		d.launch(p)
	}
	return &rpc.Empty{}, nil
}
