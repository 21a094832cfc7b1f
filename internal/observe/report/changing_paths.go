package report

import (
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// changingPathsJobs is how many jobs that ran only once are taken for one whose paths keep changing.
	changingPathsJobs = 7
	// overdue is how long a job may take to run again, unless its paths look like those of one night.
	overdue = 8 * 24 * time.Hour
)

var datedPath = regexp.MustCompile(`[0-9]{4}|[0-9]{2}[-_.][0-9]{2}`)

func ofOneNight(s record.Snapshot) bool {
	return s.Abridged() || slices.ContainsFunc(s.Paths, datedPath.Match)
}

// lookBack bounds the snapshots of a dataset that are searched.
const lookBack = 256

// changingPathsAfter returns the time after which a dataset's latest backups are taken to each name other paths, so that no policy can thin them, or nil.
func changingPathsAfter(history catalog.History) *time.Time {
	lone, seen, repeats := map[record.Job]time.Time{}, map[record.Job]bool{}, 0
	for e := range history.Snapshots {
		job := e.Job
		switch {
		case seen[job]:
			delete(lone, job)
			repeats++
		case e.Expired:
		case ofOneNight(history.Lookup(e.ID).Snapshot):
			lone[job] = time.Time{}
		default:
			lone[job] = e.Time.Add(overdue)
		}
		seen[job] = true
		if repeats > 2*len(seen) || repeats+len(seen) == lookBack { // The usual dataset ends the search at once.
			break
		}
	}
	if len(lone) < changingPathsJobs {
		return nil
	}
	return new(slices.SortedFunc(maps.Values(lone), time.Time.Compare)[changingPathsJobs-1])
}
