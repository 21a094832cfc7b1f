package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// A policy expires each snapshot in favour of the next, so a job's trash is a chain of successors. A viewer remembers
// what it has found from each snapshot on, and so walks a chain once, however many of its snapshots it is asked about.

// search is what a walk looks for.
type search int

const (
	// These follow successors.
	forChainEnd search = iota
	forCover
	forReplacement
	// These follow descendants, to one that is visible here, that is unexpired and some member has, or that this site has, unreleased and not forgotten.
	forVisible
	forOffered
	forKept
)

type question struct {
	search search
	from   record.ID
	need   need
}

// answer is the snapshot that a walk has found, if any, and how many descendants down that is. steps is zero for a successor.
type answer struct {
	id    record.ID
	steps int
}

func (a answer) found() bool { return !a.id.IsZero() }

// recall answers a question by a walk, unless it has been asked before.
func (v *viewer) recall(q question, walk func() answer) answer {
	a, asked := v.answers[q]
	if !asked {
		remember(&v.answers, q, answer{}) // That ends a cycle.
		a = walk()
		v.answers[q] = a
	}
	return a
}

// remember makes the map if need be. Most viewers never walk.
func remember[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// firstFound returns the first answer that a walk from any of the snapshots finds.
func firstFound(ids []record.ID, walk func(record.ID) answer) answer {
	for _, id := range ids {
		if a := walk(id); a.found() {
			return a
		}
	}
	return answer{}
}

// successors returns those of all lives, or none if the snapshot has not expired.
func (s *stored) successors() (ids []record.ID) {
	if s.expired() {
		for _, l := range s.Lives {
			ids = with(ids, l.Successors...)
		}
	}
	return ids
}

// forgotten reports whether a snapshot has expired by an operator's word.
func (s *stored) forgotten() bool { return slices.Contains(s.successors(), record.ID{}) }

// succeeded reports whether this site can do without a snapshot that has these successors: their chain leads to one
// that is visible here, or that an operator has forgotten, or that has a visible descendant which is a replacement too.
// At a site that is no keeper, one that is placed counts as visible. A forgotten one is not enough for a copy that outlasts it.
func (v *viewer) succeeded(old *stored, successors []record.ID) bool {
	if slices.Contains(successors, record.ID{}) {
		return true
	}
	if all := old.successors(); len(all) == 1 && kv.Format(v.r) >= 5 {
		// The successor's chain ends where this snapshot's does, and this snapshot may have a short cut.
		end := v.chainEnd(old.id)
		v.recall(question{search: forChainEnd, from: all[0]}, func() answer { return end })
	}
	if end := v.descendant(firstFound(successors, v.chainEnd).id); end != nil && (v.stands(end) || !v.outlasts(old, end)) {
		return true
	}
	return v.meeting(old, func(n need) answer { return v.coverAlong(successors, n) }).found()
}

// chainEnd follows successors to a snapshot that is visible here, or that an operator has forgotten.
func (v *viewer) chainEnd(id record.ID) answer {
	return v.recall(question{search: forChainEnd, from: id}, func() answer {
		s := load(v.r, id)
		if s == nil {
			return answer{}
		}
		next := s.successors()
		if v.stands(s) || slices.Contains(next, record.ID{}) || s.Covered && v.anyWillDo() {
			return answer{id: id}
		}
		if to, has := v.r.Get(shortCutsOf(s).ID(id)); has {
			next = slices.Insert(next, 0, record.ID(to))
		}
		return firstFound(next, v.chainEnd)
	})
}

// coverAlong follows successors, and returns a visible descendant of one that meets a need.
func (v *viewer) coverAlong(ids []record.ID, n need) answer {
	return firstFound(ids, func(id record.ID) answer {
		return v.recall(question{forCover, id, n}, func() answer {
			s := load(v.r, id)
			if s == nil {
				return answer{}
			}
			if a := v.nearest(s, n, forVisible); a.found() {
				return a
			}
			return v.coverAlong(s.successors(), n)
		})
	})
}

// A short cut says how far a chain has been walked, so that the release of its next snapshot goes on from there.

func shortCutsOf(s *stored) table.Key {
	return table.ShortCuts.Key().Name(s.snapshot.Host).Name(s.snapshot.Dataset)
}

// passShortCutOn gives the only successor of a snapshot that is being released a short cut to the end of their chain.
func (v *viewer) passShortCutOn(tx kv.Tx, s *stored) {
	next := s.successors()
	if kv.Format(tx) < 5 || len(next) != 1 || next[0].IsZero() {
		return
	}
	if end := v.chainEnd(next[0]); end.found() && end.id != next[0] {
		tx.Set(shortCutsOf(s).ID(next[0]), end.id[:])
	}
}

func (u *update) dropShortCut(s *stored) {
	if _, has := u.tx.Get(shortCutsOf(s).ID(s.id)); has {
		u.tx.Delete(shortCutsOf(s).ID(s.id))
	}
}

// dropShortCutsPast is for a snapshot that comes back, so that the chains which led through it now end there.
func (u *update) dropShortCutsPast(s *stored) {
	for _, row := range table.Take(shortCutsOf(s).All(u.tx), -1) {
		u.tx.Delete(row.Key)
	}
}
