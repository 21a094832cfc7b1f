package catalog

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// A full site fetches nothing until something has been freed. So neither policies nor releases wait for it to fetch a successor.

// FullTopic has a value under the name of each site that has no room for copies, from format 5 on.
const FullTopic = "catalog/1/full"

// IsFull reports whether a site has said that it has no room for copies.
func IsFull(r kv.Reader, site string) bool {
	said, is := settings.Get(r, FullTopic, site)
	return is && said.Site == site
}

// mayBeSuccessor reports whether a policy at this site may let snapshots give way to s.
func (v *viewer) mayBeSuccessor(s *stored) bool {
	return v.stands(s) || !s.expired() && IsFull(v.r, v.Site) && v.offers(s)
}

// makesRoom reports whether this site is full, and can release a snapshot whose successor only other members have.
func (v *viewer) makesRoom(s *stored) bool {
	return IsFull(v.r, v.Site) && s.snapshot.Kind != record.KindSeal && v.replaced(s) && (!s.Listed || v.hasAnother(s))
}

// hasAnother reports whether this site has another snapshot of the job that is no worse: a later one, or one that has not expired.
func (v *viewer) hasAnother(s *stored) bool {
	if v.replacementBelow(s, s, forKept).found() {
		return true
	}
	dataset, going := selection{s.snapshot.Host, s.snapshot.Dataset}, judged(v.r, s)
	for k, visible := range dataset.backwards(v.r, table.DatasetIndex) {
		if visible[0] != rowVisible {
			continue
		}
		// No verdict compares an earlier snapshot with a later one, so their sizes must tell.
		other := load(v.r, table.LastID(k))
		if Objection(judged(v.r, other), going) == "" && 2*other.snapshot.Files >= s.snapshot.Files && 2*other.snapshot.Bytes >= s.snapshot.Bytes {
			return true
		}
	}
	return false
}

// ofJob yields a job's snapshots in any state, newest first.
func (v *viewer) ofJob(job jobOfDataset) iter.Seq[*stored] {
	return func(yield func(*stored) bool) {
		for k := range (selection{job.Host, job.Dataset}).backwards(v.r, table.DatasetIndex) {
			if s := v.descendant(table.LastID(k)); s.snapshot.Job() == job.job && !yield(s) {
				return
			}
		}
	}
}

// displacedCopy reports whether this site has the whole of a snapshot that only policies have expired.
func (s *stored) displacedCopy() bool {
	return s.Listed && s.snapshot.Kind != record.KindSeal && s.expired() && !s.forgotten()
}

// lastCopy reports whether a displacedCopy is the best that this site has of a job that is not gone.
// A job is gone once all of it has expired, and this site has released the forgotten snapshots that it lacks.
func (v *viewer) lastCopy(s *stored) bool {
	if kv.Format(v.r) < 5 || !s.displacedCopy() || v.hasAnother(s) || v.isPlacedJob(jobOf(s)) {
		return false
	}
	for other := range v.ofJob(jobOf(s)) {
		if other.visible() || other.lacking() ||
			!other.Listed && !other.releasedBy(v.Site) && other.forgotten() {
			return true
		}
	}
	return false
}

// isPlacedJob reports whether this site is no keeper of a job of which the keepers have some snapshot. It then needs none itself.
func (v *viewer) isPlacedJob(job jobOfDataset) bool {
	if v.keeps(job.Host) {
		return false
	}
	for s := range v.ofJob(job) {
		if v.placed(s) {
			return true
		}
	}
	return false
}

// outlasts reports whether a snapshot stays although an operator has forgotten its successor.
// A lastCopy does if this site lacks that successor, or a snapshot that the job keeps.
func (v *viewer) outlasts(s, forgotten *stored) bool {
	if !v.lastCopy(s) {
		return false
	}
	for other := range v.ofJob(jobOf(s)) {
		if !forgotten.Listed || other.lacking() {
			return true
		}
	}
	return false
}

// strandedLastCopy returns a job's lastCopy, if its chain of successors is broken and no member has a replacement.
func (v *viewer) strandedLastCopy(job jobOfDataset) *stored {
	for s := range v.ofJob(job) {
		if v.lastCopy(s) && !s.releasedBy(v.Site) && !v.replacementBelow(s, s, forOffered).found() &&
			!slices.ContainsFunc(s.successors(), v.mayYetCome) {
			return s
		}
	}
	return nil
}

// mayYetCome reports whether a member offers a snapshot that no operator has forgotten, or this site can still undelete one.
func (v *viewer) mayYetCome(id record.ID) bool {
	s := load(v.r, id)
	if s != nil && s.forgotten() {
		return s.Listed && !s.releasedBy(v.Site)
	}
	return s != nil && v.offers(s)
}

// StandsIn reports whether a policy has expired a snapshot for a successor that this site lacks. Until the site
// releases it, it can be restored here, since the sites with the successor may be out of reach.
func (sn *Snapshots) StandsIn(r kv.Reader, id record.ID) bool {
	s := load(r, id)
	return s != nil && s.displacedCopy() && !s.releasedBy(sn.Site) && !sn.viewer(r).succeeded(s, s.successors())
}
