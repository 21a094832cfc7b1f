package shard

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUpkeepGetsItsTurnAndOtherReadsGoInOneSweep(t *testing.T) {
	q := &queue{spindle: true, head: place{Volume: 3}}
	q.noteServed(time.Now())
	for _, r := range []*request{
		{at: place{Volume: 6}},
		{at: place{Volume: 4}},
		{at: place{Volume: 1}},
		{at: place{Volume: 5}},
		{at: place{Volume: 2}, background: true},
	} {
		r.ctx = t.Context()
		q.waiting = append(q.waiting, r)
	}
	var order []uint64
	for len(q.waiting) > 0 {
		batch, _ := q.next()
		order = append(order, batch[0].at.Volume)
	}
	if want := []uint64{2, 4, 5, 6, 1}; !slices.Equal(order, want) {
		t.Errorf("the volumes were read in the order %v, not %v", order, want)
	}
}

func TestUpkeepGetsWhatOtherReadersLeaveOfASpindle(t *testing.T) {
	const operation, period = 10 * time.Millisecond, 20 * time.Second
	for name, c := range map[string]struct {
		pause       time.Duration // between the other reader's operations
		least, most float64
	}{
		"a rare reader":     {400 * time.Millisecond, 0.85, 0.95},
		"a moderate reader": {40 * time.Millisecond, 0.3, 0.55},
		"a constant reader": {time.Millisecond, 0.05, 0.15},
	} {
		synctest.Test(t, func(t *testing.T) {
			arm := make(chan struct{}, 1)
			q := &queue{spindle: true, wake: make(chan struct{}, 1), reads: new(watchdog), writes: new(watchdog)}
			work := func() error { arm <- struct{}{}; time.Sleep(operation); <-arm; return nil }
			end := time.Now().Add(period)
			read := func(background bool, pause time.Duration) (share float64) {
				for ; time.Now().Before(end) && q.do(t.Context(), &request{background: background, work: work}) == nil; time.Sleep(pause) {
					share += operation.Seconds() / period.Seconds()
				}
				return share
			}
			var other sync.WaitGroup
			other.Go(func() { read(false, c.pause) })
			if share := read(true, 0); share < c.least || share > c.most {
				t.Errorf("beside %s, upkeep has %.2f of the time", name, share)
			}
			other.Wait()
			time.Sleep(busyFor) // The workers end.
		})
	}
}
