package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Stranded returns a batch of the snapshots that a policy has expired for successors which are now lost,
// and that this site has whole, or can undelete while another member has. If one is lost, it looks at every pending snapshot.
func (rt *Retrials) Stranded(r kv.Reader) (ids []record.ID) {
	u, fit := rt.rescuer(r)
	if !fit || !rt.tallies.mayHave(r, false, func(t Tally) bool { return len(t.Sites) == 0 }) {
		return nil
	}
	view, seen := rt.viewer(r), map[record.ID]bool{}
	var todo []*stored
	asked := map[jobOfDataset]bool{}
	for _, id := range table.PendingIndex.Key().All(r) {
		lost := load(r, record.ID(id))
		if view.offers(lost) {
			continue
		}
		todo = slices.AppendSeq(todo, displacedBy(r, lost.id))
		if job := jobOf(lost); !asked[job] && len(ids) < rt.limits.batch {
			asked[job] = true
			if last := view.lastAbandoned(job, (*Entry).Lost); last != nil {
				ids, seen[last.id] = append(ids, last.id), true
			}
		}
	}
	for ; len(todo) > 0 && len(ids) < rt.limits.batch; todo = todo[1:] {
		s := todo[0]
		if seen[s.id] || !s.expired() {
			continue
		}
		seen[s.id] = true
		if !s.Listed && !view.offers(s) {
			todo = slices.AppendSeq(todo, displacedBy(r, s.id))
		} else if u.mayRescue(s) && !view.replaced(s) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// Rescue undeletes those of the snapshots, as Stranded returned them, that it still can.
func (rt *Retrials) Rescue(tx kv.Tx, ids ...record.ID) error {
	u := rt.log.begin(tx)
	if err := u.mayPromise(nil); err != nil {
		return err
	}
	for _, id := range with(ids) {
		if s := load(tx, id); s != nil && s.expired() && u.mayRescue(s) {
			u.giveLife(s, false)
		}
	}
	u.reconsider() // The old lives may end now.
	u.finish()
	return nil
}

// mayRescue allows a new life even after a release, if this site has the whole snapshot.
// That is as good as a commit: a site that has freed the snapshot fetches it from here.
func (u *update) mayRescue(s *stored) bool { return s.Listed || u.mayRevive(s) }

type jobOfDataset struct {
	DatasetName
	job record.Job
}

func jobOf(s *stored) jobOfDataset {
	return jobOfDataset{DatasetName{s.snapshot.Host, s.snapshot.Dataset}, s.snapshot.Job()}
}

// lastAbandoned returns a job's newest snapshot that this site has whole, if a checkpoint has called it gone, and
// all later ones that are kept are missing. A checkpoint does not say who expired it. A policy can have, if one
// of those had reached all the sites that had this one.
func (v *viewer) lastAbandoned(job jobOfDataset, missing func(*Entry) bool) *stored {
	var lost []*stored
	dataset := selection{job.Host, job.Dataset}
	for e := range v.entries(v.r, dataset.backwards(v.r, table.DatasetIndex), dataset.pick) { // newest first
		if e.Snapshot.Job() != job.job {
			continue
		}
		s := load(v.r, e.ID)
		mayHaveDisplaced := func(later *stored) bool {
			return !slices.ContainsFunc(s.Claims, func(c claim) bool { return !v.retired[c.Site] && later.claim(c.Site).Site == "" })
		}
		switch {
		case missing(&e):
			lost = append(lost, s)
		case !e.Expired:
			return nil
		case s.Listed:
			v.readMembers()
			if slices.ContainsFunc(s.Lives, func(l life) bool { return !l.Abandoned }) || !slices.ContainsFunc(lost, mayHaveDisplaced) {
				return nil
			}
			return s
		}
	}
	return nil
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
		successors := todo[0].policySuccessors()
		if !todo[0].expired() {
			successors = keptBelow(v.r, todo[0])
		} else if len(successors) == 0 {
			return true
		}
		freed := 0
		for _, id := range successors {
			switch successor := load(v.r, id); {
			case successor == nil:
				freed++
			case v.offers(successor):
				return true
			case !seen[id]:
				seen[id], todo = true, append(todo, successor)
			}
		}
		if freed > 0 && freed == len(successors) { // NewSuccessors looks for what has taken their place.
			return true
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
