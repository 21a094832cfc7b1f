package wan

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/wait"
)

// Tonight's data makes way as a backlog does, but only down to half of the link. A sender that shares a link never sees its
// whole rate. It can see its own share, though: while it sends nothing, the link's queue falls by that share of a second
// in each second. So it pauses briefly between two probes. journal/tonights-share.md has the measurements.
const (
	// ownShare is of the payload that the link can carry.
	ownShare = 0.52
	// A sender that has had aloneShare of the link has made the queue itself.
	aloneShare = 0.95
	// A dip lasts dipShare of the queue's time, so that the queue does not run out, and needs a queue of leastDipQueue.
	dipShare, leastDipQueue = 0.7, 15 * time.Millisecond
	// The first firstDips are dipSteps apart, and no limit is set on fewer. BBR takes long to recover from
	// many, and a link's rate seldom changes, so the others are lateDipSteps apart. The last dipMemory count.
	firstDips, dipSteps, lateDipSteps, dipMemory = 7, 6, 200, 11
	// BBR's share wanders, so it is held to half only on average, over halfBurst. A stricter cap would leave it with far less.
	halfBurst = 8 * time.Second
	// A dip is given up if the socket has not emptied within drainTime. It is asked every drainEvery.
	drainTime, drainEvery = 2 * time.Second, 2 * time.Millisecond
)

// dip is a pause in sending, and by how much the link's queue fell in it. The zero value is one that has failed.
type dip struct{ length, fall time.Duration }

// halver finds half of a link's rate from dips. It does no I/O.
type halver struct {
	// last is the reading at which the latest dip began, and rate what had been sent since the one before.
	last    reading
	rate    float64
	pending bool
	// costs are the shares that the latest dips showed, each over its rate. capacity is the link's rate, or zero if that is unknown.
	costs    []float64
	capacity float64
}

// due returns the length of a dip that should begin now, or zero. add must follow one. shared says that the link has a standing queue.
func (h *halver) due(now reading, roundTrip time.Duration, shared bool) time.Duration {
	if !shared || h.last.at.IsZero() {
		h.last = now
		return 0
	}
	step := max(roundTrip, leastStep)
	apart := dipSteps * step
	if len(h.costs) >= firstDips {
		apart = lateDipSteps * step
	}
	since := now.at.Sub(h.last.at)
	if h.pending || since < apart || now.queueing < max(roundTrip/targetShare, leastDipQueue) {
		return 0
	}
	h.rate, h.last, h.pending = float64(now.sent-h.last.sent)/since.Seconds(), now, true
	return time.Duration(dipShare * float64(min(now.queueing, roundTrip)))
}

func (h *halver) add(d dip) {
	h.pending = false
	if d.length == 0 || h.rate == 0 {
		return
	}
	h.costs = append(h.costs[max(0, len(h.costs)+1-dipMemory):], d.fall.Seconds()/d.length.Seconds()/h.rate)
	// The median, since a probe that was lost, or a flow that backed off just then, shows any share at all.
	h.capacity = 0
	if cost := slices.Sorted(slices.Values(h.costs))[len(h.costs)/2]; len(h.costs) >= firstDips && cost > 0 {
		h.capacity = 1 / cost
	}
}

// limit returns that of all replies, given a backlog's. Zero is none.
func (h *halver) limit(backlog float64) float64 {
	if backlog == 0 || h.capacity == 0 || h.rate > aloneShare*h.capacity {
		return 0
	}
	return max(backlog, ownShare*h.capacity)
}

// dip makes one, and sends it on dips.
func (l *Link) dip(ctx context.Context, length time.Duration, dips chan<- dip) {
	var d dip
	var first, second sample
	var probes errgroup.Group
	probe := func(s *sample) {
		probes.Go(func() (err error) {
			*s, err = ping(ctx, l.probes, l.partner(0).addr, ProbeTimeout)
			return err
		})
	}
	l.pacer.pause.Lock()
	if l.pacer.drain(ctx) {
		probe(&first)
		wait.Sleep(ctx, length)
		probe(&second)
		wait.Sleep(ctx, drainEvery) // or a reply would get ahead of it
	}
	l.pacer.pause.Unlock()
	if probes.Wait() == nil && first.clock == second.clock {
		d = dip{second.at.Sub(first.at), first.outward - second.outward}
	}
	select {
	case dips <- d:
	case <-ctx.Done():
	}
}

// drain reports whether all that was admitted has left the socket. That is never known without the kernel's word.
func (p *pacer) drain(ctx context.Context) bool {
	unsent := p.conn.Load().Unsent
	for began := time.Now(); unsent != nil && time.Since(began) < drainTime && wait.Sleep(ctx, drainEvery); {
		if unsent() == 0 {
			return true
		}
	}
	return false
}
