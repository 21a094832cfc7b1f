package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Jobs returns the newest unexpired snapshot of each of a dataset's jobs, newest first, whether or not
// the job still runs and this site has the snapshot. It reads the whole dataset.
func (sn *Snapshots) Jobs(r kv.Reader, name DatasetName) (jobs []Entry) {
	seen := map[record.Job]bool{}
	for _, e := range sn.newestFirst(r, name, nil) {
		if job := e.Snapshot.Job(); !seen[job] {
			seen[job], jobs = true, append(jobs, e)
		}
	}
	return jobs
}

// JobsAt is record.JobsAt of a dataset's unexpired snapshots. Only those count that match, unless that is nil.
func (sn *Snapshots) JobsAt(r kv.Reader, name DatasetName, now, before time.Time, match func(*record.Snapshot) bool) record.Jobs[Entry] {
	return record.JobsAt(sn.newestFirst(r, name, match), func(e *Entry) *record.Snapshot { return &e.Snapshot }, now, before)
}

func (sn *Snapshots) newestFirst(r kv.Reader, name DatasetName, match func(*record.Snapshot) bool) (all []Entry) {
	for e := range sn.Dataset(r, name.Host, name.Dataset) {
		if !e.Expired && (match == nil || match(&e.Snapshot)) {
			all = append(all, e)
		}
	}
	slices.SortStableFunc(all, func(a, b Entry) int { return cmp.Or(b.Snapshot.Compare(&a.Snapshot), b.ID.Compare(a.ID)) })
	return all
}

// FirstOrder returns the lowest Order of the backups that a host made between two times, or the NextOrder if it made none.
// It reads all the host's snapshots.
func (sn *Snapshots) FirstOrder(r kv.Reader, host string, from, to time.Time) uint64 {
	first := sn.NextOrder(r)
	for e := range sn.Dataset(r, host, "") {
		if s := &e.Snapshot; !s.Imported && s.Order != 0 && !s.Time.Before(from) && !s.Time.After(to) {
			first = min(first, s.Order)
		}
	}
	return first
}
