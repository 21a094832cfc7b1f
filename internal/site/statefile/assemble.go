package statefile

import (
	"bytes"
	"slices"
)

// A write holds each row as it is at its end. So it also leads there from any state between its two ends,
// and can take the place of a damaged write in another node's file. A hole in a base is filled from another base, with its own writes.

// part is how to get the rows after one key and up to another, where nil is the very start or end.
type part struct {
	after, upTo []byte
	base        span
	writes      []span
}

func (p part) holds(key []byte) bool {
	return (p.after == nil || bytes.Compare(key, p.after) > 0) && (p.upTo == nil || bytes.Compare(key, p.upTo) <= 0)
}

// step is the last of the writes that lead from a base to a state. Nil is the base itself.
type step struct {
	span
	before *step
}

func (s *step) spans() (all []span) {
	for ; s != nil; s = s.before {
		all = append(all, s.span)
	}
	slices.Reverse(all)
	return all
}

// reach returns the states to which some writes, oldest first, lead from the file's base.
func (s *survey) reach(writes []write) map[Position]*step {
	reached, latest := map[Position]*step{}, s.base
	if s.base != nil {
		reached[*s.base] = nil
	}
	for _, w := range writes {
		to := w.to.Position()
		if _, done := reached[to]; done {
			continue
		}
		var before *step
		leads := w.from == nil && w.file == s.End
		if w.from != nil {
			before, leads = reached[*w.from]
			// A site that was rolled back has two histories. Positions of one term are in the same.
			if !leads && latest != nil && latest.Term == to.Term && w.from.Index <= latest.Index && latest.Index < to.Index {
				before, leads = reached[*latest], true
			}
		}
		if leads {
			reached[to], latest = &step{w.span, before}, &to
		}
	}
	return reached
}

// assemble returns the newest state that some files of one lineage hold between them, or nil.
func assemble(files []*survey) *Copy {
	var writes []write
	for _, s := range files {
		writes = append(writes, s.writes...)
	}
	slices.SortStableFunc(writes, func(a, b write) int { return a.to.Compare(b.to) })
	reached := map[*End]map[Position]*step{}
	var runs []run
	for _, s := range files {
		reached[s.End], runs = s.reach(writes), append(runs, s.runs...)
	}
	for _, w := range slices.Backward(writes) {
		parts := cover(runs, func(r run) bool { _, leads := reached[r.file][w.to.Position()]; return leads })
		for i, p := range parts {
			parts[i].writes = reached[p.base.file][w.to.Position()].spans()
		}
		if parts != nil {
			return &Copy{Stamp: w.to, Path: w.file.Path, parts: parts}
		}
	}
	return nil
}

// cover returns parts of the usable runs that have every key between them, in order, or nil.
func cover(runs []run, usable func(run) bool) (parts []part) {
	for done := []byte(nil); ; {
		i := slices.IndexFunc(runs, func(r run) bool {
			return (r.first == nil || done != nil && bytes.Compare(r.first, done) <= 0) && (r.last == nil || bytes.Compare(r.last, done) > 0) && usable(r)
		})
		if i < 0 {
			return nil
		}
		if parts, done = append(parts, part{after: done, upTo: runs[i].last, base: runs[i].span}), runs[i].last; done == nil {
			return parts
		}
	}
}
