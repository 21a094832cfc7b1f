package schedule

import "time"

// minYield bounds how far a run of small deltas can open a link's window, and
// maxYield how far a tiny segment that was mostly overhead can close it.
const minYield, maxYield = 1.0 / 32, 8

// yield is the ratio of the bytes that recent segments moved to those that were
// expected. The zero value knows nothing.
type yield struct{ expected, moved float64 }

func (y *yield) known() bool { return y.expected > 0 }

// add leaves out a segment that moved nothing: it took no room for long.
func (y *yield) add(expected, moved int) {
	if moved > 0 {
		y.expected, y.moved = y.expected*7/8+float64(expected), y.moved*7/8+float64(moved)
	}
}

func (y *yield) of(expected int) int {
	if !y.known() {
		return expected
	}
	return int(float64(expected) * min(max(y.moved/y.expected, minYield), maxYield))
}

// allowance is a token bucket that may go into debt, so that a segment larger than
// a second's worth still starts.
type allowance struct {
	rate, tokens float64
	at           time.Time
}

// open reports whether there is no debt, having saved up at most depth.
func (a *allowance) open(now time.Time, depth float64) bool {
	if a.rate == 0 {
		a.tokens, a.at = 0, now
		return true
	}
	a.tokens = min(depth, a.tokens+a.rate*now.Sub(a.at).Seconds())
	a.at = now
	return a.tokens >= 0
}

func (a *allowance) spend(n int) { a.tokens -= float64(n) }

// debt returns how long it takes until there is none.
func (a *allowance) debt(now time.Time) time.Duration {
	if a.open(now, a.rate/4) {
		return 0
	}
	return TimeFor(int64(-a.tokens), a.rate)
}
