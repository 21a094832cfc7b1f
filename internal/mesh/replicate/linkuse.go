package replicate

import (
	"math"
	"time"
)

const (
	// A body of less than leastTelling bytes crosses too quickly to show a link's rate.
	leastTelling = 64 << 10
	// useMemory is the busy time over which a link's rate is taken.
	useMemory = 2 * time.Second
	// The strong coder saves about one byte for each recodedPerSaved that it leaves.
	recodedPerSaved = 3
	// Coders may keep a link waiting for as long as they have saved it, and for a part in busyPerCredit
	// of its busy time. They begin with mostCredit.
	busyPerCredit, mostCredit = 32, 2 * time.Second
)

// linkUse tells, from the bodies that arrive, when a link is busy, what it carries then, and whether coders gain it any time.
type linkUse struct {
	// last is when the latest body arrived.
	last time.Time
	// bytes have arrived in busy seconds. Both fade.
	bytes, busy float64
	credit      time.Duration
	// slowed says that the scheduler has taken the rate for its own, from which it learns on by itself.
	slowed bool
}

// arrived takes a body that spent onLink in the link's queue and on the wire. It returns how long the link was idle before that.
func (u *linkUse) arrived(now time.Time, bytes int, onLink time.Duration) (idle time.Duration) {
	busy := onLink
	if !u.last.IsZero() {
		busy = min(onLink, now.Sub(u.last))
		idle = now.Sub(u.last) - busy
	}
	u.last = now
	if bytes >= leastTelling {
		keep := math.Exp(-busy.Seconds() / useMemory.Seconds())
		u.bytes, u.busy = u.bytes*keep+float64(bytes), u.busy*keep+busy.Seconds()
	}
	u.settle(busy / busyPerCredit)
	return idle
}

// rate is in bytes for each second that the link is busy.
func (u *linkUse) rate() float64 {
	const tripError = 3 * time.Millisecond // in the estimate of the round trip
	return u.bytes / (u.busy + tripError.Seconds())
}

// settle takes the time that a coder has saved the link, less the time that the link waited for it.
func (u *linkUse) settle(gain time.Duration) {
	u.credit = min(max(u.credit+gain, -mostCredit), mostCredit)
}

// starved reports whether coders have cost the link more time than they may.
func (u *linkUse) starved() bool { return u.credit < 0 }
