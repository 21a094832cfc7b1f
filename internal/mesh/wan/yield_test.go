package wan

import (
	"testing"
	"time"
)

// fluidLink is a link with a buffer, whose sender would keep that full if it were let.
type fluidLink struct {
	yielder
	roundTrip, buffer time.Duration
	// loss is the share of all packets that the line itself loses.
	loss         float64
	now          time.Time
	limit        float64
	queue        float64 // in seconds
	sent, resent float64
	probes       []reading // on their way back
}

const fluidRate = 25e6

// run has others send that share of the link's rate, and returns the backlog's share and the mean queue in round trips.
func (l *fluidLink) run(d time.Duration, others float64) (share, queue float64) {
	ticks, dt := int(d/queueProbeEvery), queueProbeEvery.Seconds()
	for range ticks {
		own := 1.1
		if l.limit > 0 {
			own = min(own, l.limit/fluidRate)
		}
		l.queue = max(0, l.queue+(own+others-1)*dt)
		l.resent += l.loss * own * fluidRate * dt
		if over := l.queue - l.buffer.Seconds(); over > 0 {
			l.resent += over * fluidRate * own / (own + others)
			l.queue, own = l.buffer.Seconds(), own/(own+others)
		}
		l.now, l.sent = l.now.Add(queueProbeEvery), l.sent+own*fluidRate*dt
		waited := time.Duration(l.queue * float64(time.Second))
		l.probes = append(l.probes, reading{at: l.now.Add(l.roundTrip + waited), queueing: waited})
		for ; l.probes[0].at.Before(l.now); l.probes = l.probes[1:] {
			l.limit = l.update(reading{l.probes[0].at, l.probes[0].queueing, int64(l.sent), int64(l.resent)}, l.roundTrip)
		}
		share, queue = share+own/float64(ticks), queue+l.queue/l.roundTrip.Seconds()/float64(ticks)
	}
	return share, queue
}

func TestABacklogMakesWayOnAShallowLinkAndNotForLossAlone(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * ms, 250 * ms} {
		for _, loss := range []float64{0, 0.02} {
			l := &fluidLink{roundTrip: roundTrip, buffer: roundTrip / 5, loss: loss, now: time.Unix(0, 0)}
			for _, step := range []struct{ others, least, most float64 }{{0, 0.97, 1.01}, {0.6, 0.37, 0.42}, {0, 0.97, 1.01}} {
				l.run(2*time.Minute, step.others)
				if share, _ := l.run(time.Minute, step.others); share < step.least || share > step.most {
					t.Errorf("over %v with a loss of %g, beside %g of the link, the backlog took %.2f", roundTrip, loss, step.others, share)
				}
			}
		}
	}
}

func TestABacklogTakesWhatOthersLeave(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * ms, 80 * ms, 250 * ms, 600 * ms} {
		l := &fluidLink{roundTrip: roundTrip, buffer: roundTrip, now: time.Unix(0, 0)}
		for _, step := range []struct{ others, least, most, queue float64 }{
			{0, 0.98, 1.01, 0.5},
			{0.6, 0.37, 0.42, 0.6},
			{2, 0.1, 0.35, 1.01},
			{0, 0.98, 1.01, 0.5},
		} {
			l.run(time.Minute, step.others)
			if share, queue := l.run(time.Minute, step.others); share < step.least || share > step.most || queue > step.queue {
				t.Errorf("over %v, beside %g of the link, the backlog took %.2f with a queue of %.2f", roundTrip, step.others, share, queue)
			}
		}
	}
}
