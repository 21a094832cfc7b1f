package retention

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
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

// lastOf returns the last n of some snapshots of a series, on each branch. It goes by ancestry alone, which no clock can falsify.
func lastOf(series []*candidate, some []dated, n int) []dated {
	counted, after := make([]int, len(series)), make([]int, len(series))
	for _, c := range some {
		counted[c.place] = 1
	}
	for i, c := range series {
		for _, a := range c.ancestors {
			after[a.place] = max(after[a.place], after[i]+counted[i])
		}
	}
	return slices.DeleteFunc(slices.Clone(some), func(c dated) bool { return n != api.Unlimited && after[c.place] >= n })
}

// succession has each snapshot's nearest successors: the descendants that stay, and so could take its place.
type succession map[*candidate][]*candidate

// add notes whether c is a successor. Its descendants must have been added.
func (s succession) add(c *candidate, isSuccessor bool) {
	successors := s[c]
	if isSuccessor {
		successors = []*candidate{c}
	}
	for _, a := range c.ancestors {
		for _, successor := range successors {
			if !slices.Contains(s[a], successor) {
				s[a] = slices.Insert(s[a], 0, successor)
			}
		}
	}
}

// successors yields all the successors of c, the nearest first.
func (s succession) successors(c *candidate) iter.Seq[*candidate] {
	return func(yield func(*candidate) bool) {
		seen := map[*candidate]bool{}
		for todo := slices.Clone(s[c]); len(todo) > 0; todo = todo[1:] {
			if successor := todo[0]; !seen[successor] {
				if !yield(successor) {
					return
				}
				seen[successor], todo = true, append(todo, s[successor]...)
			}
		}
	}
}

// find returns the nearest successor of c that passes a test, or nil.
func (s succession) find(c *candidate, test func(successor *candidate) bool) *candidate {
	for successor := range s.successors(c) {
		if test(successor) {
			return successor
		}
	}
	return nil
}
