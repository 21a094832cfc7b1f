package collect

import (
	"testing"
	"time"

	"meshvault/internal/site/packtable"
)

func TestRestsEndWhenACollectionHasTakenLongForItsStore(t *testing.T) {
	small, large := packtable.Summary{Bytes: 200e6, Chunks: 20_000}, packtable.Summary{Bytes: 180e12, Chunks: 2.7e9}
	for name, c := range map[string]struct {
		purpose   purpose
		store     packtable.Summary
		age, want time.Duration
	}{
		"at first":             {marking, small, time.Second, 3 * time.Second},
		"near the end":         {marking, small, 11 * time.Second, time.Second},
		"a small store, late":  {marking, small, time.Minute, 0},
		"a large store, later": {marking, large, 72 * time.Hour, 3 * time.Second},
	} {
		if got := c.purpose.restAfter(time.Second, c.age, c.store); got != c.want {
			t.Errorf("%s: it rests for %v, not %v", name, got, c.want)
		}
	}
}
