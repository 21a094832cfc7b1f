package rpc

import (
	"testing"
	"time"
)

const testTrip = 100 * time.Millisecond

func TestAStartUpIsCappedFromItsOverflowUntilItIsOver(t *testing.T) {
	const rate, capped = 100e6, 90e6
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
		{"an overflow", 10, true, false, capped},
		{"no more loss", 0, true, false, capped},
		{"the pause that measures the round trip", 0, false, false, capped},
		{"the end of the start-up", 0, false, true, 0},
		{"loss after that", 10, false, true, 0},
	} {
		now = sending{
			at: now.at.Add(time.Second / 10), delivered: now.delivered + 10e6 - step.lostPercent*100e3,
			sent: now.sent + 10e6, resent: now.resent + step.lostPercent*100e3, rate: rate,
			trip: testTrip / 10, starting: step.starting, cruising: step.cruising,
		}
		if restart := g.review(now); restart || g.limit != step.limit {
			t.Errorf("after %s the limit is %d, and restart is %v", step.what, g.limit, restart)
		}
	}
}

func TestWhenAConnectionStartsUpAgain(t *testing.T) {
	const capped = headroom * 1000
	type state int
	const starting, cruising, idle state = 0, 1, 2
	var g governor
	var now time.Time
	for _, step := range []struct {
		what    string
		after   time.Duration
		rate    uint64
		lately  time.Duration
		state   state
		restart bool
		limit   uint64
	}{
		{"the first start-up", 0, 500, testTrip, starting, false, 0},
		{"the true rate", time.Second, 1000, testTrip, cruising, false, 0},
		{"the time for BBR's pause", restartEvery, 1000, testTrip, cruising, true, capped},
		{"the same link as before", time.Second, 1000, 3 * testTrip / 2, starting, false, capped},
		{"the end of that start-up", time.Second, 1000, testTrip, cruising, false, 0},
		{"a trickle taken for the rate", time.Second, 10, testTrip, cruising, true, capped},
		{"the true rate again", time.Second, 1000, testTrip, cruising, false, 0},
		{"a rest", time.Second, 1000, testTrip, idle, true, capped},
		{"a link that has become faster", time.Second, capped, testTrip, starting, false, 0},
		{"a link that others fill", time.Second, 300, 2 * testTrip, cruising, false, 0},
		{"their end, or a slower link", time.Second, 300, testTrip, cruising, true, 1322},
		{"a queue that stays", time.Second, 300, 2 * testTrip, cruising, false, 0},
		{"a pause that is needed", restartEvery, 300, 2 * testTrip, cruising, false, 0},
	} {
		now = now.Add(step.after)
		restart := g.review(sending{
			at: now, rate: step.rate, trip: testTrip, lately: step.lately,
			starting: step.state == starting, cruising: step.state != starting, idle: step.state == idle,
		})
		if restart != step.restart || g.limit != step.limit {
			t.Errorf("after %s restart is %v, and the limit %d", step.what, restart, g.limit)
		}
	}
}
