// Package schedule decides what a site fetches next, and over which link. It does
// no I/O and reads no clock, so a simulation can drive it.
//
// It aims first at keeping every link busy until the last byte, and then at keeping
// each dataset's newest copy young. It has three levels:
//
//   - Of each dataset, each job's newest snapshot is fetched first (job.go), and then its history (dataset.go).
//     A bucket's seals are fetched in steps instead, oldest first (steps.go).
//   - Among datasets each gets one turn a round, the smallest need first (round.go). Earlier nights follow tonight (backlog.go).
//   - A link with room takes the first segment that its site holds, unless another
//     link would bring that sooner (dispatch.go).
//
// A site that is far behind in the catalog's records first reads those (hold.go).
// Only a window of history is held in memory (window.go).
// Small snapshots of a backlog are fetched in batches (batch.go).
// A manifest travels in the same way, in segments that its plan names (plan.go).
//
// The caller reports the offers of running backups (offer.go) and the snapshots that the
// catalog brings (pending.go), and asks NextCheck and NextFetch for work. Equal calls get equal answers.
package schedule

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/recent"
)

// class is a degree of urgency. Lower goes first.
type class uint8

const (
	urgent    class = iota // an operator is waiting
	thisRound              // a dataset's newest snapshot
	nextRound              // the same, of a dataset that has had its turn
	running                // offered by a backup that has not committed
	late                   // a dataset's newest snapshot, of a night that the site has missed
	history                // superseded
	classes
)

// tally counts bytes by class.
type tally [classes]int64

// upTo returns those of class c and of the more urgent ones.
func (t *tally) upTo(c class) (sum int64) {
	for _, n := range t[:c+1] {
		sum += n
	}
	return sum
}

// pool counts waiting segments.
type pool struct {
	// waiting is their expected bytes, and waitingBacklog the part of those that is a backlog's.
	waiting        tally
	waitingBacklog int64
}

// count adds a segment, or with a sign of -1 takes it away.
func (p *pool) count(seg *Segment, sign int64) {
	p.waiting[seg.class] += sign * int64(seg.Size)
	if seg.backlog {
		p.waitingBacklog += sign * int64(seg.Size)
	}
}

const (
	// The names of the waiting segments are most of a scheduler's memory, at about 40 bytes each.
	offeredNames, newestNames, historyNames = 4 << 20, 4 << 20, 1 << 20
	// maxAnnounced bounds the segments that others have announced before this site asked for them.
	maxAnnounced = 1 << 17
	// sweepEvery spaces out the searches for work that nobody in reach can serve.
	sweepEvery = time.Second
)

// Scheduler is the state of one site's fetching. It is not safe for concurrent use.
type Scheduler struct {
	random   *rand.Rand
	sequence uint64
	timers   heap[timer]
	// swept and passed are when sweep and passStuck last ran, and lastMissed when a snapshot last became pending that had not been offered.
	lastMissed, swept, passed time.Time

	byID        ordered[record.ID, *Transfer]
	byBackup    map[record.Key]*Transfer
	uncommitted orderedSet[*Transfer]
	datasets    ordered[Dataset, *dataset]
	// busy are the transfers that have segments, and parked those that no site in reach has.
	busy, parked orderedSet[*Transfer]
	// shelved is the history that rests while it is stranded. Some may have left.
	shelved  orderedSet[*Transfer]
	errands  set[*Transfer]
	admitted *Transfer
	// gaps are the stretches of history that wait for a start. filling sums the slotShare of the starts under way.
	gaps    [][]*Transfer
	filling int
	round   round
	checks  [Lanes]checkQueue
	memory  struct{ offered, newest, history, errands budget }
	night   night
	holds   ordered[string, *holds]
	window

	batches     [classes]batchLane
	mostBatches int

	links     []*Link
	segments  map[segment.ID][]*Segment
	announced recent.Map[segment.ID, []Source]
	// unasked are the segments whose bodies came with their offers, or have been pushed.
	unasked []*Segment
	// pool counts the segments that have not started.
	pool
	// yield is that of the first segments of transfers.
	yield yield
	// planSize is the bytes that pages of plans have lately taken.
	planSize int
	// inbound caps all links together.
	inbound allowance
	// unopened is set by LimitUnopened.
	unopened int64
}

type set[T comparable] map[T]struct{}

type timer struct {
	at time.Time
	do func(now time.Time)
}

// New returns a scheduler without links or work. Each site must use its own seed.
func New(seed uint64) *Scheduler {
	s := &Scheduler{
		random: rand.New(rand.NewPCG(seed, 0)), byBackup: map[record.Key]*Transfer{}, round: round{served: set[Dataset]{}},
		errands: set[*Transfer]{}, segments: map[segment.ID][]*Segment{}, checks: newCheckQueues(),
	}
	s.timers.less = func(a, b timer) bool { return a.at.Before(b.at) }
	s.memory.offered, s.memory.newest, s.memory.history = newBudget(offeredNames), newBudget(newestNames), newBudget(historyNames)
	s.memory.errands = newBudget(math.MaxInt) // They are few, and each has about a page.
	s.night.byOrigin, s.night.byLink = map[string]int64{}, map[string]int64{}
	s.Size, s.planSize = Window, usualPlan
	s.announced.Limit = maxAnnounced
	return s
}

func (s *Scheduler) at(when time.Time, do func(now time.Time)) { s.timers.push(timer{when, do}) }

// Tick lets time pass. Until Idle, it should be called many times a second.
func (s *Scheduler) Tick(now time.Time) {
	for len(s.timers.items) > 0 && !s.timers.items[0].at.After(now) {
		s.timers.pop().do(now)
	}
	if now.Sub(s.swept) >= sweepEvery {
		s.swept = now
		s.sweep(now)
		s.passStranded(now)
	}
	if now.Sub(s.passed) >= stuckTime {
		s.passed = now
		s.passStuck(now)
	}
	s.sampleNight(now)
}

// Idle reports whether the passing of a second or so would change nothing.
func (s *Scheduler) Idle() bool {
	return s.busy.len() == 0 && s.shelved.len() == 0 && len(s.timers.items) == 0
}

// Status describes what a site lacks.
type Status struct {
	// Fresh are the pending snapshots that are hurried, or are their job's newest and
	// are tonight's. Backlog are the others.
	Fresh, Backlog int
	// Oldest is when the first of them became pending, or zero.
	Oldest time.Time
	// Queued is the expected bytes of all that is known to be missing.
	Queued int64
}

// Status leaves out the snapshots that no site has. It takes time in proportion to those that are held.
func (s *Scheduler) Status() (st Status) {
	st.Queued = s.waiting.upTo(history)
	for _, l := range s.links {
		st.Queued += l.load
	}
	for _, l := range s.leftOut.all() {
		if st.Backlog += l.listed; l.listed > 0 && (st.Oldest.IsZero() || l.since.Before(st.Oldest)) {
			st.Oldest = l.since
		}
	}
	for _, t := range s.byID.all() {
		if t.lost && t.stage == parked {
			continue
		}
		if t.class == urgent || t.of.latest() == t && (t.Offered() || !t.missed) {
			st.Fresh++
		} else {
			st.Backlog++
		}
		if st.Oldest.IsZero() || t.Arrived.Before(st.Oldest) {
			st.Oldest = t.Arrived
		}
		if t.asleep {
			st.Queued += t.need
		} else {
			st.Queued += t.described
		}
	}
	return st
}

// TimeFor returns how long that many bytes take at a rate, and zero if that is unknown.
func TimeFor(bytes int64, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(min(float64(bytes)/rate, 1e9) * float64(time.Second))
}
