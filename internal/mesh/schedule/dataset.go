package schedule

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	// A job's newest snapshot waits for an earlier one that is well under way, or it would fetch
	// most of that one's changes again. It stops waiting if nothing of that has arrived for stallTime.
	stallTime = 10 * time.Second
	// A dataset stops waiting for a snapshot of which nothing has arrived between two looks that are stuckTime apart.
	stuckTime = 30 * time.Second
	// After a cut the catalog arrives oldest first, a round trip at a time. So a dataset with several
	// missed snapshots waits until none of any dataset has come for settleTime, or formingTime has passed.
	settleTime, formingTime = 400 * time.Millisecond, 3 * time.Second
	// maxFilling bounds the superseded snapshots that are fetched at once: enough
	// to hide their round trips, and few enough that each ends soon. One that has added
	// less than smallNeed is nearly all round trips, so smallPerSlot of those count as one.
	maxFilling, smallPerSlot = 256, 4
)

// Dataset names a line of snapshots.
type Dataset struct{ Host, Name string }

// dataset is what the site lacks of one.
//
// The newest snapshot of each of its jobs goes first. The rest is history, which is filled in by halving:
// the middle of a gap first, and then the two gaps that this leaves, side by side. So n snapshots take log n
// steps, and each is fetched between its nearest listed neighbours, which hold all that it shares with any other.
type dataset struct {
	name Dataset
	jobs map[record.Job]*job
	// current are those with snapshots ahead, and leading those that have one under way or about to be.
	current orderedSet[*job]
	leading set[*job]
	// older are the queued snapshots that are in no gap yet.
	older []*Transfer
}

// join adds a transfer to its dataset.
func (s *Scheduler) join(now time.Time, t *Transfer) {
	d := s.datasets.get(t.Dataset)
	if d == nil {
		d = &dataset{name: t.Dataset, jobs: map[record.Job]*job{}, leading: set[*job]{}}
		s.datasets.put(t.Dataset, d)
	}
	if d.jobs[t.Job] == nil {
		d.jobs[t.Job] = &job{name: t.Job, in: d}
	}
	t.of = d.jobs[t.Job]
	t.of.pending++
	if t.Ahead {
		s.putAhead(now, t)
	}
}

// part takes a transfer that is over out of its dataset. Only one that is listed makes history of those before it.
func (s *Scheduler) part(t *Transfer, listed bool) {
	j, d := t.of, t.of.in
	j.pending--
	if j.pending == 0 {
		delete(d.jobs, j.name)
	}
	if len(d.jobs) == 0 {
		s.datasets.delete(d.name)
	}
	if i := slices.Index(j.ahead, t); i >= 0 && listed {
		for _, earlier := range j.ahead[:i] {
			earlier.Ahead = false
		}
		j.keepAhead(j.ahead[i+1:])
	} else if i >= 0 {
		j.keepAhead(slices.Delete(j.ahead, i, i+1))
	}
	if !slices.Contains(j.leads, t) {
		return
	}
	j.spent, j.switched = 0, false
	s.leave(t)
	if !listed {
		return
	}
	if t.Cumulative {
		s.endStep(j, t)
	}
	for _, earlier := range slices.Clone(j.leads) {
		if byAge(earlier, t) < 0 {
			s.supersede(earlier)
		}
	}
	s.openGap(d, t)
}

// enqueue hands transfers to their datasets, which start them in due course.
func (s *Scheduler) enqueue(now time.Time, transfers ...*Transfer) {
	for _, t := range transfers {
		s.parked.delete(t)
		if t.class == urgent {
			s.activate(t)
		} else {
			t.stage = queued
		}
	}
	for _, t := range transfers {
		s.elect(t.of)
		if t.of.newest == t && t.stage == queued {
			t.of.in.leading[t.of] = struct{}{} // before another job is steered, and finds that none leads
		} else if t.stage == queued {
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
	t.of.in.older = append(t.of.in.older, t)
}

// leave takes a transfer out of the place that it had, and starts what waited for it there.
func (s *Scheduler) leave(t *Transfer) {
	t.asleep = false
	s.release(t)
	if t.of != nil {
		t.of.leads = slices.DeleteFunc(t.of.leads, func(lead *Transfer) bool { return lead == t })
	}
	s.openSides(t)
}

// openSides lets the history on both sides of a snapshot start.
func (s *Scheduler) openSides(t *Transfer) {
	if t.sides != nil {
		s.gaps = append(s.gaps, t.sides...)
		t.sides = nil
		s.filling -= t.slotShare()
	}
}

// passStuck starts what waits for snapshots that get nowhere, although their links work. They go on beside it.
func (s *Scheduler) passStuck(now time.Time) {
	for _, t := range s.byID.all() {
		wasStuck := t.stuck
		served := slices.ContainsFunc(t.holders, func(site string) bool { return !s.Link(site).failing })
		t.stuck = t.stage == active && (t.checking || t.segments.len() > 0 && (t.waiting == 0 || !served))
		if wasStuck && t.stuck && !t.asleep {
			s.leave(t)
			s.steer(now, t.of)
		}
	}
}

// openGap lets a dataset's queued history start: all of it, or what is older than a snapshot that
// has just arrived. The history of another job that leads then waits for that one's own.
func (s *Scheduler) openGap(d *dataset, arrived *Transfer) {
	var gap []*Transfer
	d.older = slices.DeleteFunc(d.older, func(t *Transfer) bool {
		_, leading := d.leading[t.of]
		opens := arrived == nil || byAge(t, arrived) < 0 && (t.of == arrived.of || !leading)
		if opens {
			gap = append(gap, t)
		}
		return opens
	})
	if len(gap) > 0 {
		slices.SortFunc(gap, byAge)
		s.gaps = append(s.gaps, slices.Compact(gap))
	}
}

// slotShare is what the transfer counts in Scheduler.filling.
func (t *Transfer) slotShare() int {
	if t.Cost < smallNeed {
		return 1
	}
	return smallPerSlot
}

// fillGaps starts the middle snapshots of gaps, as far as there is room. It shelves those that are stranded.
func (s *Scheduler) fillGaps() {
	for len(s.gaps) > 0 && s.filling < maxFilling*smallPerSlot {
		gap := slices.DeleteFunc(s.gaps[0], func(t *Transfer) bool {
			if t.stage == queued && t.of.newest != t && s.stranded(s.swept, t) {
				t.stage = resting
				s.shelved.add(t)
			}
			return t.stage != queued || t.of.newest == t
		})
		s.gaps[0], s.gaps = nil, s.gaps[1:]
		if len(gap) == 0 {
			continue
		}
		middle := len(gap) / 2
		t := gap[middle]
		if h := s.holdOnHistory(t); h != nil {
			h.gaps = append(h.gaps, gap)
			continue
		}
		t.sides = [][]*Transfer{gap[middle+1:], gap[:middle:middle]}
		s.filling += t.slotShare()
		s.sequence++
		t.sequence = s.sequence
		s.reclass(t, history, 0)
		s.activate(t)
	}
}
