package rpc

import "time"

// Left alone, Linux's BBR wastes a long link in three ways. It sends almost nothing for a
// round trip and 200 ms in every ten seconds, to measure the path. It finds a higher rate only by
// a quarter in eight round trips. And one lost packet in a trickle makes it take that trickle
// for the link's rate. A fresh start-up, capped a little above the known rate, cures all three:
// it ends by draining the queue, which is what the pause is for. journal/changing-links.md has the figures.
const (
	// restartEvery comes before BBR's pause would.
	restartEvery = 8 * time.Second
	// A start-up is capped at headroom times the known rate, and freed if it gets reachedCap of that with no queue.
	headroom, reachedCap = 1.15, 0.96
	// A rate below forgotten times the best one, with no queue, is a trickle's.
	forgotten = 0.6
	// Round trips of over queueing times the least, plus jitter, show a queue.
	queueing, jitter = 1.15, 2 * time.Millisecond
)

// BBR leaves its start-up only after round trips in which the sender never ran
// dry. A busy node can't keep up with the start-up's bursts, at nearly three times
// the link's rate, so it stays there and overflows the link's queue for good.
const (
	// A governor looks at spanTrips round trips' worth of bytes at a time, and at least leastSpan.
	spanTrips, leastSpan = 3, 2 << 20
	// It sees an overflow if one in lossLimit of them was lost, and the rate grew by less than growth.
	lossLimit, growth = 25, 1.25
	// It then caps the connection at the rate that the span delivered. Data backs up, and BBR moves on.
)

// sending is what the kernel says of a connection that uses BBR.
type sending struct {
	at time.Time
	// sent counts all bytes, and resent those that were sent again. delivered counts those that have arrived.
	sent, resent, delivered uint64
	// rate is that of the link, in bytes a second.
	rate uint64
	// trip is the least round trip, and lately the mean of recent ones.
	trip, lately time.Duration
	// starting says that BBR is in its start-up, and cruising that it has left that for good.
	starting, cruising bool
	// idle says that nothing is on its way.
	idle bool
}

func (s sending) queued() bool { return float64(s.lately-jitter) > queueing*float64(s.trip) }

// governor decides when a connection's BBR starts up again, and how fast it may send meanwhile. It does no I/O.
type governor struct {
	// span is the reading with which the present span began, and reviewed the time of the latest.
	span     sending
	reviewed time.Time
	// limit is in bytes a second, or zero. overflowed says that an overflow set it.
	limit      uint64
	overflowed bool
	// Since it was last restarted, best has been its highest rate, and drained says whether the queue has been empty.
	restarted time.Time
	best      uint64
	drained   bool
}

// review updates the limit, and reports whether BBR should start up again.
func (g *governor) review(now sending) (restart bool) {
	g.best, g.drained = max(g.best, now.rate), g.drained || !now.queued()
	if now.cruising || !g.overflowed && !now.queued() && float64(now.rate) >= reachedCap*float64(g.limit) {
		g.limit, g.overflowed = 0, false
	}
	if now.idle {
		g.span = now
	}
	g.capOverflow(now)

	// If the queue never empties, others are using the link or the route has changed, and BBR must measure.
	old := now.at.Sub(g.restarted) >= restartEvery
	due := g.drained && (now.starting && old || now.cruising && (old || now.idle))
	trickled := now.cruising && !now.queued() && float64(now.rate) < forgotten*float64(g.best)
	if !due && !trickled {
		return false
	}
	if now.cruising {
		g.limit, g.best = uint64(headroom*float64(g.best)), 0
	}
	g.restarted, g.drained, g.overflowed = now.at, false, false
	return true
}

func (g *governor) capOverflow(now sending) {
	sent := now.sent - g.span.sent
	if sent < max(leastSpan, uint64(spanTrips*float64(now.rate)*now.trip.Seconds())) {
		return
	}
	overflows := (now.resent-g.span.resent)*lossLimit > sent && float64(now.rate) < growth*float64(g.span.rate)
	if took := now.at.Sub(g.span.at); now.starting && overflows && took > 0 && now.delivered > g.span.delivered {
		// A span in which the sender ran dry has delivered less than the link can.
		g.limit, g.overflowed = uint64(max(float64(now.delivered-g.span.delivered)/took.Seconds(), forgotten*float64(now.rate))), true
	}
	g.span = now
}
