package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARestFollowsTheWorkButNotAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for took, want := range map[time.Duration]time.Duration{time.Second: 20 * time.Second, time.Hour: time.Minute} {
			if got := Times(20, time.Now().Add(-took), time.Minute); got != want {
				t.Errorf("after %v of work, the rest is %v", took, got)
			}
		}
	})
}
