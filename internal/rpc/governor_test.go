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
		now = sending{now.sent + 10e6, now.resent + step.lostPercent*100e3, rate, 10 * time.Millisecond, 0, step.starting, step.cruising}
		before := g.limit
		if limit, changed := g.review(now); limit != step.limit || changed != (limit != before) {
			t.Errorf("after %s the limit is %d, and changed is %v", step.what, limit, changed)
		}
	}
}

func TestAConnectionThatHasForgottenItsRateStartsUpAgainOnce(t *testing.T) {
	const trip = 100 * time.Millisecond
	var g governor
	for _, step := range []struct {
		what     string
		rate     uint64
		lately   time.Duration
		cruising bool
		want     bool
	}{
		{"a start-up that guesses high", 140, trip, false, false},
		{"the true rate", 100, trip, true, false},
		{"a trickle taken for the rate", 1, trip, true, true},
		{"a new start-up", 100, trip, false, false},
		{"a fall that the start-up will mend", 10, trip, false, false},
		{"a link that others fill", 30, 2 * trip, true, false},
		{"their end, or a slower link", 30, trip, true, true},
		{"the same slower link", 30, trip, true, false},
	} {
		if g.forgot(sending{rate: step.rate, trip: trip, lately: step.lately, cruising: step.cruising}) != step.want {
			t.Errorf("after %s, starting up again is %v", step.what, !step.want)
		}
	}
}
