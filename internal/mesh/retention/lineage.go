package retention

import (
	"iter"
	"slices"
)

// ancestorsOf returns the snapshots of a series, given newest first, that have a descendant which passes a test.
func ancestorsOf(series []*candidate, test func(*candidate) bool) map[*candidate]bool {
	found := map[*candidate]bool{}
	for _, c := range series {
		if found[c] || test(c) {
			for _, a := range c.ancestors {
				found[a] = true
			}
		}
	}
	return found
}

// succession has each snapshot's nearest heirs: the descendants that stay, and so could take its place.
type succession map[*candidate][]*candidate

// add notes whether c is an heir. Its descendants must have been added.
func (s succession) add(c *candidate, isHeir bool) {
	heirs := s[c]
	if isHeir {
		heirs = []*candidate{c}
	}
	for _, a := range c.ancestors {
		for _, heir := range heirs {
			if !slices.Contains(s[a], heir) {
				s[a] = slices.Insert(s[a], 0, heir)
			}
		}
	}
}

// heirs yields all the heirs of c, the nearest first.
func (s succession) heirs(c *candidate) iter.Seq[*candidate] {
	return func(yield func(*candidate) bool) {
		seen := map[*candidate]bool{}
		for todo := slices.Clone(s[c]); len(todo) > 0; todo = todo[1:] {
			if heir := todo[0]; !seen[heir] {
				if !yield(heir) {
					return
				}
				seen[heir], todo = true, append(todo, s[heir]...)
			}
		}
	}
}

// find returns the nearest heir of c that passes a test, or nil.
func (s succession) find(c *candidate, test func(heir *candidate) bool) *candidate {
	for heir := range s.heirs(c) {
		if test(heir) {
			return heir
		}
	}
	return nil
}
