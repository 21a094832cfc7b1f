package report

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// lookBack bounds the unexpired snapshots of a dataset that are searched for other jobs.
const lookBack = 256

// current is what a dataset is judged by.
type current struct {
	// snapshots are its heads, whether or not they have reached this site, and
	// the newest of each job that has shared it lately. The newest comes first.
	snapshots []*catalog.Entry
	heads     int
	// due are those whose age makes the dataset late: of each job that still runs, the one with the last date.
	due []*catalog.Entry
	// trashed is the newest snapshot, if all have expired.
	trashed catalog.Entry
}

// currentOf looks back over the given span before the newest snapshot.
func currentOf(history catalog.History, span time.Duration) (c current) {
	recent, covered := []*catalog.Entry{}, map[record.ID]bool{}
	for e := range history.Snapshots {
		if len(recent) > 0 && (len(recent) == lookBack || recent[0].Snapshot.Time.Sub(e.Snapshot.Time) > span) {
			break
		}
		if !e.Expired || covered[e.ID] {
			for _, id := range e.Ancestors {
				covered[id] = true
			}
		}
		if !e.Expired {
			recent = append(recent, &e)
		} else if c.trashed.ID.IsZero() {
			c.trashed = e
		}
	}
	for _, id := range history.Heads {
		if !slices.ContainsFunc(recent, func(e *catalog.Entry) bool { return e.ID == id }) {
			recent = append(recent, new(history.Lookup(id)))
		}
	}

	jobs := map[record.Job]*catalog.Entry{}
	for i, e := range recent {
		job := e.Snapshot.Job()
		// The catalog's heads are those among the listed snapshots, so they ignore what is on its way.
		head := i == 0 || !covered[e.ID] && !e.Snapshot.Imported && (e.Head || !e.Listed)
		if head {
			c.heads++
		}
		if head || jobs[job] == nil && !e.Snapshot.Imported {
			c.snapshots = append(c.snapshots, e)
		}
		if jobs[job] == nil || head && e.Snapshot.Time.After(jobs[job].Snapshot.Time) {
			jobs[job] = e
		}
	}
	// A job runs beside the newest if that one also ran before it. Otherwise the host has changed its paths.
	for job, e := range jobs {
		first := recent[0].Snapshot.Job()
		earlier := recent[slices.Index(recent, e):]
		if job == first || slices.ContainsFunc(earlier, func(e *catalog.Entry) bool { return e.Snapshot.Job() == first }) {
			c.due = append(c.due, e)
		}
	}
	return c
}
