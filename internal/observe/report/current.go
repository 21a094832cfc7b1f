package report

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// current is what a dataset is judged by.
type current struct {
	// snapshots are its heads, whether or not they have reached this site, and
	// the newest of each job that has shared it lately. The newest comes first.
	snapshots []*catalog.Entry
	// heads counts the first head, and those that are siblings of a newer one.
	heads int
	// due are those whose age makes the dataset late: of each job that still runs, the one with the last date.
	due []*catalog.Entry
	// cloned means that each machine has a history of its own. snapshots then has the newest of each.
	cloned bool
	// trashed is the newest snapshot, if all have expired.
	trashed *catalog.Entry
}

// currentOf reads only the snapshots of the last days. A job that ran just once counts for twice the time
// within which backups are expected, and one that ran regularly for record.JobSpan beyond that.
func currentOf(history catalog.History, within time.Duration, now time.Time) (c current) {
	var newest time.Time
	var trashed record.ID
	// Of recent, only the heads and the newest of each job are loaded. The others have what their outlines tell.
	recent, covered, loaded := []*catalog.Entry{}, map[record.ID]bool{}, map[record.Job]bool{}
	oldest := map[record.Job]debut{}
	var turns []record.Job // the job of each snapshot, the newest first
	for o := range history.Snapshots {
		if len(recent) == 0 {
			newest = slices.MinFunc([]time.Time{o.Time, now}, time.Time.Compare)
		} else if newest.Sub(o.Time) > record.JobSpan+2*within {
			break
		}
		oldest[o.Job] = debut{o.ID, len(recent)}
		turns = append(turns, o.Job)
		if !o.Expired || covered[o.ID] {
			for _, id := range o.Ancestors {
				covered[id] = true
			}
		}
		switch {
		case o.Expired:
			trashed = cmp.Or(trashed, o.ID)
		case !loaded[o.Job] || !covered[o.ID]:
			loaded[o.Job], recent = true, append(recent, new(history.Lookup(o.ID)))
		default:
			recent = append(recent, &catalog.Entry{ID: o.ID, Snapshot: record.Snapshot{MadeBy: o.Job, Time: o.Time}})
		}
	}
	recent = withOlderHeads(history, recent)
	if len(recent) == 0 && !trashed.IsZero() {
		c.trashed = new(history.Lookup(trashed))
	}

	var heads []*catalog.Entry
	jobs, runs := map[record.Job]*catalog.Entry{}, map[record.Job]int{}
	current := record.CurrentJobs(recent, func(e **catalog.Entry) *record.Snapshot { return &(*e).Snapshot }, now)
	for i, e := range recent {
		job := e.Snapshot.Job()
		// The catalog's heads are those among the listed snapshots, so they ignore what is on its way.
		head := i == 0 || !covered[e.ID] && !e.Snapshot.Imported && (e.Head || !e.Listed())
		if head {
			if i == 0 || slices.ContainsFunc(heads, func(newer *catalog.Entry) bool { return catalog.Apart(newer, e, history.Lookup) }) {
				c.heads++
			}
			heads = append(heads, e)
		}
		runs[job]++
		if head || slices.Contains(current, e) && !e.Snapshot.Imported {
			c.snapshots = append(c.snapshots, e)
		}
		if jobs[job] == nil || head && e.Snapshot.Time.After(jobs[job].Snapshot.Time) {
			jobs[job] = e
		}
	}
	c.due = dueJobs(history, recent, jobs, oldest, slices.Compact(turns), func(e *catalog.Entry) (regular, fresh bool) {
		return runs[e.Snapshot.Job()] > 1 || ranBefore(e), newest.Sub(e.Snapshot.Time) <= 2*within
	})
	return c
}

// dueJobs returns the last snapshot of each job that should still run.
// A job runs beside the newest, unless that one is seen to have begun after it. Then the host has changed its paths.
// So it has if any job that began later has the same recipe, and one of its sources.
func dueJobs(history catalog.History, recent []*catalog.Entry, jobs map[record.Job]*catalog.Entry, oldest map[record.Job]debut, turns []record.Job,
	weigh func(*catalog.Entry) (regular, fresh bool),
) (due []*catalog.Entry) {
	for job, e := range jobs {
		first := recent[0].Snapshot.Job()
		if job == first {
			due = append(due, e)
			continue
		}
		at := slices.Index(recent, e)
		regular, fresh := weigh(e)
		beside := (regular || fresh) && oldest[first].mayPrecede(history, recent, e) || regular && leftBehind(recent, jobs, oldest, e)
		tookOver := func(newer *catalog.Entry) bool {
			return newer.Snapshot.SameRecipe(&e.Snapshot) && oldest[newer.Snapshot.Job()].newer <= at &&
				slices.ContainsFunc(e.Snapshot.Paths, func(source []byte) bool { return api.Overlaps(&newer.Snapshot, string(source)) })
		}
		if beside && !slices.ContainsFunc(recent[:at], tookOver) && !stoodIn(turns, &e.Snapshot, &recent[0].Snapshot) {
			due = append(due, e)
		}
	}
	return due
}

// leftBehind reports whether no later job has taken over from that of e, while one that ran beside it has gone on, perhaps with other paths.
func leftBehind(recent []*catalog.Entry, jobs map[record.Job]*catalog.Entry, oldest map[record.Job]debut, e *catalog.Entry) bool {
	at := slices.Index(recent, e)
	lastOfEachJob := func(entries []*catalog.Entry) []*catalog.Entry {
		return slices.DeleteFunc(slices.Clone(entries), func(other *catalog.Entry) bool { return jobs[other.Snapshot.Job()] != other })
	}
	older, goesOn := lastOfEachJob(recent[at+1:]), false
	for _, newer := range lastOfEachJob(recent[:at]) {
		takesOver := func(from *catalog.Entry) bool {
			return newer.Snapshot.Continues(&from.Snapshot) || takesIn(&newer.Snapshot, &from.Snapshot)
		}
		beganBefore := oldest[newer.Snapshot.Job()].newer > at
		if !beganBefore && takesOver(e) {
			return false
		}
		goesOn = goesOn || beganBefore || slices.ContainsFunc(older, takesOver)
	}
	return goesOn
}

func withOlderHeads(history catalog.History, recent []*catalog.Entry) []*catalog.Entry {
	for _, id := range history.Heads {
		if !slices.ContainsFunc(recent, func(e *catalog.Entry) bool { return e.ID == id }) {
			recent = append(recent, new(history.Lookup(id)))
		}
	}
	return recent
}

// stoodIn reports whether a job only took the place of the present one for a while, with
// a few paths more or fewer. That is what a wildcard does when a name comes and goes.
func stoodIn(turns []record.Job, job, present *record.Snapshot) bool {
	at := slices.Index(turns, job.Job())
	after := turns[at+1:]
	return slices.Contains(after, present.Job()) && !slices.Contains(after, job.Job()) && (namesAllOf(job, present) || namesAllOf(present, job))
}

func namesAllOf(s, other *record.Snapshot) bool {
	return !slices.ContainsFunc(other.Paths, func(path []byte) bool {
		return !slices.ContainsFunc(s.Paths, func(own []byte) bool { return bytes.Equal(own, path) })
	})
}

// debut is the oldest snapshot of a job that is still known, even if it has expired.
type debut struct {
	// id is zero if the job has none in the last days.
	id record.ID
	// newer counts the unexpired snapshots after it.
	newer int
}

// mayPrecede reports whether the job, which made the first of recent, may have run before e.
func (d debut) mayPrecede(history catalog.History, recent []*catalog.Entry, e *catalog.Entry) bool {
	return d.newer > slices.Index(recent, e) || !d.id.IsZero() && ranBefore(new(history.Lookup(d.id))) && !takesIn(&recent[0].Snapshot, &e.Snapshot)
}

// ranBefore reports whether the job of e is known to have made an earlier backup, which may be gone by now.
func ranBefore(e *catalog.Entry) bool {
	if old := e.Snapshot.Old(); old != nil {
		return old.Turnover > 1
	}
	return len(e.Verdict.Compared) > 0
}

// takesIn reports whether s has all the paths of old, as when a wildcard has come to match one more name.
func takesIn(s, old *record.Snapshot) bool {
	return !s.Abridged() && !slices.ContainsFunc(old.Paths, func(path []byte) bool { return !api.Encloses(s, string(path)) })
}
