package treewalk

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUpkeepGetsItsShareHoweverLongItWaitsForOthers(t *testing.T) {
	for name, c := range map[string]struct {
		busyFor, waiting, want time.Duration
	}{
		"on a busy site":             {time.Hour, 0, 20*time.Second - saved},
		"behind slow calls":          {time.Hour, 150 * time.Millisecond, 20*time.Second - saved + 150*time.Millisecond},
		"on a quiet site":            {0, 0, 0},
		"on a site that turns quiet": {time.Second, 0, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			p := &Pacer{busy: func() bool { return time.Since(began) < c.busyFor }}
			var lanes sync.WaitGroup
			for range 2 {
				lanes.Go(func() {
					for range 100 {
						p.Spend(t.Context(), 10, time.Millisecond)
						time.Sleep(c.waiting)
					}
				})
			}
			lanes.Wait()
			if took := time.Since(began); took < c.want || took > c.want+lookEvery {
				t.Errorf("%s, two seconds of work took %v, not %v", name, took, c.want)
			}
		})
	}
}
