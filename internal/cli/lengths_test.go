package cli

import (
	"testing"
	"time"
)

func TestALengthWhoseMinutesMayBeMonthsIsRefused(t *testing.T) {
	for _, value := range []string{"6m", "6m12h", "3m2h", "6m15d", "1d6m12h", "1y6m"} {
		if length, err := parseLimit(value); err == nil {
			t.Errorf("the limit %q is taken for %v", value, length)
		}
	}
	if length, err := parseLockLength("6m12h"); err == nil {
		t.Errorf("a lock of 6m12h is taken for %v", length)
	}
	for value, want := range map[string]time.Duration{"12h6m": 726 * time.Minute, "12h6m0s": 726 * time.Minute, "1m30s": 90 * time.Second} {
		if length, err := parseLimit(value); err != nil || length != want {
			t.Errorf("the limit %q is %v: %v", value, length, err)
		}
	}
}
