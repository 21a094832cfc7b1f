package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Flawed is the Objection to a snapshot that has a flaw which the earlier one lacks.
const Flawed = "every later snapshot is partial, shrunken, rewritten or not yet known to be good"

// Objection says why a later snapshot is no replacement for an earlier one. It is empty if the later one is of the
// same job, and no worse. Policies, releases and the rescue of stranded snapshots all go by it.
func Objection(later, earlier *Entry) string {
	s, was := &later.Snapshot, &earlier.Snapshot
	switch {
	case s.Job() != was.Job():
		return "no later snapshot builds on it with the same paths"
	case later.Verdict.Pending() && !earlier.Verdict.Pending(), s.Omitted > 0 && was.Omitted == 0,
		later.Verdict.Flaws&^earlier.Verdict.Flaws != 0, later.Verdict.Shrunken() && s.FarSmaller(was):
		return Flawed
	case s.Changed > 0 && was.Changed == 0:
		return "it is the last in which no file changed while it was read"
	case s.Busy && !was.Busy:
		return "it is the last that can't have missed a moving file"
	}
	return ""
}

// judged returns as much of the Entry as Objection reads.
func judged(r kv.Reader, s *stored) *Entry {
	return &Entry{Snapshot: s.snapshot, Verdict: verdictOf(r, s)}
}

// standIn is replacementBelow for the snapshots that have not expired.
func standIn(r kv.Reader, from, s *stored, test func(*stored) bool) *stored {
	return replacementBelow(r, from, s, func(later *stored) bool { return !later.expired() && test(later) })
}

// replacementBelow returns the nearest descendant of from that is a replacement for s and passes a test, or nil.
func replacementBelow(r kv.Reader, from, s *stored, test func(*stored) bool) *stored {
	seen, earlier := map[record.ID]bool{}, judged(r, s)
	anyWillDo := kv.Format(r) < 5 // All nodes must apply the log alike.
	for todo := slices.Clone(from.Down); len(todo) > 0; todo = todo[1:] {
		if seen[todo[0]] {
			continue
		}
		child := load(r, todo[0])
		if test(child) && (anyWillDo || Objection(judged(r, child), earlier) == "") {
			return child
		}
		seen[child.id], todo = true, append(todo, child.Down...)
	}
	return nil
}

// coveredFor reports whether a visible descendant of from is a replacement for s.
func coveredFor(r kv.Reader, from, s *stored) bool {
	return from.Covered && standIn(r, from, s, (*stored).visible) != nil
}
