package pace

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUpkeepGetsItsShareHoweverLongItWaitsForOthers(t *testing.T) {
	// The first 12 s bring 1.75 s of a core, and the remaining 2.25 s take twice as long.
	const busy = 16500*time.Millisecond - saved
	for name, c := range map[string]struct {
		busyFor, waiting, want time.Duration
	}{
		"on a busy site":             {time.Hour, 0, busy},
		"behind slow calls":          {time.Hour, 50 * time.Millisecond, busy},
		"on a quiet site":            {0, 0, 0},
		"on a site that turns quiet": {time.Second, 0, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			p := &Pacer{began: began, busy: func() bool { return time.Since(began) < c.busyFor }}
			var lanes sync.WaitGroup
			for range 2 {
				lanes.Go(func() {
					for range 100 {
						p.Spend(t.Context(), 20, time.Millisecond)
						time.Sleep(c.waiting)
					}
				})
			}
			lanes.Wait()
			if took := time.Since(began); took < c.want || took > c.want+2*lookEvery {
				t.Errorf("%s, four seconds of work took %v, not %v", name, took, c.want)
			}
		})
	}
}
