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
	type history struct {
		record.Job
		record.Machine
	}
	seen, all := map[history]bool{}, slices.Collect(sn.Dataset(r, name.Host, name.Dataset))
	slices.SortFunc(all, func(a, b Entry) int { return cmp.Or(b.Snapshot.Compare(&a.Snapshot), b.ID.Compare(a.ID)) })
	cloned := Cloned(all)
	for _, e := range all {
		own := history{Job: e.Snapshot.Job()}
		if cloned { // Each machine has a newest one of its own.
			own.Machine = e.Snapshot.Machine
		}
		if !e.Expired() && !seen[own] {
			seen[own], seen[history{Job: own.Job}], jobs = true, true, append(jobs, e)
		}
	}
	return jobs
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
