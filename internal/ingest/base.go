package ingest

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// sameJob returns the snapshot that a backup of this job should build on. Two jobs may
// share a dataset, and the dataset's newest is then the other's as often as not.
// A host whose last backup was partial is likely to carry files from its base, so it gets the job's newest.
func (in *Service) sameJob(r kv.Reader, s *record.Snapshot, preferred record.ID) record.ID {
	if e, _ := in.Catalog.Lookup(r, preferred); e.Visible() && e.Snapshot.Host == s.Host && e.Snapshot.Dataset == s.Dataset && e.Snapshot.Omitted == 0 {
		return preferred
	}
	for e := range in.Catalog.Dataset(r, s.Host, s.Dataset) {
		if e.Visible() && e.Snapshot.Job() == s.Job() && !e.Snapshot.OfCloneOf(s.Machine) {
			return e.ID
		}
	}
	return record.ID{}
}

// followsOnly reports whether each snapshot of its job that s descends from is the base, has the same of the unread
// files as s, or is an ancestor of such a one. Otherwise what s has carried from the base may not be the last saved version.
func (in *Service) followsOnly(r kv.Reader, s *record.Snapshot, base record.ID) bool {
	// open are the ancestors of s that have yet to be looked at, and beforeBase those of the base.
	open, beforeBase := map[record.ID]bool{}, map[record.ID]bool{}
	for _, id := range s.Parents {
		open[id] = true
	}
	for e := range in.Catalog.Dataset(r, s.Host, s.Dataset) { // newest first
		if len(open) == 0 {
			break
		}
		isOpen, sameJob, set := open[e.ID], e.Snapshot.Job() == s.Job(), open
		delete(open, e.ID)
		switch {
		case beforeBase[e.ID] || sameJob && (e.ID == base || s.Unread != 0 && e.Snapshot.Unread == s.Unread):
			set = beforeBase
		case !isOpen:
			continue
		case sameJob && !e.Expired():
			return false
		}
		for _, id := range e.Ancestry() {
			set[id] = true
		}
	}
	return true
}
