package padding

import (
	"testing"
	"time"
)

func TestAnUploadThatTheSiteHadTakesAsLongAsNewOnesOfItsSize(t *testing.T) {
	const small, large, lookup = 50_000, 12 << 20, time.Millisecond
	var u Times
	if u.owed(lookup, small, 0) <= 0 {
		t.Error("a node that has stored nothing yet answers at once")
	}
	for range keptTimes {
		u.owed(time.Hour, small, small) // long ago
	}
	for range keptTimes {
		if u.owed(7*time.Millisecond, small, small) != 0 || u.owed(90*time.Millisecond, large, large) != 0 {
			t.Fatal("a new upload is held back")
		}
	}
	for _, c := range []struct {
		size, stored int
		want         time.Duration
	}{{small, 0, 7 * time.Millisecond}, {large, 0, 90 * time.Millisecond}, {large, large / 2, 90 * time.Millisecond}} {
		if got := lookup + u.owed(lookup, c.size, c.stored); got != c.want {
			t.Errorf("%d bytes, %d of them new, take %v, want %v", c.size, c.stored, got, c.want)
		}
	}
}
