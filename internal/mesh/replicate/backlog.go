package replicate

import (
	"container/heap"
	"math"
	"slices"
	"sync"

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
	// pulls are those with queued set. Some may have been started meanwhile.
	pulls newestFirst
	// led is closed once the newest has been tried. It is nil if that was not among them.
	led chan struct{}
	// newest is that snapshot, for as long as lead looks after it.
	newest *pull
	// last is the snapshot that was started last, which the next probably resembles.
	last *pull
}

// newestFirst is a heap.
type newestFirst []*pull

func (h *newestFirst) Len() int           { return len(*h) }
func (h *newestFirst) Less(i, j int) bool { return (*h)[i].order > (*h)[j].order }
func (h *newestFirst) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *newestFirst) Push(p any)         { *h = append(*h, p.(*pull)) }
func (h *newestFirst) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return p
}

// isNewest reports whether the catalog knows of no later snapshot of the dataset that is kept.
func (d *director) isNewest(r kv.Reader, p *pull) (newest bool) {
	for e := range d.Catalog.Dataset(r, p.dataset.host, p.dataset.name) {
		if newest = e.ID == p.id; newest || !e.Expired {
			break
		}
	}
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
	if !newest {
		p.queued = true
		heap.Push(&b.pulls, p)
		return
	}
	led := make(chan struct{})
	b.led, b.newest = led, p
	d.wg.Go(func() { d.lead(b, p, sync.OnceFunc(func() { close(led) })) })
}

// lead fetches a dataset's newest snapshot, and returns it to the backlog if it
// ceases to be that. It calls tried after each go.
func (d *director) lead(b *backlog, p *pull, tried func()) {
	defer tried()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if b.newest == p {
			b.newest = nil
		}
	}()
	lane := d.lanes.pulls[schedule.Newest]
	for retry := d.newRetry(); lane.Acquire(d.ctx, 1) == nil; retry.wait() {
		var start bool
		d.Group.View(func(r kv.Reader, _ consensus.Position) { start = d.isNewest(r, p) })
		d.mu.Lock()
		if start = start && !p.running; start {
			p.running, p.band, b.last = true, schedule.Newest, p
		}
		d.mu.Unlock()
		over := start && d.tryOnce(p)
		lane.Release(1)
		if !start {
			d.putBack(p)
		}
		if !start || over {
			return
		}
		tried()
	}
}

// tryOnce is try for a caller that will not try again at once. It leaves the snapshot free for hurry to start.
func (d *director) tryOnce(p *pull) (over bool) {
	if d.try(p) {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if p.running = false; p.band == schedule.Urgent {
		d.launch(p)
	}
	return false
}

// putBack returns snapshots to the backlog, but for those that have been started meanwhile.
func (d *director) putBack(pulls ...*pull) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range pulls {
		if !p.running && !p.queued {
			d.postpone(p, false)
		}
	}
}

// drain fetches a dataset's backlog. After each run it queues again behind the
// other datasets, so every dataset's second newest comes before any one's third.
// Snapshots that fail wait until the rest have been tried, or a site comes into reach.
func (d *director) drain(set dataset, b *backlog) {
	lane := d.lanes.pulls[schedule.Backlog]
	var failed []*pull
	for retry := d.newRetry(); d.awaitLead(b) && lane.Acquire(d.ctx, 1) == nil; {
		run := d.nextRun(set, b, len(failed) == 0)
		failed = append(failed, d.tryRun(run)...)
		lane.Release(int64(max(len(run), 1)))
		if len(run) == 0 && len(failed) == 0 {
			return
		}
		if len(run) == 0 || retry.healed() {
			retry.wait()
			d.putBack(failed...)
			failed = nil
		}
	}
}

// awaitLead waits until the newest snapshot has been tried, and reports whether the term goes on.
// A try that found no holder in reach counts only while there is none: after a heal, the catalog may come first.
func (d *director) awaitLead(b *backlog) bool {
	for {
		d.mu.Lock()
		led := b.led
		d.mu.Unlock()
		if led != nil {
			<-led
		}
		d.mu.Lock()
		p := b.newest
		untried := p != nil && (p.unreached || b.led != led)
		d.mu.Unlock()
		if !untried || len(d.look(&pull{id: p.id}).holders) == 0 || !wait.Sleep(d.ctx, holderPoll) {
			return d.ctx.Err() == nil
		}
	}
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
	width := 1
	if b.last != nil {
		affordable := 0.5 + math.Sqrt(0.25+2*runBytes/float64(max(len(d.datasets), 1))/float64(max(b.last.flow.Moved, 1)))
		width = min(max(1, len(b.pulls)/pullsPerPlace, int(affordable)), widestRun)
	}
	for len(b.pulls) > 0 && len(run) < width {
		if !b.pulls[0].running && len(run) > 0 && !d.lanes.pulls[schedule.Backlog].TryAcquire(1) {
			break
		}
		p := heap.Pop(&b.pulls).(*pull)
		if p.queued = false; p.running {
			continue
		}
		if p.running, run = true, append(run, p); b.last != nil {
			p.flow.Yield, p.flow.Depth = b.last.flow.Yield, b.last.flow.Depth+len(run)
		}
	}
	if len(run) > 0 {
		b.last = run[0]
	} else if closing {
		delete(d.datasets, set)
	}
	return run
}

// tryRun makes one go at each snapshot, and returns those that failed.
func (d *director) tryRun(run []*pull) []*pull {
	failed := make([]*pull, len(run))
	var wg sync.WaitGroup
	for i, p := range run {
		wg.Go(func() {
			if !d.tryOnce(p) {
				failed[i] = p
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(failed, func(p *pull) bool { return p == nil })
}
