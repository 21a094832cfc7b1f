package repair

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const (
	// The bytes of packs that a node has under repair stay within these bounds. They
	// grow while a pack takes less than queued, and shrink when it takes more or fails: the disks or
	// links are then full, and more would only crowd out the nodes' heartbeats.
	leastWindow, mostWindow = store.PackSize / 2, 2 * stripe.StretchPacks * store.PackSize
	// The reads for a pack with no spare give way to nobody, so their queues must be shorter.
	queued, queuedExposed = 4 * roster.Patience, roster.Patience
	// leastWeight is what a small pack counts as. Its repair is mostly waiting for
	// syncs and the log, which many can share.
	leastWeight = store.PackSize / 32
)

// task is one pack of a backlog, and what became of it.
type task struct {
	*backlog
	number packtable.Number
	pack   *packtable.Pack
	// turn, and then number, order the tasks of a pass.
	turn   float64
	weight int64
	// hurried says that its reads give way to nobody.
	hurried bool

	mended bool
	err    error
	took   time.Duration
}

// work starts tasks for passTime, a batch at a time. If that is not all of them it
// leaves the last running, so that the disks stay busy during the next assessment.
// It reports whether to assess the site again at once.
func (r *Repair) work(ctx context.Context, s *assessment, tasks []*task) (more bool) {
	f, settled := &r.flight, r.settled
	pass, cancel := context.WithTimeout(ctx, passTime)
	defer cancel()
	for left := tasks; len(left) > 0; {
		pacer := r.pacerFor(s, left[0].urgency)
		pacer.Spend(pass, 0, 0) // The last pass may have left a debt.
		if more = pass.Err() != nil; more {
			break
		}
		var batch []*task
		var weight, size int64
		for stretch := stripe.StretchOf(left[0].number); len(left) > 0 && stripe.StretchOf(left[0].number) == stretch && weight < f.window; left = left[1:] {
			t := left[0]
			if t.pack, t.cursor = r.store.Table.Pack(t.number), t.number; t.pack != nil && !f.packs[t.number] {
				t.weight, t.hurried = max(int64(t.pack.Size), leastWeight), s.hurries(t.urgency)
				batch, weight, size = append(batch, t), weight+t.weight, size+t.reads(t.pack.Size)
			}
		}
		for f.weight > 0 && f.weight+weight > f.window {
			f.awaitOne()
		}
		for _, t := range batch {
			f.start(t, func() (bool, error) { return r.consider(ctx, s, t.pack, settled) })
		}
		pacer.Spend(pass, int(size), pace.PerByteCopied)
		miniature.ReadPacks(len(batch), len(s.Nodes))
	}
	// Moves for balance must not outlast the loads that they go by.
	if !more || tasks[0].urgency == lopsided {
		f.drain()
	}
	if f.failure != nil && ctx.Err() == nil {
		r.store.Log.Warn("can't repair a pack yet", "error", f.failure)
	}
	more, f.mended, f.failure = more || f.mended, false, nil
	return more
}

// pacerFor returns what holds work back while the site is busy. Nothing holds back what is in
// a hurry. Missing shards also get the processors that are idle, and other moves only a share.
func (r *Repair) pacerFor(s *assessment, u urgency) *pace.Pacer {
	switch {
	case s.hurries(u):
		return nil
	case u < bunched:
		return r.reconstructions
	}
	return r.moves
}

// flight is the tasks that are running.
type flight struct {
	packs map[packtable.Number]bool
	// weight is their sum. Another starts while it is under window.
	weight, window int64
	// gathering is how long a shard may wait for others at its disk, which is no sign of a queue.
	gathering time.Duration
	ended     chan *task
	// What has ended since work last looked.
	mended  bool
	failure error
}

// reset makes the window small, in case the LAN is slow. But spindles need a whole stretch at once to join its reads.
func (f *flight) reset(self *roster.Node) {
	f.window, f.gathering = leastWindow, 0
	if self.HasSpindles() {
		f.window, f.gathering = mostWindow/2, shard.GatherFor
	}
}

func newFlight() flight {
	return flight{packs: map[packtable.Number]bool{}, window: leastWindow, ended: make(chan *task)}
}

func (f *flight) start(t *task, mend func() (bool, error)) {
	f.packs[t.number], f.weight = true, f.weight+t.weight
	go func() {
		began := time.Now()
		t.mended, t.err = mend()
		t.took = time.Since(began)
		f.ended <- t
	}()
}

func (f *flight) drain() {
	for f.weight > 0 {
		f.awaitOne()
	}
}

func (f *flight) awaitOne() {
	t := <-f.ended
	delete(f.packs, t.number)
	f.weight -= t.weight
	limit := queued + f.gathering
	if t.hurried {
		limit = queuedExposed
	}
	switch {
	case t.took > limit, t.err != nil && !errors.Is(t.err, errHalted):
		f.window = max(f.window-t.weight/2, leastWindow)
	case t.mended: // The sooner it was done, the more room there is.
		f.window = min(f.window+t.weight*int64(limit/max(t.took, limit/stripe.StretchPacks)), mostWindow)
	}
	// A shape is put off only while its last word is a failure.
	switch {
	case t.mended:
		f.mended, t.retryAt = true, time.Time{}
	case errors.Is(t.err, errHalted):
		t.retryAt = time.Now().Add(haltedRetry)
	case t.err != nil:
		f.failure, t.retryAt = t.err, time.Now().Add(retryAfter)
	}
}
