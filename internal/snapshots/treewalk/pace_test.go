package treewalk

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/packtable"
)

func TestPausesEndWhenWorkHasTakenLongForItsStore(t *testing.T) {
	small, large := packtable.Summary{Bytes: 200e6, Chunks: 20_000}, packtable.Summary{Bytes: 180e12, Chunks: 2.7e9}
	for name, c := range map[string]struct {
		store     packtable.Summary
		age, want time.Duration
	}{
		"at first":             {small, time.Second, 3 * time.Second},
		"near the end":         {small, 11 * time.Second, time.Second},
		"a small store, late":  {small, time.Minute, 0},
		"a large store, later": {large, 72 * time.Hour, 3 * time.Second},
	} {
		if got := bounded(3*time.Second, c.age, c.store); got != c.want {
			t.Errorf("%s: it pauses for %v, not %v", name, got, c.want)
		}
	}
}
