package replicate

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/segment"
)

func TestEffortFollowsSpareProcessorsAgainstTheLinks(t *testing.T) {
	const all = segment.Strong | segment.Open
	for name, c := range map[string]struct {
		spare, rate float64
		want        segment.Effort
	}{
		"fast links and few processors":  {16, 100e6, segment.Quick},
		"fast links and an idle machine": {32, 100e6, segment.Quick},
		"the best links at a tenth":      {16, 21e6, all},
		"the worst links at a tenth":     {16, 10e6, all},
		"a large site on the same links": {200, 100e6, all},
	} {
		if got := effortFor(c.spare, c.rate); got != c.want {
			t.Errorf("%s: effort %02b, want %02b", name, got, c.want)
		}
	}
}

func TestWhatTheLinksShowedCountsOnlyInTheSameStretchOfWork(t *testing.T) {
	var e effortState
	now := time.Now()
	e.noteWork(now)
	e.hear(now, 10e6)
	e.hear(now, 90e6)
	e.shown = 20e6
	e.noteWork(now.Add(workPause))
	if e.shown != 20e6 || e.heard != 10e6 {
		t.Errorf("during the night it has shown %g and heard %g", e.shown, e.heard)
	}
	e.noteWork(now.Add(time.Hour))
	if e.shown != 0 || e.heard != 0 {
		t.Errorf("the next night begins with %g and %g", e.shown, e.heard)
	}
}
