package retention

import (
	"slices"
	"time"
)

// The floor is a rule about gaps. A policy may expire a snapshot only if that leaves no gap of more than
// a week among the snapshots of the last five weeks, and none of more than twelve weeks among those of the last year.
//
// A snapshot is only ever given up for an earlier one, so no later backup can stand in for a good one. A gap is
// measured up to the next snapshot that is left, so it includes all that were given up before, though they have been freed.
// journal/retention-floor.md has the argument, and the design that this was compared with.

const (
	day  = 24 * time.Hour
	week = 7 * day
	year = 366 * day
)

// tier is one line of the floor's promise.
type tier struct {
	// A gap may be no wider than gap, until the snapshot that ends it is older than period.
	gap, period time.Duration
	// exact means that a gap ends at the last snapshot in it, if that is known, and not at the next. A weekly policy then
	// needs no help although its snapshots are a few minutes over a week apart. The widest tier is not exact, so that
	// it keeps nothing for longer than gap and period together, even across a long pause.
	exact  bool
	reason string
}

var tiers = []tier{
	{gap: week, period: 5 * week, exact: true, reason: "floor: one a week for five weeks"},
	{gap: 12 * week, period: year, reason: "floor: one in twelve weeks for a year"},
}

// overrun is how much wider an exact gap may be up to the next snapshot. No record tells of
// snapshots that were freed before the next backup, so a step that looks empty may have had some.
const overrun = day + 3*time.Hour

// covers reports whether a kept snapshot can stand in for all up to next, from which the step leads back.
func (t tier) covers(rung *candidate, s step, next *candidate) bool {
	return near(rung, next, t.gap) || t.exact && s.direct && near(rung, s.to, t.gap) && near(rung, next, t.gap+overrun)
}

// maxRungs is how many kept ancestors are tried in a snapshot's place. Trying too few can only keep more.
const maxRungs = 8

// step leads back from a snapshot to a nearest ancestor that counts and is of the grade.
type step struct {
	to *candidate
	// direct means that the records show the job to have made no snapshot of the grade in between, not even a forgotten one.
	direct bool
}

// keepFloor keeps what the floor needs in a series, given newest first, besides what has a reason to stay already.
func keepFloor(series []*candidate, now time.Time) {
	age := floorAges(series, now)
	for i, grade := range grades {
		if slices.ContainsFunc(series, func(c *candidate) bool { return slices.IndexFunc(grades, c.flaws.within) == i }) {
			closeGaps(series, grade, age)
		}
	}
}

// closeGaps applies the floor to the snapshots of one grade, from the oldest.
func closeGaps(series []*candidate, grade flaws, age func(*candidate) time.Duration) {
	steps, followed := map[*candidate][]step{}, ancestorsOf(series, func(c *candidate) bool { return !c.Expired() })
	rungs := map[*candidate][]*candidate{} // each one's kept ancestors, the nearest first
	for _, c := range slices.Backward(series) {
		steps[c] = stepsBack(c, grade, steps)
		if c.Expired() || !c.flaws.within(grade) && followed[c] {
			continue
		}
		var mine []*candidate
		for _, s := range steps[c] {
			if s.to.neighbours = append(s.to.neighbours, c.ID); !c.flaws.within(grade) {
				s.to.keepForFloor("floor: the last good one of its branch")
			}
			for _, t := range tiers {
				if s.to.kept() || age(c) > t.period+skew {
					continue
				}
				if i := slices.IndexFunc(rungs[s.to], func(rung *candidate) bool { return t.covers(rung, s, c) }); i >= 0 {
					s.to.neighbours = append(s.to.neighbours, rungs[s.to][i].ID)
				} else {
					s.to.keepForFloor(t.reason)
				}
			}
			if mine = append(mine, rungs[s.to]...); s.to.kept() {
				mine = append(mine, s.to)
			}
		}
		slices.SortFunc(mine, func(a, b *candidate) int { return a.place - b.place })
		mine = slices.Compact(mine)
		rungs[c] = mine[:min(len(mine), maxRungs)]
	}
}

func (c *candidate) keepForFloor(reason string) {
	if !c.kept() {
		c.reasons, c.floor = []string{reason}, true
	}
}

// stepsBack returns the steps from c, given those from its ancestors.
func stepsBack(c *candidate, grade flaws, known map[*candidate][]step) (steps []step) {
	places := map[*candidate]int{}
	add := func(to *candidate, direct bool) {
		if i, seen := places[to]; seen {
			steps[i].direct = steps[i].direct && direct
		} else {
			places[to], steps = len(steps), append(steps, step{to, direct})
		}
	}
	for _, a := range c.ancestors {
		direct := c.Snapshot.CameNextAfter(&a.Snapshot) && !a.Snapshot.Imported // No record tells which imports there have been.
		if a.counts && a.flaws.within(grade) {
			add(a, direct)
			continue
		}
		for _, s := range known[a] {
			add(s.to, direct && s.direct && !a.flaws.within(grade))
		}
	}
	return steps
}

// near reports whether two snapshots are known to have been made at most so far apart. Their dates mislead if a clock was
// wrong, and their arrivals if this site was down, cut off or rebuilt, so both must agree. An import has only the date
// that an operator gave it, and is near no backup.
func near(a, b *candidate, gap time.Duration) bool {
	return a.Snapshot.Imported == b.Snapshot.Imported && b.Snapshot.Time.Sub(a.Snapshot.Time).Abs() <= gap &&
		(a.Snapshot.Imported || (b.Arrived-a.Arrived).Abs() <= gap)
}

// floorAges returns how old each snapshot of a series is at least. That is the site's running time since it arrived,
// which no wrong date can hurry. It stops at the job's last backup, so a host that has stopped keeps all that it has.
// That backup may have arrived long after it was made, so the age is also no more than the dates say, unless those are in the future.
//
// An import was old when it arrived. Its age is counted up to the earliest date that any clock gives for the job's latest arrival.
func floorAges(series []*candidate, now time.Time) func(*candidate) time.Duration {
	var latest, lastBackup time.Duration
	var newest, lastDate time.Time
	for _, c := range series {
		if !c.Expired() && !c.Snapshot.Imported {
			lastBackup = max(lastBackup, c.Arrived)
			if !c.future && c.Snapshot.Time.After(lastDate) {
				lastDate = c.Snapshot.Time
			}
		}
		if !c.Expired() {
			if latest = max(latest, c.Arrived); c.Snapshot.Time.After(newest) {
				newest = c.Snapshot.Time
			}
		}
	}
	dates := []time.Time{now, newest}
	for _, c := range series {
		committed := c.Snapshot.Time
		if c.Snapshot.Imported {
			committed = c.Snapshot.ImportedAt
		}
		if !c.Expired() && !committed.IsZero() {
			dates = append(dates, committed.Add(latest-c.Arrived))
		}
	}
	present := slices.MinFunc(dates, time.Time.Compare)
	return func(c *candidate) time.Duration {
		switch {
		case c.Snapshot.Imported:
			return present.Sub(c.Snapshot.Time)
		case c.future:
			return lastBackup - c.Arrived
		}
		return min(lastBackup-c.Arrived, lastDate.Sub(c.Snapshot.Time))
	}
}
