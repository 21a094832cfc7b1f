package schedule

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	// PageNames is about the most names that one check should ask for: 8 GB of chunks.
	PageNames = 1 << 17
	// maxPasses bounds the checks in a row that start over and find chunks missing.
	maxPasses = 5
	// smallNeed is what is as soon fetched as given up for a newer snapshot, counting what the links owe already.
	smallNeed = 1 << 20
)

// Lane is a kind of check. Each has its own queue, and should have its own checkers, so
// that a backlog holds up nothing of tonight, and thousands of long diffs no snapshot that is nearly there.
type Lane uint8

// The lanes. A lead is checked in a First lane until its need is known.
const (
	UrgentLane Lane = iota
	FreshLane
	FirstFreshLane
	MissedLane // of tonight's snapshots that need data of earlier nights
	FirstMissedLane
	LateLane
	FirstLateLane
	HistoryLane
	Lanes
)

// Lane returns the one that the transfer's next check belongs in.
func (t *Transfer) Lane() Lane {
	later, first := FreshLane, FirstFreshLane
	switch {
	case t.class == urgent:
		return UrgentLane
	case t.class == history:
		return HistoryLane
	case t.class == late:
		later, first = LateLane, FirstLateLane
	case t.missed:
		later, first = MissedLane, FirstMissedLane
	}
	if t.sized || t.planning {
		return later
	}
	return first
}

type checkQueue struct {
	heap[*Transfer]
	room int
}

func newCheckQueues() (queues [Lanes]checkQueue) {
	for i := range queues {
		queues[i] = checkQueue{heap[*Transfer]{less: func(a, b *Transfer) bool { return a.Bytes < b.Bytes }}, 256}
	}
	queues[HistoryLane].room = maxFilling * smallPerSlot // Most of a check's time is its wait for a flush, or for the listing.
	return queues
}

// Resume says how a check continues where the last one stopped. The zero value starts over.
type Resume struct {
	// Skip is the items of the diff that have been dealt with.
	Skip int
	// Base and Beside are the snapshots that it is taken against.
	Base, Beside record.ID
}

// Outcome is how a check ended.
type Outcome uint8

// The outcomes.
const (
	Over     Outcome = iota // the snapshot is listed
	Lacking                 // it needs the Wants, or the Plan
	Again                   // the check was overtaken or interrupted
	Failed                  // this site or a holder has failed
	NoHolder                // it is not whole, and no site in reach has it
	Unwanted                // it has been forgotten
)

// Result is what a check found.
type Result struct {
	Outcome Outcome
	Wants   []Want
	// Plan is set if part of the manifest is missing.
	Plan *Plan
	// Holders are the sites that list the snapshot.
	Holders []string
	// Resume is set if Wants are only the next page of what is missing.
	Resume Resume
}

// advance queues a transfer's next check, if that is due: when its segments have
// arrived, or when it is in the midst of a long diff and they run low.
func (s *Scheduler) advance(t *Transfer) {
	if t.checking || !t.due() {
		return
	}
	if t.errand != nil {
		t.stage = gone
		close(t.errand)
		return
	}
	if s.leftToBatch(t) {
		return
	}
	if q := &s.checks[t.Lane()]; t.check != q {
		t.check = q
		q.push(t)
	}
}

func (t *Transfer) due() bool {
	return t.stage == active && !t.asleep && (t.segments.len() == 0 || t.recheck || t.Resume.Skip > 0 && t.names < PageNames || t.mayNeedNoPlan())
}

// mayNeedNoPlan reports whether offers that the commit overtook have all arrived, while the plan is still on its way.
func (t *Transfer) mayNeedNoPlan() bool {
	return t.lateOffers && t.segments.len() == 1 && t.segments.first.key.Plan != nil
}

// NextCheck returns a snapshot that should be put before the gate, or nil. Checked must follow.
func (s *Scheduler) NextCheck() *Transfer {
	s.fillGaps()
	s.wakeSleepers(&s.memory.newest)
	s.wakeSleepers(&s.memory.history)
	for i := range s.checks {
		for q := &s.checks[i]; q.room > 0 && q.Len() > 0; {
			t := q.pop()
			if t.check != q || t.checking {
				continue
			}
			if !t.due() {
				t.check = nil
				continue
			}
			q.room--
			t.outdated = t.mayNeedNoPlan() && !t.recheck // If anything is lacking, the plan goes on.
			t.checking, t.Early, t.recheck, t.lateOffers = true, t.recheck, false, false
			return t
		}
	}
	return nil
}

// Checked takes the result of a check. It returns Failed if the transfer has been set aside for that.
func (s *Scheduler) Checked(now time.Time, t *Transfer, r Result) Outcome {
	t.check.room++
	t.check, t.checking, t.moved = nil, false, now
	s.release(t)
	if t.Resume.Skip == 0 && !t.outdated && r.Outcome != Over {
		t.passes++
	}
	switch {
	case r.Outcome == Over || r.Outcome == Unwanted:
		s.finish(now, t, r.Outcome == Over)
	case t.stage != active:
	case r.Outcome == NoHolder:
		s.fail(now, t, parked)
	case r.Outcome == Failed || t.passes > maxPasses:
		s.fail(now, t, resting)
		return Failed
	case r.Outcome == Lacking && !t.outdated && !t.asleep:
		s.want(now, t, r)
	}
	s.advance(t)
	return r.Outcome
}

// want queues what a check has asked for.
func (s *Scheduler) want(now time.Time, t *Transfer, r Result) {
	if r.Plan != nil {
		t.planning, t.planned, t.Resume = true, false, Resume{}
		s.Holders(t, r.Holders)
		s.askPlan(t, *r.Plan)
		return
	}
	if t.planning {
		t.planning, t.described, t.yield = false, 0, yield{} // Manifest nodes tell nothing of how files shrink.
	}
	var page int64
	for _, w := range r.Wants {
		page += int64(w.Size)
	}
	if !t.planned && !s.place(now, t, page, r.Resume.Skip > 0) {
		return
	}
	t.planned, t.found, t.Resume = true, t.found+page, r.Resume
	t.page, t.dataPages = t.page+1, t.dataPages+1
	s.Holders(t, r.Holders)
	for _, w := range r.Wants {
		s.add(t, w, s.budgetOf(t))
	}
	s.fit(s.budgetOf(t), t)
}

// place gives a transfer its place by the need that a first page has shown, of which there
// may be more. It reports false if the transfer has made way for a newer snapshot instead.
func (s *Scheduler) place(now time.Time, t *Transfer, need int64, more bool) bool {
	if more {
		need = max(need, t.Bytes)
	}
	j := t.of
	superseded := t.class.leads() && j.newest != nil && j.newest != t
	ahead := thisRound
	if t.class == late {
		ahead = late
	}
	if superseded && !j.switched && s.owed(ahead)+need > smallNeed && j.hardlyBegun(need) {
		j.switched = true
		s.makeWay(t)
		s.steer(now, j)
		return false
	}
	s.size(t, need)
	return true
}
