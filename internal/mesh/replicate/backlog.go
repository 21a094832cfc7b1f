package replicate

import (
	"container/heap"
	"context"
	"math"
	"slices"
	"sync"
	"time"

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
	// They may send more if the links would otherwise be idle for some of the stepTime that a step takes.
	runBytes, stepTime = 32 << 20, time.Second
	// formingTime is how long after a backlog's first snapshot the catalog may still be bringing its newer ones.
	formingTime = time.Minute
	// formingPause is how long each of those then waits to see whether another follows.
	formingPause = 500 * time.Millisecond
)

type dataset struct{ host, name string }

// backlog is the snapshots of one dataset that the site missed. They are fetched
// newest first, so that each has its neighbour as a base.
type backlog struct {
	// pulls are those with queued set. Some may have been started meanwhile.
	pulls newestFirst
	// lead is the newest, which the others wait for, or nil.
	lead *pull
	// stop, unless nil, returns the lead that was started last to them.
	stop context.CancelFunc
	// wake is signalled when they may have waited enough.
	wake   chan struct{}
	opened time.Time
	// last is the snapshot that was started last, which the next probably resembles.
	last *pull
}

// forming reports whether a lead should make way for a newer one. Later it
// doesn't, or a dataset that is backed up often might never have any finished.
func (b *backlog) forming() bool { return time.Since(b.opened) < formingTime }

// makeWay stops an earlier lead for one that starts now, which stop would stop.
func (b *backlog) makeWay(stop context.CancelFunc) {
	if b.stop != nil && b.forming() {
		b.stop()
		b.last = nil // It has not shown what a snapshot costs.
	}
	b.stop = stop
}

// release tells the history that p has had a try, or is not to be waited for any more.
func (b *backlog) release(p *pull, forGood bool) {
	if b.lead == p && forGood {
		b.lead = nil
	}
	wait.Wake(b.wake)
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
		b = &backlog{wake: make(chan struct{}, 1), opened: time.Now()}
		d.datasets[p.dataset] = b
		d.wg.Go(func() { d.drain(p.dataset, b) })
	}
	if !newest {
		p.queued = true
		heap.Push(&b.pulls, p)
		b.release(p, true)
		return
	}
	var pause time.Duration
	if b.lead != nil && b.forming() {
		pause = formingPause
	}
	b.lead = p
	d.wg.Go(func() {
		if wait.Sleep(d.ctx, pause) && !d.lead(b, p) && d.ctx.Err() == nil {
			d.putBack(p)
		}
	})
}

// lead fetches a dataset's newest snapshot. It gives up if that ceases to be the newest, or is hurried.
func (d *director) lead(b *backlog, p *pull) (over bool) {
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	begin := sync.OnceFunc(func() { b.makeWay(stop) })
	lane := d.lanes.pulls[schedule.Newest]
	for retry := d.newRetry(); lane.Acquire(ctx, 1) == nil; retry.wait(ctx) {
		var start bool
		d.Group.View(func(r kv.Reader, _ consensus.Position) { start = d.isNewest(r, p) })
		d.mu.Lock()
		if start = start && !p.running && b.lead == p; start {
			begin()
			p.running, p.band, b.last = true, schedule.Newest, p
		}
		d.mu.Unlock()
		over = start && d.tryOnce(ctx, p)
		if lane.Release(1); !start || over {
			break
		}
	}
	return over
}

// tryOnce is try for a caller that will not try again at once. It leaves the snapshot free for hurry to start.
func (d *director) tryOnce(ctx context.Context, p *pull) (over bool) {
	if d.try(ctx, p) {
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
			p.band = schedule.Backlog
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
	for retry := d.newRetry(); lane.Acquire(d.ctx, 1) == nil; {
		run, early := d.nextRun(set, b, len(failed) == 0)
		if early {
			lane.Release(1)
			select {
			case <-b.wake:
			case <-d.ctx.Done():
			}
			continue
		}
		failed = append(failed, d.tryRun(run)...)
		lane.Release(int64(max(len(run), 1)))
		if len(run) == 0 && len(failed) == 0 {
			return
		}
		if len(run) == 0 || retry.healed() {
			retry.wait(d.ctx)
			d.putBack(failed...)
			failed = nil
		}
	}
}

// nextRun takes the dataset's newest waiting snapshots. The caller holds a place
// in the lane for the first, and the others get places that nobody waits for.
// If there is none and closing is set, the dataset has no backlog any more.
// It is early until the lead has had a try since a site last came into reach: the
// catalog may well come before its holder does.
//
// One at a time, each snapshot costs several round trips. Side by side they share
// a base, so n that would cost so many bytes each may send n(n-1)/2 times that more.
func (d *director) nextRun(set dataset, b *backlog, closing bool) (run []*pull, early bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if b.lead != nil && b.lead.tried != d.heal {
		return nil, true
	}
	width := 1
	if b.last != nil {
		spare := max(runBytes, d.inboundRate()*(stepTime-d.drainTime()).Seconds())
		affordable := 0.5 + math.Sqrt(0.25+2*spare/float64(max(len(d.datasets), 1))/float64(max(b.last.flow.Moved, 1)))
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
	return run, false
}

// tryRun makes one go at each snapshot, and returns those that failed.
func (d *director) tryRun(run []*pull) []*pull {
	failed := make([]*pull, len(run))
	var wg sync.WaitGroup
	for i, p := range run {
		wg.Go(func() {
			if !d.tryOnce(d.ctx, p) {
				failed[i] = p
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(failed, func(p *pull) bool { return p == nil })
}
