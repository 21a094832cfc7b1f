package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// A snapshot is stranded if a policy has expired it in favour of a successor that no member has any more.
// For example, Monday's backup expires because of Tuesday's, and then the only site with Tuesday's is destroyed.

// Stranded returns a batch of the stranded snapshots that this site can bring back: it has them whole, or can still
// undelete them while another member does. If any snapshot is lost, it looks at every one that is Unlisted.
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
			if last := cmp.Or(view.lastAbandoned(job, (*Entry).Lost), view.strandedLastCopy(job)); last != nil {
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

// lastAbandoned finds a stranded snapshot whose expiry record a checkpoint has dropped, so that its successor is unknown.
// It returns the job's newest snapshot that this site has whole, if every later snapshot is expired or missing, and a policy
// may have expired it in favour of a missing one. A policy can have done so if the missing snapshot had reached every site that had this one,
// or if there have been placement rules, under which it need not.
func (v *viewer) lastAbandoned(job jobOfDataset, missing func(*Entry) bool) *stored {
	var lost []*stored
	dataset := selection{job.Host, job.Dataset}
	for e := range v.entries(v.r, dataset.backwards(v.r, table.DatasetIndex), dataset.pick) { // newest first
		if e.Snapshot.Job() != job.job {
			continue
		}
		s := load(v.r, e.ID)
		mayHaveDisplaced := func(later *stored) bool {
			return !slices.ContainsFunc(s.Claims, func(c claim) bool { return !v.retired[c.Site] && later.claim(c.Site).Site == "" }) || PlacementEpoch(v.r) > 0
		}
		switch {
		case missing(&e):
			lost = append(lost, s)
		case !e.Expired():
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

// replaced reports whether the mesh can do without an expired snapshot. It can if an operator has forgotten the snapshot,
// or if the chain of its successors leads to one that a member offers, that an operator has forgotten, or that has been freed.
// A descendant stands in for a successor that is lost only if it is a replacement too.
func (v *viewer) replaced(s *stored) bool {
	return v.meeting(s, func(n need) answer { return v.replacementAlong(s, n) }).found()
}

// plainlyReplaced is replaced for the usual case, which the short cuts answer without a walk along the whole chain:
// that ends in a snapshot which is visible here, or which only an operator has expired.
func (v *viewer) plainlyReplaced(s *stored) bool {
	if kv.Format(v.r) < 6 {
		return false
	}
	end := v.descendant(v.chainEnd(s.id).id)
	return end != nil && (end.visible() || end.expired() && len(end.policySuccessors()) == 0)
}

func (v *viewer) replacementAlong(s *stored, n need) answer {
	if !s.expired() {
		return v.nearest(s, n, forOffered)
	}
	return v.recall(question{forReplacement, s.id, n}, func() answer {
		var lost []*stored
		for _, id := range s.policySuccessors() {
			switch successor := load(v.r, id); {
			case successor == nil:
			case v.offers(successor):
				return answer{id: id}
			default:
				lost = append(lost, successor)
			}
		}
		if len(lost) == 0 { // If they have been freed, NewSuccessors looks for what has taken their place.
			return answer{id: s.id}
		}
		for _, successor := range lost {
			if a := v.replacementAlong(successor, n); a.found() {
				return a
			}
		}
		return answer{}
	})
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

// Orphaned returns the snapshots that a policy at another site has expired in favour of a successor which an operator had
// already forgotten here. For example, the policy expires Monday's backup because of Tuesday's, while the operator forgets
// Tuesday's and counts on Monday's. It looks at the given lives, and at those whose trash period began when Elapsed
// was at least since. It also returns the since for the next call.
func (rt *Retrials) Orphaned(r kv.Reader, lives []record.Dot, since time.Duration) (ids []record.ID, next time.Duration) {
	u, fit := rt.rescuer(r)
	if !fit {
		return nil, since
	}
	lives = slices.Clone(lives)
	for k := range r.Scan(table.TrashIndex.Key().Number(max(nanos(since), 1)), kv.PrefixEnd(table.TrashIndex.Key())) {
		lives = append(lives, table.LastDot(k))
	}
	for _, born := range lives {
		s := loadLife(r, born)
		l := s.life(born)
		mayBeCountedOn := func(id record.ID) bool {
			successor := load(r, id)
			return successor == nil || slices.ContainsFunc(successor.Lives, func(other life) bool {
				return !slices.Contains(other.Successors, record.ID{}) || other.Since == 0 || l.Since != 0 && other.Since >= l.Since
			})
		}
		if s.expired() && !slices.ContainsFunc(l.Successors, mayBeCountedOn) && u.mayRevive(s) {
			ids = append(ids, s.id)
		}
	}
	if len(ids) > 0 {
		return ids[:min(len(ids), rt.limits.batch)], since
	}
	return nil, duration(u.State.Elapsed)
}

// rescuer returns an update that only reads, and whether the site knows enough to undelete of its own accord.
func (rt *Retrials) rescuer(r kv.Reader) (u *update, fit bool) {
	u = &update{rules: rt.rules, log: rt.log, tx: readOnly{r}, State: table.LoadState(r)}
	return u, u.Synced && u.mayPromise(nil) == nil
}

// readOnly lets the rules of an update answer a question.
type readOnly struct{ kv.Reader }

func (readOnly) Set(_, _ []byte) { panic("catalog: a question has written") }
func (readOnly) Delete([]byte)   { panic("catalog: a question has written") }
