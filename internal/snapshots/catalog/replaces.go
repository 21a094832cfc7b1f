package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Flawed is the Objection to a snapshot that has a flaw which the earlier one lacks.
const Flawed = "every later snapshot is partial, shrunken, rewritten or not yet known to be good"

// Objection says why a later snapshot is no replacement for an earlier one. It is empty if the later one is of the
// same job, and no worse. Policies, releases and the rescue of stranded snapshots all go by it.
func Objection(later, earlier *Entry) string { return needOfEntry(earlier).objection(later) }

// need is all that Objection reads of the earlier snapshot. Most snapshots of a job have the same.
type need struct {
	job                             record.Job
	flaws                           record.Flaws
	pending, omitted, changed, busy bool
	machine                         record.Machine
	followed                        record.Machines
	// files and bytes are zero unless the snapshot is shrunken, since only then can a shrunken one replace it.
	files, bytes uint64
}

func needOfEntry(e *Entry) need {
	s := &e.Snapshot
	n := need{job: s.Job(), flaws: e.Verdict.Flaws, pending: e.Verdict.Pending(), omitted: s.Omitted > 0, changed: s.Changed > 0, busy: s.Busy}
	n.machine, n.followed = s.Machine, s.Followed
	if e.Verdict.Shrunken() {
		n.files, n.bytes = s.Files, s.Bytes
	}
	return n
}

func needOf(r kv.Reader, s *stored) need {
	n := needOfEntry(judged(r, s))
	if kv.Format(r) < 6 { // A node that knows nothing of machines may apply the log.
		n.machine, n.followed = 0, ""
	}
	return n
}

func (n need) objection(later *Entry) string {
	switch s := &later.Snapshot; {
	case s.Job() != n.job:
		return "no later snapshot builds on it with the same paths"
	case s.Alternates(&record.Snapshot{Machine: n.machine, Followed: n.followed}):
		return "every later snapshot is of another machine"
	case later.Verdict.Pending() && !n.pending, s.Omitted > 0 && !n.omitted,
		later.Verdict.Flaws&^n.flaws != 0, later.Verdict.Shrunken() && s.FarSmaller(&record.Snapshot{Files: n.files, Bytes: n.bytes}):
		return Flawed
	case s.Changed > 0 && !n.changed:
		return "it is the last in which no file changed while it was read"
	case s.Busy && !n.busy:
		return "it is the last that can't have missed a moving file"
	}
	return ""
}

// judged returns as much of the Entry as Objection reads.
func judged(r kv.Reader, s *stored) *Entry {
	return &Entry{Snapshot: s.snapshot, Verdict: verdictOf(r, s)}
}

// anyWillDo reports whether any descendant counts as a replacement, as it must while a node of release 0.4 may apply the log.
func (v *viewer) anyWillDo() bool { return kv.Format(v.r) < 5 }

// meeting returns what a walk finds for a snapshot's need. Shrunken snapshots of all sizes share one walk, unless its answer is too small.
func (v *viewer) meeting(s *stored, walk func(need) answer) answer {
	exact := needOf(v.r, s)
	anySize := exact
	anySize.files, anySize.bytes = 0, 0
	if a := walk(anySize); exact == anySize || a.steps == 0 || exact.objection(judged(v.r, v.descendants[a.id])) == "" {
		return a
	}
	return walk(exact)
}

// replacementBelow returns the nearest descendant of from that a search accepts, and that is a replacement for s.
func (v *viewer) replacementBelow(from, s *stored, accepting search) answer {
	return v.meeting(s, func(n need) answer { return v.nearest(from, n, accepting) })
}

func (v *viewer) nearest(from *stored, n need, accepting search) answer {
	if accepting == forVisible && !from.Covered && v.keeps(from.snapshot.Host) {
		return answer{}
	}
	return v.recall(question{accepting, from.id, n}, func() (best answer) {
		for _, id := range from.Down {
			child, a := v.descendant(id), answer{id: id}
			if child == nil {
				continue
			}
			if !v.accepts(accepting, child) || !v.anyWillDo() && n.objection(judged(v.r, child)) != "" {
				a = v.nearest(child, n, accepting)
			}
			if a.steps++; a.found() && (!best.found() || a.steps < best.steps) {
				best = a
			}
		}
		return best
	})
}

// descendant is load, but once for the walks of all jobs.
func (v *viewer) descendant(id record.ID) *stored {
	if v.descendants[id] == nil {
		remember(&v.descendants, id, load(v.r, id))
	}
	return v.descendants[id]
}

func (v *viewer) accepts(accepting search, s *stored) bool {
	if accepting == forKept {
		return s.Listed && !s.releasedBy(v.Site) && !s.forgotten()
	}
	if accepting == forOffered {
		return !s.expired() && v.offers(s)
	}
	return v.stands(s)
}

// coveredFor reports whether a visible descendant of from is a replacement for s.
func (v *viewer) coveredFor(from, s *stored) bool {
	return v.replacementBelow(from, s, forVisible).found()
}
