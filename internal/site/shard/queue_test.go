package shard

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/sample"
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
		"a rare reader":     {400 * time.Millisecond, 0.9, 0.96},
		"a moderate reader": {40 * time.Millisecond, 0.5, 0.7},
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
			other.Go(func() {
				// On average it waits for at most one of upkeep's operations.
				if share, least := read(false, c.pause), operation.Seconds()/(c.pause+2*operation).Seconds(); share < least {
					t.Errorf("%s has %.3f of the time, and not %.3f", name, share, least)
				}
			})
			if share := read(true, 0); share < c.least || share > c.most {
				t.Errorf("beside %s, upkeep has %.2f of the time", name, share)
			}
			other.Wait()
			time.Sleep(busyFor) // The workers end.
		})
	}
}

func TestAReaderGoesBetweenTheSlicesOfUpkeepsLongRead(t *testing.T) {
	const shardSize, shards, badPage = 3*upkeepSlice + PageSize, 2, PageSize
	volume := sample.Noise(1, shards*shardSize)
	synctest.Test(t, func(t *testing.T) {
		arm, operations := make(chan struct{}, 1), 0
		timeFor := func(size int) time.Duration { return time.Duration(size) * time.Second / spindleRate }
		q := &queue{spindle: true, wake: make(chan struct{}, 1), reads: new(watchdog), writes: new(watchdog)}
		q.read = func(r *request) (bad []int64, _ error) {
			arm <- struct{}{}
			defer func() { <-arm }()
			time.Sleep(timeFor(copy(r.buf, volume[r.at.Offset:])))
			if operations++; r.at.Offset <= badPage && badPage < r.end() {
				bad = []int64{badPage}
			}
			return bad, nil
		}
		read := func(offset, size int64, background bool, bad ...int64) {
			buf := make([]byte, size)
			r := &request{at: place{Offset: offset}, buf: buf, background: background}
			if err := q.do(t.Context(), r); err != nil || !bytes.Equal(buf, volume[offset:][:size]) || !slices.Equal(r.bad, bad) {
				t.Errorf("the read at %d is wrong, with the bad pages %v: %v", offset, r.bad, err)
			}
		}
		var upkeep sync.WaitGroup
		upkeep.Go(func() { read(0, shardSize, true, badPage) })
		synctest.Wait()
		upkeep.Go(func() { read(shardSize, shardSize, true) })
		synctest.Wait()
		began := time.Now()
		if read(0, PageSize, false); time.Since(began) > timeFor(slowDepth*upkeepSlice+PageSize) {
			t.Errorf("the reader waited for %s", time.Since(began))
		}
		if upkeep.Wait(); operations != len(volume)/upkeepSlice+2 {
			t.Errorf("the reads took %d operations", operations)
		}
		time.Sleep(busyFor) // The workers end.
	})
}
