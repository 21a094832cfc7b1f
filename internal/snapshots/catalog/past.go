package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Withdrawn reports whether this site has listed a snapshot, and has since found that it lacks some of it.
func (sn *Snapshots) Withdrawn(r kv.Reader, id record.ID) bool {
	s := load(r, id)
	return s != nil && s.claim(sn.Site).withdrawn()
}

// BornWithin reports whether a vector has the records that began all of a snapshot's lives.
// A catalog that has that vector and lacks the snapshot has freed it.
func (sn *Snapshots) BornWithin(r kv.Reader, id record.ID, v record.Vector) bool {
	s := load(r, id)
	return s != nil && !slices.ContainsFunc(s.Lives, func(l life) bool { return !v.Has(l.Born) })
}
