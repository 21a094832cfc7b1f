package replicate

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"meshvault/internal/format/record"
	"meshvault/internal/mesh/schedule"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/wait"
)

const (
	// newestPulls and backlogPulls are how many snapshots of those bands are fetched
	// at once: enough to hide their round trips, and few enough that each finishes soon.
	newestPulls, backlogPulls = 256, 128
	// A dataset fetches at least one snapshot at a time for each pullsPerPlace
	// that it lacks, and at most widestRun.
	pullsPerPlace, widestRun = 16, 32
	// runBytes is what all datasets together may send twice, in each step, for the sake of fewer steps.
	runBytes = 32 << 20
)

type dataset struct{ host, name string }

// backlog is the snapshots of one dataset that the site missed. They are fetched
// newest first, so that each has its neighbour as a base.
type backlog struct {
	pulls []*pull
	// led is closed once the newest has been tried. It is nil if that was not among them.
	led chan struct{}
	// last is the snapshot that was started last, which the next probably resembles.
	last *pull
}

// isNewest reports whether the catalog knows of no later snapshot of the dataset that is kept.
func (d *director) isNewest(id record.ID, set dataset) (newest bool) {
	d.Group.View(func(r kv.Reader, _ consensus.Position) {
		for e := range d.Catalog.Dataset(r, set.host, set.name) {
			if newest = e.ID == id; newest || !e.Expired {
				break
			}
		}
	})
	return newest
}

// postpone adds a snapshot to its dataset's backlog. The newest waits for none of the others.
func (d *director) postpone(p *pull, newest bool) {
	b := d.datasets[p.dataset]
	if b == nil {
		b = &backlog{}
		d.datasets[p.dataset] = b
		d.wg.Go(func() { d.drain(p.dataset, b) })
	}
	b.pulls = append(b.pulls, p)
	if newest {
		led := make(chan struct{})
		b.led = led
		d.wg.Go(func() {
			defer close(led)
			d.lead(b, p)
		})
	}
}

// lead makes one go at a dataset's newest snapshot, unless it is no longer that when its turn comes.
func (d *director) lead(b *backlog, p *pull) {
	lane := d.lanes.pulls[schedule.Newest]
	if lane.Acquire(d.ctx, 1) != nil {
		return
	}
	defer lane.Release(1)
	newest := d.isNewest(p.id, p.dataset)
	d.mu.Lock()
	start := newest && !p.running
	if start {
		p.running, p.band, b.last = true, schedule.Newest, p
	}
	d.mu.Unlock()
	if start && !d.try(p) {
		d.putBack(p)
	}
}

// putBack returns snapshots whose tries failed to the backlog.
func (d *director) putBack(failed ...*pull) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range failed {
		if p.running = false; p.band == schedule.Urgent {
			d.launch(p)
		} else if b := d.datasets[p.dataset]; b == nil || !slices.Contains(b.pulls, p) {
			d.postpone(p, false)
		}
	}
}

// drain fetches a dataset's backlog. After each run it queues again behind the
// other datasets, so every dataset's second newest comes before any one's third.
func (d *director) drain(set dataset, b *backlog) {
	lane := d.lanes.pulls[schedule.Backlog]
	var failed []*pull
	for pause := firstRetry; d.awaitLead(b) && lane.Acquire(d.ctx, 1) == nil; {
		if run := d.nextRun(set, b, len(failed) == 0); len(run) > 0 {
			failed = append(failed, d.tryRun(run)...)
			lane.Release(int64(len(run)))
			continue
		}
		lane.Release(1)
		if len(failed) == 0 || !wait.Sleep(d.ctx, pause) {
			return
		}
		pause = min(2*pause, lastRetry)
		d.putBack(failed...)
		failed = nil
	}
}

// awaitLead waits until the newest snapshot has been tried, and reports whether the term goes on.
func (d *director) awaitLead(b *backlog) bool {
	d.mu.Lock()
	led := b.led
	d.mu.Unlock()
	if led != nil {
		<-led
	}
	return d.ctx.Err() == nil
}

// nextRun takes the dataset's newest waiting snapshots. The caller holds a place
// in the lane for the first, and the others get places that nobody waits for.
// If there is none and closing is set, the dataset has no backlog any more.
//
// One at a time, each snapshot costs several round trips. Side by side they share
// a base, so n that would cost so many bytes each may send n(n-1)/2 times that more.
func (d *director) nextRun(set dataset, b *backlog, closing bool) (run []*pull) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b.pulls = slices.DeleteFunc(b.pulls, func(p *pull) bool { return p.running })
	if len(b.pulls) == 0 && closing {
		delete(d.datasets, set)
	}
	slices.SortFunc(b.pulls, func(a, b *pull) int { return cmp.Compare(a.order, b.order) })
	width := 1
	if b.last != nil {
		affordable := 0.5 + math.Sqrt(0.25+2*runBytes/float64(max(len(d.datasets), 1))/float64(max(b.last.flow.Moved, 1)))
		width = min(max(1, len(b.pulls)/pullsPerPlace, int(affordable)), widestRun)
	}
	for _, p := range slices.Backward(b.pulls) {
		if len(run) == width || len(run) > 0 && !d.lanes.pulls[schedule.Backlog].TryAcquire(1) {
			break
		}
		if p.running, run = true, append(run, p); b.last != nil {
			p.flow.Yield, p.flow.Depth = b.last.flow.Yield, b.last.flow.Depth+len(run)
		}
	}
	if len(run) > 0 {
		b.last = run[0]
	}
	return run
}

// tryRun makes one go at each snapshot, and returns those that failed.
func (d *director) tryRun(run []*pull) []*pull {
	failed := make([]*pull, len(run))
	var wg sync.WaitGroup
	for i, p := range run {
		wg.Go(func() {
			if !d.try(p) {
				failed[i] = p
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(failed, func(p *pull) bool { return p == nil })
}
