package report

import (
	"regexp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// pile is how many jobs that ran only once are taken for one whose paths keep changing.
	pile = 7
	// overdue is how long a job may take to run again, unless its paths look like those of one night.
	overdue = 8 * 24 * time.Hour
)

var datedPath = regexp.MustCompile(`[0-9]{4}|[0-9]{2}[-_.][0-9]{2}`)

// lookBack bounds the snapshots of a dataset that are searched.
const lookBack = 256

// pilesUp reports whether a dataset's latest backups each name other paths, so that no policy can thin them.
func pilesUp(history catalog.History, now time.Time) bool {
	lone, seen, repeats := map[record.Job]bool{}, map[record.Job]bool{}, 0
	for e := range history.Snapshots {
		s, job := &e.Snapshot, e.Snapshot.Job()
		if seen[job] {
			delete(lone, job)
			repeats++
		} else if !e.Expired && (s.Abridged() || slices.ContainsFunc(s.Paths, datedPath.Match) || now.Sub(s.Time) > overdue) {
			lone[job] = true
		}
		seen[job] = true
		if repeats > 2*len(seen) || repeats+len(seen) == lookBack { // The usual dataset ends the search at once.
			break
		}
	}
	return len(lone) >= pile
}
