package schedule

import (
	"math"
	"slices"
	"time"
)

// The estimator works out the least and the most that is left, in bytes and then in time.
// It gives a figure only if the two are close, and the time is long beside its resolution. journal/progress.md has the measurements.
const (
	// widest is the greatest ratio of the two. Their harmonic mean is then within a quarter of each.
	widest = 5.0 / 3
	// Rates are measured over half of the steady time, between these limits, and again over a quarter of that.
	leastWindow, mostWindow = 3 * time.Second, time.Hour
	// A window must have the bytes of leastSegments large ones, since a segment counts only once all of it has come.
	leastSegments = 8
	// usualSegment is the size of a large one until a larger has come.
	usualSegment = 1 << 20
	// lastSegments is how many a slow link may still be bringing when the others have finished.
	lastSegments = 2
	// listingTime is the most that a snapshot is taken to need beside its bytes, while many overlap.
	listingTime = 10 * time.Millisecond
)

// bounds hold a quantity between them. most may be infinite.
type bounds struct{ least, most float64 }

// estimate returns the least unless the bounds are close.
func (b bounds) estimate() (value float64, known bool) {
	switch {
	case b.most > b.least*widest:
		return b.least, false
	case b.most == 0:
		return 0, true
	}
	return 2 / (1/b.least + 1/b.most), !math.IsInf(b.least, 1)
}

// eta returns the time that the work will take, or zero unless that is known to within a third.
func (s *Scheduler) eta(now time.Time, w *work) time.Duration {
	seconds, known := s.timeLeft(now, w).estimate()
	if !known || w.none() || seconds < 3*s.resolution() {
		return 0
	}
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

// resolution is the seconds by which any estimate may miss, since data comes in whole segments.
func (s *Scheduler) resolution() (seconds float64) {
	for _, l := range s.links {
		if l.load > 0 {
			seconds = max(seconds, lastSegments*float64(s.night.largest)/l.speed())
		}
	}
	return seconds + sampleEvery.Seconds()
}

// timeLeft bounds the seconds that the work will take.
func (s *Scheduler) timeLeft(now time.Time, w *work) bounds {
	window := min(now.Sub(s.night.steady)/2, mostWindow)
	if window < leastWindow {
		return bounds{0, math.Inf(1)}
	}
	long, short := s.timeAtRatesOf(now, window, w), s.timeAtRatesOf(now, max(window/4, leastWindow), w)
	return bounds{min(long.least, short.least), max(long.most, short.most) + listingTime.Seconds()*float64(s.byID.len()+s.countLeftOut())}
}

// timeAtRatesOf goes by the last window of time. At best nothing is added, and each link with work stays as busy as it was then, or on average.
// At worst work keeps coming, and a link that runs out of it helps no other.
func (s *Scheduler) timeAtRatesOf(now time.Time, window time.Duration, w *work) bounds {
	n := &s.night
	start, _ := n.before(now.Add(-window), 0)
	from, measured := n.before(now.Add(-window), max(leastSegments*n.largest, 1))
	first, _ := n.before(n.steady, 0)
	seconds, came := now.Sub(from.at).Seconds(), float64(n.arrived-from.arrived)
	// Part of a segment came before the window, or is on its way at the end.
	margin := float64(n.largest) / 2 / seconds
	var sources linkSet
	for _, sh := range w.shares.all() {
		sources |= sh.sources
	}
	rates, used, best := make([]float64, len(s.links)), linkSet(0), 0.0
	for i, l := range s.links {
		rates[i] = float64(n.byLink[l.Site]-from.byLink[l.Site]) / seconds
		if rates[i] > 0 || sources.has(i) {
			used, best = used.with(i), best+max(rates[i], float64(n.byLink[l.Site]-first.byLink[l.Site])/now.Sub(first.at).Seconds())
		}
	}
	// Where too little has come to measure, a cap is the only rate that is known, unless it would have brought enough.
	capped := func(sources linkSet, rate float64) float64 {
		switch limit := s.capOf(sources | used); {
		case !measured && limit*now.Sub(n.steady).Seconds() > float64(leastSegments*max(n.largest, usualSegment)):
			return 0
		case !measured || limit > 0 && limit < rate:
			return limit
		}
		return max(rate, 0)
	}
	var slowest float64
	for origin, sh := range w.shares.all() {
		var ofHolders float64
		for i, rate := range rates {
			if sh.holders.has(i) {
				ofHolders += rate
			}
		}
		if bytes := sh.queued*sh.distinct.value() + min(sh.unqueued, w.bytes.most-w.queued); bytes > 0 {
			own := float64(n.byOrigin[origin]-from.byOrigin[origin]) / seconds
			slowest = max(slowest, bytes/capped(sh.sources, max(own, ofHolders)-margin))
		}
	}
	net := capped(sources, came/seconds) - float64(n.added-start.added)/now.Sub(start.at).Seconds()
	if net <= 0 || w.bytes.most == 0 {
		return bounds{0, math.Inf(1)}
	}
	yield := 1.0
	if measured {
		yield = came / float64(max(n.expected-from.expected, 1))
	}
	return bounds{w.bytes.least / capped(sources, max(best, came/seconds)+margin) * min(yield, 1), max(slowest, w.bytes.most/net) * max(yield, 1)}
}

// before returns the last sample of the steady time that is no later than t, and since which so many bytes have come.
func (n *night) before(t time.Time, bytes int64) (_ sample, found bool) {
	for _, s := range slices.Backward(n.samples) {
		if s.at.Before(n.steady) {
			return s, false
		}
		if !s.at.After(t) && n.arrived-s.arrived >= bytes {
			return s, true
		}
	}
	return sample{}, false
}
