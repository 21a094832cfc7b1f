package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Jobs returns the newest unexpired snapshot of each of a dataset's current jobs, and then of its idle ones, whether
// or not this site has it. Only those count that match, unless that is nil. It reads the whole dataset.
func (c *Catalog) Jobs(r kv.Reader, name DatasetName, now time.Time, match func(*record.Snapshot) bool) []Entry {
	jobs := c.JobsAt(r, name, now, time.Time{}, match)
	return append(jobs.Current, jobs.Idle...)
}

// JobsAt is record.JobsAt of a dataset's unexpired snapshots. Only those count that match, unless that is nil.
func (c *Catalog) JobsAt(r kv.Reader, name DatasetName, now, before time.Time, match func(*record.Snapshot) bool) record.Jobs[Entry] {
	var all []Entry
	for e := range c.Dataset(r, name.Host, name.Dataset) {
		if !e.Expired && (match == nil || match(&e.Snapshot)) {
			all = append(all, e)
		}
	}
	slices.SortStableFunc(all, func(a, b Entry) int { return cmp.Or(b.Snapshot.Compare(&a.Snapshot), b.ID.Compare(a.ID)) })
	return record.JobsAt(all, func(e *Entry) *record.Snapshot { return &e.Snapshot }, now, before)
}

// FirstOrder returns the lowest Order of the backups that a host made between two times, or the NextOrder if it made none.
// It reads all the host's snapshots.
func (c *Catalog) FirstOrder(r kv.Reader, host string, from, to time.Time) uint64 {
	first := c.NextOrder(r)
	for e := range c.Dataset(r, host, "") {
		if s := &e.Snapshot; !s.Imported && s.Order != 0 && !s.Time.Before(from) && !s.Time.After(to) {
			first = min(first, s.Order)
		}
	}
	return first
}
