package lockclock

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestPassed(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2030, 1, 1+n, 0, 0, 0, 0, time.UTC) }
	at := func(clock, running int) Reading { return Reading{day(clock), time.Duration(running) * 24 * time.Hour} }
	for name, test := range map[string]struct {
		readings    []Reading // the last is the present one
		since, want int
	}{
		"a right clock":                      {[]Reading{at(0, 0), at(9, 9)}, 1, 9},
		"a jump after the lock":              {[]Reading{at(0, 0), at(500, 2), at(501, 3)}, 1, 3},
		"another site's lock during a jump":  {[]Reading{at(0, 0), at(500, 2), at(504, 6)}, 5, 6},
		"a jump that was undone before":      {[]Reading{at(0, 0), at(500, 2), at(3, 3), at(9, 9)}, 4, 9},
		"a slow clock":                       {[]Reading{at(0, 0), at(2, 9)}, 1, 2},
		"a slow clock that was set right":    {[]Reading{at(0, 0), at(-900, 2), at(3, 3), at(9, 9)}, 1, 9},
		"a stop during the lock":             {[]Reading{at(0, 0), at(6, 2), at(9, 5)}, 1, 5},
		"a stop before the lock":             {[]Reading{at(0, 0), at(6, 2), at(9, 5)}, 7, 9},
		"a lock that is older than the site": {[]Reading{at(500, 0), at(502, 2)}, 1, 3},
	} {
		tx := kv.NewMemory()
		for _, reading := range test.readings {
			if _, err := Command.Apply(tx, 0, &reading); err != nil {
				t.Fatal(err)
			}
		}
		if got := test.readings[len(test.readings)-1].Passed(tx, day(test.since)); !got.Equal(day(test.want)) {
			t.Errorf("%s: got %v, want %v", name, got, day(test.want))
		}
	}
}
