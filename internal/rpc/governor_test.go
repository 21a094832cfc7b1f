package rpc

import (
	"math"
	"testing"
	"time"
)

const testTrip = 200 * time.Millisecond

func TestTheCapFollowsWhatALinkDelivers(t *testing.T) {
	const empty, queued = testTrip, 2 * testTrip
	var g governor
	now := sending{packets: math.MaxUint32 - 1000, packetSize: 1000, trip: testTrip, backlogged: true, estimate: 1e6}
	g.span = now
	for _, step := range []struct {
		what              string
		delivered, lost   uint64 // megabytes in a second
		lately            time.Duration
		starting, restart bool
		rate              float64
	}{
		{"loss while the rate grows", 50, 10, empty, true, false, 0},
		{"a lossy path", 50, 1, empty, true, false, 0},
		{"a queue that a start-up may not have made", 50, 0, queued, true, false, 0},
		{"a start-up that overflows", 50, 10, queued, true, false, 50},
		{"bunched acknowledgements", 70, 0, queued, true, false, 54},
		{"a queue on the way back", 40, 0, queued, false, false, 53},
		{"a sender with little to send", 10, 0, empty, true, false, 53},
		{"all that the cap allows, at the time for a restart", 58, 0, empty, true, true, 58},
		{"the same again", 63, 0, empty, false, true, 0},
		{"the faster link's start-up", 400, 0, queued, true, false, 0},
		{"its end", 500, 0, queued, false, false, 500},
		{"a slower link", 40, 40, queued, false, false, 500},
		{"the same again", 40, 40, queued, false, false, 40},
	} {
		now.at, now.packets = now.at.Add(time.Second), now.packets+uint32(step.delivered*1000)
		now.sent, now.resent = now.sent+(step.delivered+step.lost)*1e6, now.resent+step.lost*1e6
		now.lately, now.starting, now.cruising = step.lately, step.starting, !step.starting
		if restart := g.review(now); restart != step.restart || math.Round(g.rate/1e6) != step.rate {
			t.Errorf("after %s the rate is %.0f, and restart is %v", step.what, g.rate, restart)
		}
	}
	if limit, unsent := g.limit(), g.unsent(); limit <= 40e6 || limit > 50e6 || unsent < 4e6 || unsent > 40e6 {
		t.Errorf("a link of 40 MB/s is capped at %d, with %d bytes unsent", limit, unsent)
	}
}

func TestWhenAConnectionStartsUpAgain(t *testing.T) {
	type state int
	const starting, cruising, idle state = 0, 1, 2
	var g governor
	var now time.Time
	for _, step := range []struct {
		what     string
		after    time.Duration
		estimate float64
		lately   time.Duration
		state    state
		restart  bool
	}{
		{"the first start-up", 0, 500, testTrip, starting, false},
		{"the true rate", time.Second, 1000, testTrip, cruising, false},
		{"the time for BBR's pause", restartEvery, 1000, testTrip, cruising, true},
		{"the same in a start-up", restartEvery, 1000, testTrip, starting, true},
		{"a trickle taken for the rate", time.Second, 10, testTrip, cruising, true},
		{"a rest, though the last round trips were long", time.Second, 1000, 2 * testTrip, idle, true},
		{"a link that others fill", time.Second, 300, 2 * testTrip, cruising, false},
		{"a pause that is needed", restartEvery, 300, 2 * testTrip, cruising, false},
		{"their end", time.Second, 300, testTrip, cruising, true},
	} {
		g.best = 1000
		now = now.Add(step.after)
		restart := g.review(sending{
			at: now, estimate: step.estimate, trip: testTrip, lately: step.lately,
			starting: step.state == starting, cruising: step.state != starting, idle: step.state == idle,
		})
		if restart != step.restart {
			t.Errorf("after %s restart is %v", step.what, restart)
		}
	}
}

func TestAShortOverflowSetsTheCapAndAShortQueueKeepsTheStartUp(t *testing.T) {
	for _, bulk := range []bool{true, false} {
		g := governor{restartsOnly: !bulk}
		now := sending{estimate: 25e6, trip: testTrip, lately: 2 * testTrip, starting: true}
		g.review(now)
		now.resent += 100e3
		g.review(now)
		long := g.limit()
		now.lately, now.starting = testTrip*6/5, false
		restart := g.review(now)
		if short := g.limit(); restart != bulk || bulk && (short <= 25e6 || short >= long || long > 28e6) || !bulk && long+short > 0 {
			t.Errorf("with bulk %v, the caps are %d and %d, and restart is %v", bulk, long, short, restart)
		}
	}
}
