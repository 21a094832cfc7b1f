package catalog

import (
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
	return s.visible() || !s.expired() && IsFull(v.r, v.Site) && v.offers(s)
}

// makesRoom reports whether this site is full, and can release a snapshot whose successor only other members have.
// It keeps its copy unless it has another of the job that is no worse: a later one, or one that has not expired.
func (v *viewer) makesRoom(s *stored) bool {
	if !IsFull(v.r, v.Site) || s.snapshot.Kind == record.KindSeal || !v.replaced(s) {
		return false
	}
	if !s.Listed || v.replacementBelow(s, s, forKept).found() {
		return true
	}
	dataset, going := selection{s.snapshot.Host, s.snapshot.Dataset}, judged(v.r, s)
	for k, visible := range dataset.backwards(v.r, table.DatasetIndex) {
		if visible[0] != 1 {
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
