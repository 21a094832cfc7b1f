package rpc

import "time"

// On a very slow link the few packets that BBR keeps in flight at the least overflow the queue. A third of all packets are
// then lost, and so are the probes and the catalog, which share the link. So bulk stays a little below such a link's rate.
const (
	// A link is narrow if it overflows below narrowRate, in bytes a second. The cap is lifted at twice that.
	narrowRate = 64 << 10
	// What arrives is measured over narrowSpan.
	narrowSpan = 4 * time.Second
	// After an overflow the cap is narrowCut of what arrived. The line itself may lose as much, so it stays above narrowFloor of the most that has.
	narrowCut, narrowFloor = 0.85, 0.6
	// Otherwise it rises by narrowRise, and in each further span by half as much again.
	narrowRise = 0.005
	// The cap is lifted once there has been too little to send for narrowLife.
	narrowLife = 30 * time.Second
)

// narrow caps a connection on a very slow link. It does no I/O.
type narrow struct {
	span sending
	// measured is when a span last ended, and overflowed says that it was slow and lost much.
	measured   time.Time
	overflowed bool
	// limit is the cap in bytes a second, or zero for none. best is the highest rate that has overflowed since it was set.
	limit, best, rise float64
}

// review takes a reading, and reports whether the cap has been lifted.
func (n *narrow) review(now sending) (lifted bool) {
	if !n.span.backlogged || !now.backlogged {
		n.span = now
	} else if now.at.Sub(n.span.at) >= narrowSpan {
		n.measure(now)
	}
	if n.limit == 0 || n.limit < 2*narrowRate && now.at.Sub(n.measured) < narrowLife {
		return false
	}
	*n = narrow{span: now}
	return true
}

func (n *narrow) measure(now sending) {
	from, again := n.span, n.overflowed
	rate := now.rateSince(from)
	n.span, n.measured = now, now.at
	n.overflowed = rate > 0 && rate < narrowRate && now.queued() && (now.resent-from.resent)*lossLimit > now.sent-from.sent
	switch {
	case !n.overflowed:
		n.limit, n.rise = n.limit*(1+n.rise), min(1.5*n.rise, 1)
	case again || n.limit > 0: // One span alone may be the end of an outage.
		n.best = max(n.best, rate)
		n.limit, n.rise = max(narrowCut*rate, narrowFloor*n.best), narrowRise
	}
}
