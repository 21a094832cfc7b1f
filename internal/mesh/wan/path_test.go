package wan

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

// prober feeds a path one probe after another.
type prober struct {
	path
	now      time.Time
	reroutes int
}

func (p *prober) run(d time.Duration, roundTrip func() time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); {
		trip := roundTrip()
		v := p.judge(sample{at: p.now, delays: delays{trip, trip / 2}})
		p.now = p.now.Add(trip)
		if v == rerouted {
			p.reroutes++
		} else if v == usual {
			p.now = p.now.Add(probeBusy)
		}
	}
}

func TestTheRoundTripFollowsTheRouteAndNotItsQueues(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 2)), &prober{now: time.Unix(0, 0)}
	for _, step := range []struct {
		what          string
		lasts         time.Duration
		least, spread time.Duration
		want          time.Duration
		reroutes      int
	}{
		{"a short route", time.Minute, 20 * ms, 1, 20 * ms, 0},
		{"a route ten times as long", time.Second, 200 * ms, ms, 200 * ms, 1},
		{"a queue that others keep", 5 * time.Minute, 250 * ms, 150 * ms, 200 * ms, 1},
		{"a route that is a little longer", time.Minute, 300 * ms, ms, 300 * ms, 1},
		{"the short route again", 1, 20 * ms, 1, 20 * ms, 1},
		{"a long route with a queue", time.Minute, 200 * ms, 200 * ms, 200 * ms, 2},
	} {
		p.run(step.lasts, func() time.Duration { return step.least + time.Duration(random.Int64N(int64(step.spread))) })
		if (p.least.roundTrip-step.want).Abs() > step.want/20 || p.reroutes != step.reroutes {
			t.Errorf("after %s the round trip is %v, after %d changes of route", step.what, p.least.roundTrip, p.reroutes)
		}
	}
}

func TestOnlyAQueueOnTheWayThereCounts(t *testing.T) {
	var p path
	now := time.Unix(0, 0)
	for _, step := range []struct {
		what string
		delays
		clock int64
		want  time.Duration
	}{
		{"the first probe", delays{100 * ms, time.Hour}, 1, 0},
		{"a queue on the way there", delays{140 * ms, time.Hour + 40*ms}, 1, 40 * ms},
		{"a queue on the way back", delays{140 * ms, time.Hour}, 1, 0},
		{"a clock that was set", delays{100 * ms, 2 * time.Hour}, 1, 0},
		{"another node's clock", delays{140 * ms, 3 * time.Hour}, 2, 0},
	} {
		now = now.Add(time.Second)
		s := sample{at: now, delays: step.delays, clock: step.clock}
		p.add(s)
		if got := p.queueing(s); got != step.want {
			t.Errorf("%s shows a queue of %v", step.what, got)
		}
	}
}

func TestQueuesThatAreFullBothWaysAreNoNewRoute(t *testing.T) {
	for _, busy := range []bool{true, false} {
		var p path
		var last verdict
		for i, trip := range []time.Duration{250 * ms, 750 * ms, 750 * ms, 750 * ms} {
			last = p.judge(sample{at: time.Unix(int64(i), 0), delays: delays{roundTrip: trip}, busy: busy})
		}
		if (last == rerouted) == busy {
			t.Errorf("with busy %v the verdict is %v", busy, last)
		}
	}
}
