package wan

import (
	"slices"
	"time"
)

// delays are those of one probe, or the least of several.
type delays struct {
	roundTrip time.Duration
	// outward is the way there plus the difference between two clocks, so only its changes mean anything.
	outward time.Duration
}

func (d delays) min(other delays) delays {
	return delays{min(d.roundTrip, other.roundTrip), min(d.outward, other.outward)}
}

// sample is what a probe has found.
type sample struct {
	superseded bool

	at time.Time
	delays
	// clock names the clock at the other end, and window is that node's rpc.Window.
	clock  int64
	window int
	// busy says that transfers were under way.
	busy bool
}

const (
	// The least delays are remembered for pathMemory seconds in which a probe came back. A cut doesn't
	// count, or a site that returns to a busy link would take its queue for part of the route.
	pathMemory = 600

	// A route has changed if jumpProbes in a row take jumpFactor times the least, plus jumpMargin,
	// and agree within a part in jumpSpread. Queues and busy nodes cause delays that vary more.
	jumpProbes, jumpFactor, jumpMargin, jumpSpread = 3, 2.5, 20 * time.Millisecond, 8
	// Queues that are full both ways agree too, at three times the least, so a busy link needs busyFactor.
	busyFactor = 3.3
	// They need not agree if all take leapFactor times the least. Since a node that is starved
	// of processors could see that again and again, it counts only once in leapRest.
	leapFactor, leapRest = 4, time.Minute
	// A smaller change is believed once most probes have agreed within a part in steadySpread for steadyTime.
	steadyTime, steadySpread = 20 * time.Second, 40
)

// verdict is what a probe says of the route.
type verdict int

const (
	usual      verdict = iota
	probeAgain         // The next probe should follow at once.
	rerouted           // The route has become much longer.
)

// path tells the delay of a route from that of its queues. It does no I/O.
type path struct {
	least   delays
	history []sample // the least of each second, oldest first
	jumps   []sample // the latest probes, if they took far too long
	changed time.Time
}

// judge takes a probe that began after the last had ended.
func (p *path) judge(s sample) verdict {
	factor := jumpFactor
	if s.busy {
		factor = busyFactor
	}
	if len(p.history) == 0 || float64(s.roundTrip-jumpMargin) < factor*float64(p.least.roundTrip) {
		p.jumps = nil
		p.add(s)
		return usual
	}
	p.add(s)
	p.jumps = append(p.jumps[max(0, len(p.jumps)-jumpProbes):], s)
	if len(p.jumps) < jumpProbes {
		return probeAgain
	}
	trips := sortedTrips(p.jumps[len(p.jumps)-jumpProbes:])
	agree := trips[jumpProbes-1]-trips[0] <= trips[0]/jumpSpread
	leapt := trips[0]-jumpMargin >= leapFactor*p.least.roundTrip && s.at.Sub(p.changed) >= leapRest
	if !agree && !leapt {
		return usual
	}
	*p = path{changed: s.at}
	s.roundTrip = trips[0]
	p.add(s)
	return rerouted
}

// add takes any probe.
func (p *path) add(s sample) {
	last := len(p.history) - 1
	if last >= 0 && s.clock == p.history[last].clock && s.at.Sub(p.history[last].at) < time.Second {
		p.history[last].delays = p.history[last].min(s.delays)
		p.least = p.least.min(s.delays)
		return
	}
	p.history = append(p.history, s)
	p.history = p.history[max(0, len(p.history)-pathMemory):]
	if recent := p.since(s.at.Add(-steadyTime)); len(recent) >= jumpProbes+2 {
		trips := sortedTrips(recent)
		if margin := trips[0]/steadySpread + time.Millisecond; trips[len(trips)*3/4]-trips[0] < margin && trips[0]-p.least.roundTrip > 2*margin {
			p.history = recent
		}
	}
	p.least = s.delays
	for _, old := range p.history {
		p.least.roundTrip = min(p.least.roundTrip, old.roundTrip)
		if old.clock == s.clock {
			p.least.outward = min(p.least.outward, old.outward)
		}
	}
}

// queueing returns how long a probe that has been added waited on its way there. The
// round trip bounds it, since a clock that drifts or is set looks like a queue too.
func (p *path) queueing(s sample) time.Duration {
	return max(0, min(s.outward-p.least.outward, s.roundTrip-p.least.roundTrip))
}

func (p *path) since(t time.Time) []sample {
	first, _ := slices.BinarySearchFunc(p.history, t, func(s sample, t time.Time) int { return s.at.Compare(t) })
	return p.history[first:]
}

func sortedTrips(samples []sample) (trips []time.Duration) {
	for _, s := range samples {
		trips = append(trips, s.roundTrip)
	}
	slices.Sort(trips)
	return trips
}
