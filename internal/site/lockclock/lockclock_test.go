package lockclock

import (
	"context"
	"testing"
	"time"
)

func TestOnlyALeaderCountsAndNoJumpDoes(t *testing.T) {
	wall, steady := time.Unix(2e9, 0), time.Unix(0, 0)
	c := Clock{Source: func() (time.Time, time.Time) { return wall, steady }}
	if _, err := c.Now(); err == nil {
		t.Error("a reading before the term")
	}
	ctx, end := context.WithCancel(t.Context())
	c.Lead(ctx, time.Hour)
	wall, steady = wall.AddDate(9, 0, 0), steady.Add(time.Minute)
	if got, err := c.Now(); err != nil || got != (Reading{wall, 61 * time.Minute}) {
		t.Error(got, err)
	}
	end()
	if _, err := c.Now(); err == nil {
		t.Error("a reading after the term")
	}
}
