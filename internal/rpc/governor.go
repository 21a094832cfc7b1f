package rpc

import "time"

// BBR leaves its start-up only after round trips in which the sender never ran
// dry. A busy node can't keep up with the start-up's bursts, at nearly three times
// the link's rate, so it stays there and overflows the link's queue for good.
const (
	// A governor looks at spanTrips round trips' worth of bytes at a time, and at least leastSpan.
	spanTrips, leastSpan = 3, 2 << 20
	// It sees an overflow if one in lossLimit of them was lost, and the rate grew by less than growth.
	lossLimit, growth = 25, 1.25
	// headroom is how far above the rate that BBR has found it then lets the connection send.
	headroom = 1.05
)

// One lost packet in a trickle makes BBR take that trickle for the link's rate, which it then
// raises only by a quarter in eight round trips. A rate below forgotten times the best one
// shows this, unless round trips are over queueing times the least, as when others fill the link.
const forgotten, queueing = 0.6, 1.25

// sending is what the kernel says of a connection that uses BBR.
type sending struct {
	// sent counts all bytes, and resent those that were sent again.
	sent, resent uint64
	// rate is that of the link, in bytes a second.
	rate uint64
	// trip is the least round trip, and lately the mean of recent ones.
	trip, lately time.Duration
	// starting says that BBR is in its start-up, and cruising that it has left that for good.
	starting, cruising bool
}

// governor paces a connection from when its start-up overflows a queue until that is
// over, and has it start up again when it has forgotten the link's rate.
type governor struct {
	last sending
	// limit is in bytes a second, or zero.
	limit uint64
	// best is the highest rate since the last start-up began.
	best uint64
}

// forgot reports whether BBR should start up again. A link that has really slowed pays for that once.
func (g *governor) forgot(now sending) bool {
	g.best = max(g.best, now.rate)
	if !now.cruising || float64(now.rate) >= forgotten*float64(g.best) || now.lately.Seconds() > queueing*now.trip.Seconds() {
		return false
	}
	g.best = now.rate
	return true
}

// review returns the connection's limit, and whether that has changed.
func (g *governor) review(now sending) (limit uint64, changed bool) {
	before := g.limit
	if now.cruising {
		g.limit = 0
	}
	if sent := now.sent - g.last.sent; sent >= max(leastSpan, uint64(spanTrips*float64(now.rate)*now.trip.Seconds())) {
		overflows := (now.resent-g.last.resent)*lossLimit > sent && float64(now.rate) < growth*float64(g.last.rate)
		if g.limit == 0 && now.starting && overflows {
			g.limit = uint64(headroom * float64(now.rate))
		}
		g.last = now
	}
	return g.limit, g.limit != before
}
