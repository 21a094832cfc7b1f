package seals

import (
	"cmp"
	"slices"
)

// Sides picks the sides of the last clash from the restore points of a bucket's clashes: each site's last state before it merged.
//
// Sites catch up in steps, and each step of a clash leaves two points. A point that has two states which were
// written apart is the result of a merge, and may be as broken as the bucket. A point that a side covers lacks its last writes.
func Sides(points []*Seal) (sides []*Seal) {
	points = lastClash(points)
	covers := coverage(points)
	// A point is unmerged if the points that it covers form one line.
	unmerged := make([]bool, len(points))
	for i := range points {
		unmerged[i] = len(covers[i]) == 1 || slices.ContainsFunc(covers[i], func(j int) bool {
			return unmerged[j] && len(covers[j]) == len(covers[i])-1
		})
	}
	passed := make([]bool, len(points))
	for i := range points {
		for _, j := range covers[i] {
			passed[j] = passed[j] || unmerged[i] && j != i
		}
	}
	for i, p := range points {
		if unmerged[i] && !passed[i] {
			sides = append(sides, p)
		}
	}
	slices.SortFunc(sides, func(a, b *Seal) int { return cmp.Or(a.Time.Compare(b.Time), a.ID.Compare(b.ID)) })
	return sides
}

// lastClash leaves out the points of clashes that had ended before the last began: those that all later points cover.
// It returns one point for each set of writes, and each after those that it covers.
func lastClash(all []*Seal) (points []*Seal) {
	for _, p := range all {
		if !slices.ContainsFunc(points, func(q *Seal) bool { return slices.Equal(p.State.Writes.Heads, q.State.Writes.Heads) }) {
			points = append(points, p)
		}
	}
	count := map[*Seal]int{}
	for i, covered := range coverage(points) {
		count[points[i]] = len(covered)
	}
	slices.SortStableFunc(points, func(a, b *Seal) int { return cmp.Compare(count[a], count[b]) })
	covers, first := coverage(points), len(points)-1
	for i := first; i >= max(first, 0); i-- {
		run := 0
		for run < len(covers[i]) && covers[i][run] == run {
			run++
		}
		first = min(first, run)
	}
	return points[max(first, 0):]
}

// coverage returns for each point the indexes of those that it covers, in order, with its own.
func coverage(points []*Seal) [][]int {
	covers := make([][]int, len(points))
	for i, p := range points {
		has := p.State.Writes.Vector()
		for j, q := range points {
			if q.State.Writes.Within(has) {
				covers[i] = append(covers[i], j)
			}
		}
	}
	return covers
}
