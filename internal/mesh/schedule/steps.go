package schedule

import (
	"slices"
	"time"
)

const (
	// stepTime is how long the bytes of one step should keep a link busy.
	stepTime = 10 * time.Second
	// leastStride is the Growth that a step may take on the slowest link.
	leastStride = 4 << 20
)

// steps is how far a site has got through the Cumulative snapshots of a job.
//
// What has arrived is of use only once a snapshot is listed, and is lost with its origin until then. So the site
// fetches a backlog oldest first, and lists a snapshot after about every stepTime of transfer. Among other
// datasets, a step stands for the whole backlog, and the steps through one backlog share one turn of a round.
type steps struct {
	// stride is the Growth that the next step may take, or zero before the first has arrived.
	stride int64
	// turnEnds is the Order of the snapshot with which the job's turn ends, or zero.
	turnEnds uint64
}

// step is the part of a backlog that a leading Cumulative transfer brings.
type step struct {
	// growth sums the Growth of the snapshots that it makes needless, and its own. backlog is that of all the job's.
	growth, backlog int64
	// crossed is the bytes that have come over the links for it.
	crossed int64
}

// nextStep returns the latest snapshot in reach that is within a stride, or else the first in reach. It is never before one that leads.
func (s *Scheduler) nextStep(j *job) (next *Transfer) {
	left, leads := max(j.stride, leastStride, int64(s.fastest())), len(j.leads)
	for _, t := range j.ahead {
		if left -= t.Growth; left < 0 && next != nil && leads == 0 {
			break
		}
		if slices.Contains(j.leads, t) {
			next, leads = t, leads-1
		} else if t.stage != parked && (left >= 0 || next == nil) {
			next = t
		}
	}
	return next
}

// fastest returns the highest rate that a link in reach has shown, in bytes a second.
func (s *Scheduler) fastest() (rate float64) {
	for _, l := range s.links {
		if l.reachable {
			rate = max(rate, min(l.shown(), l.speed()))
		}
	}
	return rate
}

// beginStep measures a transfer that begins to lead.
func (j *job) beginStep(t *Transfer) {
	t.step, t.covered = step{}, int64(len(j.ahead)-1)
	for _, other := range j.ahead {
		if t.backlog += other.Growth; other == t {
			t.growth = t.backlog
		}
	}
	if j.turnEnds == 0 {
		j.turnEnds = j.latest().Order
	}
}

// endStep fits the stride to what a step has cost, since most of its Growth may have been duplicates, and passes its turn on.
func (s *Scheduler) endStep(j *job, t *Transfer) {
	fitting := float64(t.growth) * s.fastest() * stepTime.Seconds() / float64(max(t.crossed, 1))
	j.stride = int64(min(fitting, float64(max(j.stride, 2*t.growth))))
	if t.Order >= j.turnEnds {
		j.turnEnds = 0
	} else if t.sized && t.class == thisRound {
		s.round.giveBack(t)
	}
}

// whole returns the need of the backlog of which the transfer is a step, given its own.
func (t *Transfer) whole(need int64) int64 {
	if t.growth == 0 {
		return need
	}
	return int64(min(float64(need)*float64(t.backlog)/float64(t.growth), float64(need+t.backlog)))
}
