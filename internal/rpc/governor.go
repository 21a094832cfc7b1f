package rpc

import (
	"cmp"
	"time"
)

// Left alone, Linux's BBR wastes a long link in four ways. It sends almost nothing for a round trip
// and 200 ms in every ten seconds, to measure the path. It finds a higher rate only by a quarter in
// eight round trips. One lost packet in a trickle makes it take that trickle for the link's rate. And it
// overflows the link's queue: in a start-up, which never ends while the sender runs dry now and then, and
// whenever bunched acknowledgements inflate its estimate. Fresh start-ups cure the first three, and a cap a
// little above what the link has really delivered cures the last. journal/full-links.md has the figures.
const (
	// restartEvery comes before BBR's pause would.
	restartEvery = 8 * time.Second
	// The cap is headroom times the link's rate, and rises when reachedCap of it arrives.
	// It is lifted when that much has been sent for two spans and made no queue.
	headroom, reachedCap = 1.08, 0.97
	// Until round trips are shortQueue times the least, BBR is kept in its start-up, since its steady state leaves
	// a few percent of the link unused. Once there is a queue, the cap is then only queuedHeadroom times the rate.
	queuedHeadroom, shortQueue = 1.02, 1.3
	// One span of a full link changes its rate only by a step, since acknowledgements come in bunches, and late when the way back has a queue.
	stepUp, stepDown = 0.02, 0.01
	// An estimate below forgotten times the link's rate, with no queue, is a trickle's.
	forgotten = 0.6
	// Round trips of over queueing times the least, plus jitter, show a queue.
	queueing, jitter = 1.1, 2 * time.Millisecond
	// What arrives is measured over spanTrips round trips, and over at least leastTime and leastBytes.
	spanTrips, leastTime, leastBytes = 2, 250 * time.Millisecond, 128 << 10
	// A span has overflowed if one in lossLimit of its bytes was lost, and it delivered less than growth times the last.
	lossLimit, growth = 25, 1.25
	// So has a long queue that loses leastLost bytes between two readings, if the link holds leastWindow.
	leastLost, leastWindow = 32 << 10, 1 << 20
	// The socket takes unsentTime of data ahead, so that the link stays full while the process waits for a
	// processor. More would only be wasted when calls are cancelled.
	unsentTime, leastUnsent = 400 * time.Millisecond, 2 * batchBytes
)

// sending is what the kernel says of a connection that uses BBR.
type sending struct {
	at time.Time
	// sent counts all bytes, and resent those that were sent again.
	sent, resent uint64
	// packets counts those that have arrived, and wraps around.
	packets, packetSize uint32
	// estimate is BBR's of the link's rate, in bytes a second.
	estimate float64
	// trip is the least round trip, and lately the mean of recent ones.
	trip, lately time.Duration
	// starting says that BBR is in its start-up, and cruising that it has left that for good.
	starting, cruising bool
	// idle says that nothing is on its way, and backlogged that data waits to be sent.
	idle, backlogged bool
}

func (s sending) queued() bool { return !s.idle && float64(s.lately-jitter) > queueing*float64(s.trip) }

// rateSince returns the bytes a second that have arrived since an earlier reading.
func (s sending) rateSince(from sending) float64 {
	return float64(s.packets-from.packets) * float64(s.packetSize) / s.at.Sub(from.at).Seconds()
}

// governor decides when a connection's BBR starts up again, and how fast it may send. It does no I/O.
type governor struct {
	// restartsOnly is for a connection that carries no bulk, and so would take its share of a busy link for all of it.
	restartsOnly bool
	// span is the reading with which the present span began, and last the rate of the one before.
	span sending
	last float64
	// rate is the link's in bytes a second, or zero until it has been full. capped says that the last span was held back by it.
	rate   float64
	capped bool
	// holding says that the link has a short queue, which should grow no further.
	// confirmed says that it has been full at about its rate.
	holding, confirmed bool
	// resent is the latest reading's.
	resent uint64
	// Since BBR was last restarted, best has been the fastest span's rate, and drained says whether the queue has been empty.
	restarted time.Time
	best      float64
	drained   bool
	narrow    narrow
}

// limit returns the cap in bytes a second, or zero for none.
func (g *governor) limit() uint64 {
	if g.narrow.limit > 0 {
		return uint64(g.narrow.limit)
	}
	if g.holding && g.confirmed {
		return uint64(queuedHeadroom * g.rate)
	}
	return uint64(headroom * g.rate)
}

// unsent returns how many bytes may wait in the socket.
func (g *governor) unsent() int {
	return max(leastUnsent, int(cmp.Or(g.rate, g.best)*unsentTime.Seconds()))
}

// review takes a reading, and reports whether BBR should start up again.
func (g *governor) review(now sending) (restart bool) {
	short := float64(now.lately-jitter) < shortQueue*float64(now.trip)
	g.holding, g.drained = short && now.queued(), g.drained || !now.queued()
	if now.idle {
		g.span, g.last = now, 0
	}
	// A first overflow is often over before a span is. BBR's estimate is sound until it has been through one.
	if g.rate == 0 && !short && now.resent-g.resent >= leastLost && now.estimate*now.trip.Seconds() >= leastWindow {
		g.rate, g.confirmed = now.estimate, true
	}
	g.resent = now.resent
	faster := g.measure(now)
	if g.restartsOnly {
		g.rate = 0
	} else if g.narrow.review(now) {
		g.rate, faster = 0, true
	}
	if g.narrow.limit > 0 {
		return false
	}

	// If the queue never empties, others are using the link or the route has changed, and BBR must measure.
	due := g.drained && now.at.Sub(g.restarted) >= restartEvery && (now.starting || now.cruising)
	trickled := !now.queued() && now.estimate < forgotten*g.best
	alone := g.rate > 0 && short && !now.starting
	if !due && !alone && !faster && (!now.cruising || !now.idle && !trickled) {
		return false
	}
	g.restarted, g.best, g.drained = now.at, 0, false
	return true
}

// measure ends the span if it is long enough. It reports whether the link has become faster than its cap.
func (g *governor) measure(now sending) (faster bool) {
	from := g.span
	took, sent := now.at.Sub(from.at), now.sent-from.sent
	if took < max(spanTrips*now.trip, leastTime) || sent < leastBytes {
		return false
	}
	rate := now.rateSince(from)
	overflowed := (now.resent-from.resent)*lossLimit > sent && rate < growth*g.last
	full := from.backlogged && from.queued() && now.backlogged && now.queued()
	atCap := reachedCap * headroom * g.rate
	capped := g.rate > 0 && !now.queued() && float64(sent)/took.Seconds() >= atCap
	switch {
	case g.rate == 0 && (overflowed || full && !now.starting): // The sender may have run dry within the span.
		g.rate, g.confirmed = max(rate, g.last, min(now.estimate, growth*max(rate, g.last))), false
	case overflowed && from.backlogged:
		g.rate, g.confirmed = max(rate, g.last), false
	case capped && g.capped:
		g.rate, faster = 0, true
	case g.rate > 0 && rate >= atCap:
		g.rate, g.confirmed = g.rate*headroom, false
	case full && g.rate > 0:
		g.confirmed = true
		g.rate = min(max(rate, g.rate*(1-stepDown)), g.rate*(1+stepUp))
	}
	g.span, g.last, g.best, g.capped = now, rate, max(g.best, rate), capped
	return faster
}
