package repair

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// The bytes of packs that a node has under repair stay within these bounds. They
	// grow while a pack takes less than queued, and shrink when it takes more: the
	// links are then full, and more would only crowd out the nodes' heartbeats.
	leastWindow, mostWindow = store.PackSize / 2, 4 * store.PackSize
	queued                  = roster.Patience
	// leastWeight is what a small pack counts as. Its repair is mostly waiting for
	// syncs and the log, which many can share.
	leastWeight = store.PackSize / 32
	// A node counts as serving for quietAfter since its last read or write. It then
	// repairs one full pack at a time, and rests restFactor times as long as that took.
	quietAfter, restFactor = time.Second, 4
)

// task is one pack of a backlog, and what became of it.
type task struct {
	*backlog
	number packtable.Number
	// turn orders the tasks of a pass.
	turn   float64
	weight int64

	mended bool
	err    error
	took   time.Duration
}

// work starts tasks for passTime, and at least one. If that is not all of them it
// leaves the last running, so that the links stay busy during the next assessment.
// It reports whether to assess the site again at once.
func (r *Repair) work(ctx context.Context, s *assessment, tasks []*task) (more bool) {
	f, deadline := &r.flight, time.Now().Add(passTime)
	begun, began := int64(0), time.Now() // since the last rest
	for i, t := range tasks {
		for f.weight >= f.window {
			f.awaitOne()
		}
		if more = i > 0 && time.Now().After(deadline); more || ctx.Err() != nil {
			break
		}
		p := r.store.Pack(t.number)
		t.cursor = t.number
		if p == nil || f.packs[t.number] {
			continue
		}
		t.weight = max(int64(p.Size), leastWeight)
		settled := r.settled
		f.start(t, func() (bool, error) { return r.consider(ctx, s, p, settled) })
		begun += t.weight
		if begun > store.PackSize/2 {
			if t.urgency != exposed && r.store.Idle() < quietAfter {
				f.drain()
				wait.Sleep(ctx, min(restFactor*time.Since(began), blip)) // A lost node makes nothing urgent sooner.
			}
			begun, began = 0, time.Now()
		}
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

// flight is the tasks that are running.
type flight struct {
	packs map[packtable.Number]bool
	// weight is their sum. Another starts while it is under window.
	weight, window int64
	ended          chan *task
	// What has ended since work last looked.
	mended  bool
	failure error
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
	switch {
	case t.took > queued:
		f.window = max(f.window-t.weight/2, leastWindow)
	case t.mended:
		f.window = min(f.window+t.weight, mostWindow)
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
