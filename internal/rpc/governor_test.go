package rpc

import (
	"testing"
	"time"
)

func TestAStartUpIsPacedFromItsOverflowUntilItIsOver(t *testing.T) {
	const rate, paced = 100e6, headroom * 100e6
	var g governor
	var now sending
	for _, step := range []struct {
		what               string
		lostPercent        uint64
		starting, cruising bool
		limit              uint64
	}{
		{"loss while the rate grows", 10, true, false, 0},
		{"a lossy path", 1, true, false, 0},
		{"an overflow", 10, true, false, paced},
		{"no more loss", 0, true, false, paced},
		{"the pause that measures the round trip", 0, false, false, paced},
		{"the end of the start-up", 0, false, true, 0},
		{"loss after that", 10, false, true, 0},
	} {
		now = sending{now.sent + 10e6, now.resent + step.lostPercent*100e3, rate, 10 * time.Millisecond, step.starting, step.cruising}
		before := g.limit
		if limit, changed := g.review(now); limit != step.limit || changed != (limit != before) {
			t.Errorf("after %s the limit is %d, and changed is %v", step.what, limit, changed)
		}
	}
}
