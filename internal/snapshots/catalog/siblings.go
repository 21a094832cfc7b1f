package catalog

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Ancestry returns the Ancestors and the Parents, perhaps twice. The first two releases left a parent out
// of the Ancestors if it arrived after this snapshot, as an undeleted one may at a rebuilt site.
func (e *Entry) Ancestry() []record.ID { return slices.Concat(e.Ancestors, e.Snapshot.Parents) }

// Passed looks at no more than passedSearch snapshots, and names at most maxPassed.
const passedSearch, maxPassed = 1000, 16

// Passed returns the Passed of a backup that is being committed.
func (sn *Snapshots) Passed(r kv.Reader, s *record.Snapshot) (ids []record.ID) {
	left, looked, covered := len(s.Parents), 0, map[record.ID]bool{}
	for e := range sn.Dataset(r, s.Host, s.Dataset) { // newest first
		switch {
		case slices.Contains(s.Parents, e.ID):
			left, covered[e.ID] = left-1, true
		case e.Expired() && !covered[e.ID] && !e.Snapshot.Imported:
			ids, covered[e.ID] = append(ids, e.ID), true
		}
		if looked++; left == 0 && len(s.Parents) > 0 || looked == passedSearch || len(ids) == maxPassed {
			break
		}
		for _, id := range e.Ancestors {
			covered[id] = covered[id] || covered[e.ID]
		}
	}
	return ids
}

// previousSearch bounds the snapshots that Previous looks at, since a job with a date in its paths has no earlier one.
const previousSearch = 100

// Previous returns the Previous of a backup that is being committed.
func (sn *Snapshots) Previous(r kv.Reader, s *record.Snapshot) time.Time {
	looked := 0
	for e := range sn.Dataset(r, s.Host, s.Dataset) { // newest first, and imports last
		if looked++; looked > previousSearch || e.Snapshot.Imported {
			break
		}
		if e.Snapshot.Job() == s.Job() && !s.Alternates(&e.Snapshot) {
			return lastBetween(r, &e.Snapshot, s.Time)
		}
	}
	return time.Time{}
}

// lastBetween returns the date of a job's last known snapshot, or a later one if the dataset may have had one since that has been freed.
// Of that only the hour is known, and not the job.
func lastBetween(r kv.Reader, known *record.Snapshot, now time.Time) time.Time {
	last := known.Time
	for middle := range freedHoursFrom(r, DatasetName{known.Host, known.Dataset}, known.Time) {
		if begin := middle.Truncate(time.Hour); !begin.After(now) {
			last = slices.MaxFunc([]time.Time{begin, known.Time.Add(time.Second)}, time.Time.Compare)
		}
	}
	return last
}

// Siblings returns the heads that were made apart from e, which has none unless it is a head itself.
func (sn *Snapshots) Siblings(r kv.Reader, e *Entry) (ids []record.ID) {
	if !e.Head || !sn.Forked(r, e.Snapshot.Host, e.Snapshot.Dataset) {
		return nil
	}
	lookup := func(id record.ID) Entry {
		found, _ := sn.Lookup(r, id)
		return found
	}
	for _, head := range sn.Heads(r, e.Snapshot.Host, e.Snapshot.Dataset) {
		if Apart(e, &head, lookup) {
			ids = append(ids, head.ID)
		}
	}
	return ids
}

// Apart reports whether two heads of a dataset are siblings: two backups, at two sites, of which
// neither builds on the other or has passed it by. One site has several heads after backups that overlap, or an undelete.
// lookup gives the zero Entry for a snapshot that is unknown.
func Apart(a, b *Entry, lookup func(record.ID) Entry) bool {
	if a.Snapshot.Origin == b.Snapshot.Origin || a.Snapshot.Key == b.Snapshot.Key && !a.Snapshot.Key.IsZero() {
		return false
	}
	if a.Snapshot.Order > b.Snapshot.Order {
		a, b = b, a
	}
	seen := map[record.ID]bool{}
	for todo := append(b.Ancestry(), b.Snapshot.Passed...); len(todo) > 0; todo = todo[1:] {
		if id := todo[0]; id == a.ID {
			return false
		} else if !seen[id] {
			seen[id] = true
			if e := lookup(id); e.Snapshot.Order > a.Snapshot.Order {
				todo = append(append(todo, e.Ancestry()...), e.Snapshot.Passed...)
			}
		}
	}
	return true
}
