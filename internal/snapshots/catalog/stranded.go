package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Stranded returns a batch of the snapshots that a policy has expired for successors which are now lost,
// that some member has whole, and that this site can undelete. It looks at every pending snapshot.
func (c *Catalog) Stranded(r kv.Reader) (ids []record.ID) {
	u, fit := c.rescuer(r)
	if !fit {
		return nil
	}
	view, seen := c.viewer(r), map[record.ID]bool{}
	var todo []*stored
	for _, id := range pendingIndex.key().all(r) {
		if displaced := slices.Collect(displacedBy(r, record.ID(id))); len(displaced) > 0 && !view.offers(load(r, record.ID(id))) {
			todo = append(todo, displaced...)
		}
	}
	for ; len(todo) > 0 && len(ids) < c.limits.batch; todo = todo[1:] {
		s := todo[0]
		if seen[s.id] || !s.expired() {
			continue
		}
		seen[s.id] = true
		if !view.offers(s) {
			todo = slices.AppendSeq(todo, displacedBy(r, s.id))
		} else if u.mayRevive(s) && !view.replaced(s) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// offers reports whether some member has the whole of a snapshot, and it is kept or can be undeleted.
func (v *viewer) offers(s *stored) bool {
	sites, _ := v.holders(s)
	return len(sites) > 0 && v.inSomeTrash(s)
}

// replaced reports whether the mesh can do without an expired snapshot: an operator has forgotten it,
// or something that stands in its place is on offer, forgotten or freed.
func (v *viewer) replaced(s *stored) bool {
	seen := map[record.ID]bool{}
	for todo := []*stored{s}; len(todo) > 0; todo = todo[1:] {
		heirs := todo[0].policySuccessors()
		if !todo[0].expired() {
			heirs = keptBelow(v.r, todo[0])
		} else if len(heirs) == 0 {
			return true
		}
		for _, id := range heirs {
			heir := load(v.r, id)
			if heir == nil || v.offers(heir) {
				return true
			}
			if !seen[id] {
				seen[id], todo = true, append(todo, heir)
			}
		}
	}
	return false
}

// policySuccessors returns the successors of the lives that no operator has forgotten.
func (s *stored) policySuccessors() (successors []record.ID) {
	for _, l := range s.Lives {
		if !slices.Contains(l.Successors, record.ID{}) {
			successors = append(successors, l.Successors...)
		}
	}
	return successors
}
