package rpc

import (
	"testing"
	"time"
)

// slowLine is a governed connection whose BBR sends half as much again as the line carries, unless it is capped.
type slowLine struct {
	governor
	now sending
}

// run returns the share of the line's rate that arrived, and the share of what was sent that was lost.
func (l *slowLine) run(seconds int, rate, loss float64) (used, lost float64) {
	from := l.now
	for range seconds {
		sent := 1.5 * rate
		if limit := l.limit(); limit > 0 {
			sent = min(sent, float64(limit))
		}
		arrived := min(sent, rate) * (1 - loss)
		l.now.at, l.now.packets = l.now.at.Add(time.Second), l.now.packets+uint32(arrived/100)
		l.now.sent, l.now.resent = l.now.sent+uint64(sent), l.now.resent+uint64(sent-arrived)
		l.review(l.now)
	}
	return l.now.rateSince(from) / rate, float64(l.now.resent-from.resent) / float64(l.now.sent-from.sent)
}

func newSlowLine() *slowLine {
	return &slowLine{now: sending{at: time.Unix(1e9, 0), packetSize: 100, trip: testTrip, lately: 2 * testTrip, backlogged: true, cruising: true}}
}

func TestAVerySlowLinkIsLeftRoomAndUsedAgainOnceItIsFast(t *testing.T) {
	l := newSlowLine()
	l.run(20, 18e3, 0)
	if used, lost := l.run(200, 18e3, 0); used < 0.85 || used > 0.98 || lost > 0.03 {
		t.Errorf("it used %.2f of a slow link, and lost %.2f", used, lost)
	}
	l.run(80, 1e6, 0)
	if used, _ := l.run(20, 1e6, 0); used < 0.95 {
		t.Errorf("it used %.2f of the link once that was fast", used)
	}
}

func TestNeitherALossyLineNorAnOutageBringsAConnectionToACrawl(t *testing.T) {
	l := newSlowLine()
	l.run(600, 18e3, 0.1)
	if used, _ := l.run(60, 18e3, 0.1); used < 0.45 {
		t.Errorf("it used %.2f of a lossy line", used)
	}
	l = newSlowLine()
	l.run(21, 1e6, 0)
	l.run(4, 1e3, 0.5)
	if l.narrow.limit > 0 {
		t.Errorf("an outage capped it at %.0f", l.narrow.limit)
	}
}
