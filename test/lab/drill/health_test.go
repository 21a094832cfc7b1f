package drill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

func TestASiteMustBeHealthyInTimeAndStaySo(t *testing.T) {
	const limit = 10*time.Second + 100*time.Millisecond
	for name, c := range map[string]struct {
		from, until time.Duration
		want        bool
	}{
		"early":                  {time.Second, time.Hour, true},
		"at the last poll":       {10 * time.Second, time.Hour, true},
		"just too late":          {limit, time.Hour, false},
		"once, early":            {2 * time.Second, 2 * time.Second, false},
		"once, at the last poll": {10 * time.Second, 10 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got, _ := confirmed(t.Context(), limit, func(context.Context) (checker.Event, string) {
				return checker.Event{Healthy: c.from <= time.Since(began) && time.Since(began) <= c.until}, ""
			})
			if got != c.want {
				t.Errorf("a site that is healthy %s counts as healed: %v", name, got)
			}
		})
	}
}
