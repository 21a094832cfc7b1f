package agent

import (
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/timetable"
)

// next returns when the job is to start, or zero.
func (j *keptJob) next(zone *time.Location) time.Time {
	next := j.parsed.Next(j.Since, j.Last, j.Place, zone)
	if !j.Owed.IsZero() && j.Last.Before(j.Since) && j.Owed.Before(next) {
		return j.Owed
	}
	return next
}

// reschedule prepares the job for a schedule. A new window starts no run at once, unless the host would otherwise go without one for a night.
func (j *keptJob) reschedule(to timetable.Schedule, now time.Time, zone *time.Location) {
	if j.parsed != nil && to == j.parsed.Schedule {
		return
	}
	var former time.Time
	if j.parsed != nil && j.parsed.Daily != "" {
		former = j.next(zone)
	}
	if j.parsed == nil || j.parsed.Period() == 0 || now.Sub(j.Last) < api.Night {
		j.Since = now
	}
	j.Place, j.Owed = timetable.Place{}, time.Time{}
	if to.Daily != "" && !j.Last.IsZero() && to.Next(j.Since, j.Last, j.Place, zone).Sub(j.Last) > to.LateAfter() {
		j.Owed = former
	}
}

// followZone takes a change of the host's zone for a new window, so that one which has passed by the new clocks does not count as missed.
// It reports whether there is something to save.
func (j *keptJob) followZone(now time.Time, zone *time.Location) bool {
	_, was := j.Zoned.Zone()
	_, is := j.Zoned.In(zone).Zone()
	known := !j.Zoned.IsZero()
	j.Zoned = now.In(zone)
	if known && was != is && j.parsed != nil && j.parsed.Daily != "" && j.parsed.Zone == "" && now.Sub(j.Last) < api.Night {
		j.Since = now
	}
	return known && was != is
}

// takePlace takes the host's turn from a site, unless it is waiting for the one that it has. A site's order changes as hosts are
// saved, and a rank that has moved up would have passed.
func (j *keptJob) takePlace(place timetable.Place, now time.Time) {
	if j.parsed != nil && j.Place.Hosts > 0 {
		if opens := j.parsed.Next(j.Since, j.Last, timetable.Place{}, clock.HostZone()); !opens.IsZero() && !opens.After(now) {
			return
		}
	}
	j.Place = place
}

// mendClock keeps the times of a clock that was ahead from putting the job off until then. It reports whether it changed them.
func (j *keptJob) mendClock(now time.Time) bool {
	switch {
	case j.Last.Sub(now) > setBack || j.Since.Sub(now) > setBack: // Nobody knows how long ago that was, so a window counts as missed.
		j.Since, j.Last = now.Add(-2*24*time.Hour), time.Time{}
	case j.parsed != nil && j.parsed.Every > 0 && j.Last.After(now):
		j.Last = now
	case j.Since.After(now):
		j.Since = now
	default:
		return false
	}
	return true
}
