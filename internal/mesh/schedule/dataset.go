package schedule

import (
	"slices"
	"time"
)

const (
	// A dataset's newest snapshot waits for an earlier one that is well under way, or it would fetch
	// most of that one's changes again. It stops waiting if nothing of that has arrived for stallTime.
	stallTime = 10 * time.Second
	// A dataset stops waiting for a snapshot of which nothing has arrived between two looks that are stuckTime apart.
	stuckTime = 30 * time.Second
	// After a cut the catalog arrives oldest first, a round trip at a time. So a dataset with several
	// missed snapshots waits until none of any dataset has come for settleTime, or formingTime has passed.
	settleTime, formingTime = 400 * time.Millisecond, 3 * time.Second
	// maxFilling bounds the superseded snapshots that are fetched at once: enough
	// to hide their round trips, and few enough that each ends soon.
	maxFilling = 256
)

// Dataset names a line of snapshots.
type Dataset struct{ Host, Name string }

// dataset is what the site lacks of one.
//
// Its newest snapshot leads. One that is superseded makes way unless a quarter of it has been
// asked for, or a dataset that is backed up faster than it is fetched would never finish any.
//
// The rest is history, which is filled in by halving: the middle of a gap first, and then the
// two gaps that this leaves, side by side. So n snapshots take log n steps, and each is
// fetched between its nearest listed neighbours, which hold all that it shares with any other.
type dataset struct {
	name Dataset
	// pending counts its transfers.
	pending int
	// newest is nil if the site has the dataset's newest snapshot.
	newest *Transfer
	// newestSince is since when one has waited to lead, or zero.
	newestSince time.Time
	// leads are the snapshots that began as the newest and are active. There are two at most.
	leads []*Transfer
	// older are the queued ones that are in no gap yet.
	older []*Transfer
	// spent is the bytes that leads have asked for since one last arrived. switched
	// says that one has since made way straight after its check.
	spent    int64
	switched bool
	// alarm is when a timer will steer the dataset next, if that is still to come.
	alarm time.Time
}

// join adds a transfer to its dataset.
func (s *Scheduler) join(t *Transfer) {
	d := s.datasets[t.Dataset]
	if d == nil {
		d = &dataset{name: t.Dataset}
		s.datasets[t.Dataset] = d
	}
	t.of = d
	d.pending++
	if !t.Newest {
		return
	}
	if old := d.newest; old != nil && old.stage == queued {
		s.supersede(old)
	}
	d.newest = t
}

// part takes a transfer that has arrived, or is not wanted, out of its dataset.
func (s *Scheduler) part(t *Transfer) {
	d := t.of
	d.pending--
	if d.pending == 0 {
		delete(s.datasets, d.name)
	}
	if d.newest == t {
		d.newest = nil
	}
	if !slices.Contains(d.leads, t) {
		return
	}
	d.spent, d.switched = 0, false
	s.leave(t)
	for _, earlier := range slices.Clone(d.leads) {
		if byAge(earlier, t) < 0 {
			s.supersede(earlier)
		}
	}
	s.openGap(d, t)
}

// enqueue hands transfers to their datasets, which start them in due course.
func (s *Scheduler) enqueue(now time.Time, transfers ...*Transfer) {
	for _, t := range transfers {
		delete(s.parked, t)
		switch {
		case t.class == urgent:
			s.activate(t)
		case t.of.newest == t:
			t.stage = queued
		default:
			s.supersede(t)
		}
	}
	for _, t := range transfers {
		s.steer(now, t.of)
	}
}

// supersede makes a snapshot part of its dataset's history.
func (s *Scheduler) supersede(t *Transfer) {
	s.stop(t, queued)
	t.of.older = append(t.of.older, t)
}

// leave takes a transfer out of the place that it had, and starts what waited for it there.
func (s *Scheduler) leave(t *Transfer) {
	t.asleep = false
	s.release(t)
	if t.of != nil {
		t.of.leads = slices.DeleteFunc(t.of.leads, func(lead *Transfer) bool { return lead == t })
	}
	if t.sides != nil {
		s.gaps = append(s.gaps, t.sides...)
		t.sides = nil
		s.filling--
	}
}

// passStuck starts what waits for snapshots that get nowhere, as when their only holder hangs. They go on beside it.
func (s *Scheduler) passStuck(now time.Time) {
	for _, t := range s.byID {
		wasStuck := t.stuck
		served := slices.ContainsFunc(t.holders, func(site string) bool { return !s.Link(site).failing })
		t.stuck = t.stage == active && (t.checking || len(t.segments) > 0 && (t.waiting == 0 || !served))
		if wasStuck && t.stuck && !t.asleep {
			s.leave(t)
			s.steer(now, t.of)
		}
	}
}

// steer starts what a dataset should fetch next.
func (s *Scheduler) steer(now time.Time, d *dataset) {
	next := d.newest
	if next == nil || next.stage != queued {
		d.newestSince = time.Time{}
		if len(d.leads) == 0 {
			s.openGap(d, nil)
		}
		return
	}
	if d.newestSince.IsZero() {
		d.newestSince = now
	}
	for _, lead := range slices.Clone(d.leads) {
		if !lead.sizing() && (!lead.sized || d.hardlyBegun(lead.need) || next.Bytes < lead.waiting) {
			s.makeWay(lead)
		}
	}
	start := d.newestSince.Add(formingTime)
	switch {
	case len(d.leads) > 1:
		return
	case len(d.leads) > 0 && (d.leads[0].waiting > 0 || d.leads[0].asleep):
		start = now.Add(stallTime)
	case len(d.leads) > 0:
		start = d.leads[0].moved.Add(stallTime)
	case len(d.older) == 0 || next.Offered():
		start = now
	case s.lastMissed.Add(settleTime).Before(start):
		start = s.lastMissed.Add(settleTime)
	}
	if !start.After(now) {
		s.lead(now, next)
	} else if !d.alarm.After(now) || start.Before(d.alarm) {
		d.alarm = start
		s.at(start, func(now time.Time) { s.steer(now, d) })
	}
}

// sizing reports whether the transfer's need is about to be known.
func (t *Transfer) sizing() bool { return t.checking || t.planning && !t.sized }

func (d *dataset) hardlyBegun(need int64) bool { return d.spent*4 < need }

// makeWay passes a lead's turn on to its dataset's newest snapshot.
func (s *Scheduler) makeWay(lead *Transfer) {
	if lead.sized && lead.class == thisRound {
		s.round.giveBack(lead)
	}
	s.supersede(lead)
}

// lead starts a dataset's newest snapshot.
func (s *Scheduler) lead(now time.Time, t *Transfer) {
	d := t.of
	for _, id := range t.Parents {
		if parent := s.byID[id]; parent != nil && !slices.Contains(d.leads, parent) {
			s.dropWaiting(t) // They are deltas against what the site lacks, and say nothing of all that it needs.
		}
	}
	d.leads = append(d.leads, t)
	d.newestSince = time.Time{}
	t.moved = now
	if t.Offered() {
		s.size(t, t.waiting)
	} else {
		s.reclass(t, thisRound, 0)
	}
	s.activate(t)
}

// openGap lets a dataset's queued history start: all of it, or what is older than a snapshot that has just arrived.
func (s *Scheduler) openGap(d *dataset, arrived *Transfer) {
	slices.SortFunc(d.older, byAge)
	n := len(d.older)
	if arrived != nil {
		n, _ = slices.BinarySearchFunc(d.older, arrived, byAge)
	}
	if n > 0 {
		s.gaps = append(s.gaps, d.older[:n:n])
		d.older = d.older[n:]
	}
}

// fillGaps starts the middle snapshots of gaps, as far as there is room.
func (s *Scheduler) fillGaps() {
	for len(s.gaps) > 0 && s.filling < maxFilling {
		gap := slices.DeleteFunc(s.gaps[0], func(t *Transfer) bool { return t.stage != queued })
		s.gaps[0], s.gaps = nil, s.gaps[1:]
		if len(gap) == 0 {
			continue
		}
		middle := len(gap) / 2
		t := gap[middle]
		t.sides = [][]*Transfer{gap[middle+1:], gap[:middle:middle]}
		s.filling++
		s.sequence++
		t.sequence = s.sequence
		s.reclass(t, history, 0)
		s.activate(t)
	}
}
