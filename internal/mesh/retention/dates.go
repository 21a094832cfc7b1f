package retention

import (
	"math"
	"slices"
	"time"
)

// skew is how far clocks may disagree before a date is doubted.
const skew = time.Hour

// dating is what a snapshot's ancestry says of its date. Neither the trash nor the future has a say.
type dating struct {
	// future means dated after now. Such snapshots compete only with each other.
	future bool
	// behind means dated before an ancestor, and ahead after a descendant. Either of the two may be the wrong one.
	behind, ahead bool
	// corrected is the snapshot's time, moved forwards past its ancestors if it is behind.
	corrected time.Time
	// witness is the one with the latest date among it and its ancestors, and latest the one with the latest corrected date.
	witness, latest *candidate
}

func (c *candidate) hasSay() bool { return !c.future && !c.Expired() }

// examineDates fills in the dating of a series, given newest first.
func (p *planner) examineDates(all []*candidate) {
	for _, c := range slices.Backward(all) {
		c.future, c.corrected = c.Snapshot.Time.After(p.now.Add(skew)), c.Snapshot.Time
		for _, a := range c.ancestors {
			c.witness, c.latest = laterOf(c.witness, a.witness), laterOf(c.latest, a.latest)
		}
		if !c.hasSay() {
			continue
		}
		if c.behind = c.witness != nil && c.corrected.Before(c.witness.corrected.Add(-skew)); c.behind {
			// It keeps its distance from the one before, by their dates or by the time that passed here between the two.
			c.corrected = c.latest.corrected.Add(max(0, c.Arrived-c.latest.Arrived, c.Snapshot.Time.Sub(c.latest.Snapshot.Time)))
		} else {
			c.witness = laterOf(c.witness, c)
		}
		c.latest = c
	}
	earliest := map[*candidate]time.Time{} // the earliest date among each one's descendants
	for _, c := range all {
		date, known := earliest[c]
		c.ahead = known && date.Before(c.Snapshot.Time.Add(-skew))
		if c.hasSay() && (!known || c.Snapshot.Time.Before(date)) {
			date, known = c.Snapshot.Time, true
		}
		for _, a := range c.ancestors {
			if other, ok := earliest[a]; known && (!ok || date.Before(other)) {
				earliest[a] = date
			}
		}
	}
}

func laterOf(a, b *candidate) *candidate {
	if a == nil || b != nil && b.corrected.After(a.corrected) {
		return b
	}
	return a
}

// dated is a snapshot under one reading of the dates, in the policy's zone.
type dated struct {
	*candidate
	date time.Time
}

// timelines returns the snapshots that count, newest first, once for each way to read their dates. Where dates
// contradict the ancestry nobody can tell which are wrong, so a snapshot stays if any reading keeps it.
func (p *planner) timelines(all []*candidate) (lines [][]dated) {
	read := func(corrected bool, takes func(*candidate) bool) {
		for _, zone := range p.zones {
			var line []dated
			for _, c := range all {
				date := c.Snapshot.Time
				if corrected {
					date = c.corrected
				}
				if c.counts && takes(c) {
					line = append(line, dated{c, date.In(zone)})
				}
			}
			slices.SortStableFunc(line, func(a, b dated) int { return b.date.Compare(a.date) })
			lines = append(lines, line)
		}
	}
	read(false, func(c *candidate) bool { return c.future })
	read(false, func(c *candidate) bool { return !c.future })
	if slices.ContainsFunc(all, func(c *candidate) bool { return c.behind }) {
		read(false, func(c *candidate) bool { return !c.future && !c.behind })
		read(false, func(c *candidate) bool { return !c.future && !c.ahead })
		read(true, func(c *candidate) bool { return !c.future })
	}
	return lines
}

// runningAge returns a measure of age by the site's own count of time. An import
// arrived long after it was made, so its age goes by that of the oldest backup.
func (p *planner) runningAge(series []dated) func(dated) time.Duration {
	var oldest dated
	for _, c := range series {
		if !c.Snapshot.Imported {
			oldest = c
		}
	}
	return func(c dated) time.Duration {
		switch {
		case !c.Snapshot.Imported:
			return p.elapsed - c.Arrived
		case oldest.candidate == nil:
			return math.MaxInt64
		}
		return oldest.date.Add(p.elapsed - oldest.Arrived).Sub(c.date)
	}
}
