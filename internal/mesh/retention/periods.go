package retention

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
)

// byEitherTime yields what a calendar rule keeps of a series, each with the name of its period.
// wanted is asked of each period's stand-in, which it gets with its number, from zero.
//
// The rule goes by the dates of the commits. A period in which backups began also gets one of those, unless the
// rule has kept one already. So a job that starts at the same time each night keeps every night, whenever it ends.
// A host tells when it began, but can only add to what is kept.
func byEitherTime(period api.Period, series []dated, wanted func(int, dated) bool) iter.Seq2[dated, string] {
	return func(yield func(dated, string) bool) {
		begunIn := map[string]bool{} // the periods in which a kept snapshot began
		n := 0
		for c, rule := range standIns(period, series) {
			if wanted(n, c) {
				if begunIn[bucket(period, c.atStart().date)] = true; !yield(c, rule) {
					return
				}
			}
			n++
		}
		n = 0
		for c, rule := range standIns(period, byStart(series)) {
			if period != api.Last && wanted(n, c) && !begunIn[bucket(period, c.date)] && !yield(c, rule+" (by its start)") {
				return
			}
			n++
		}
	}
}

// atStart returns the snapshot with the date on which its backup began, if it records that.
func (c dated) atStart() dated {
	if started := c.Snapshot.Started; !started.IsZero() {
		c.date = c.date.Add(started.Sub(c.Snapshot.Time))
	}
	return c
}

// byStart returns a series with the dates on which its backups began, the latest first.
func byStart(series []dated) []dated {
	starts := make([]dated, len(series))
	for i, c := range series {
		starts[i] = c.atStart()
	}
	slices.SortStableFunc(starts, func(a, b dated) int { return b.date.Compare(a.date) })
	return starts
}

// standIns yields the newest snapshot of each period, with a name for that, and
// then the oldest of all, so that a young dataset reaches back as far as it can.
func standIns(period api.Period, series []dated) iter.Seq2[dated, string] {
	return func(yield func(dated, string) bool) {
		last := ""
		for i, c := range series {
			name := bucket(period, c.date)
			switch {
			case period == api.Last:
				name = string(period)
			case name != last:
				last, name = name, string(period)+" "+name
			case i == len(series)-1:
				name = "oldest " + string(period)
			default:
				continue
			}
			if !yield(c, name) {
				return
			}
		}
	}
}
