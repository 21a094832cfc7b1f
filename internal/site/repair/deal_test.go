package repair

import (
	"iter"
	"slices"
	"testing"

	"meshvault/internal/site/packtable"
)

// dealOf deals packs as five chores, by the remainders of their numbers.
func dealOf(packs []packtable.Number, crew, self uint64) deal {
	d := deal{crew: crew, self: self}
	lists := map[*chore][]packtable.Number{}
	for i := range uint64(5) {
		own := slices.DeleteFunc(slices.Clone(packs), func(n packtable.Number) bool { return n%5 != i })
		if c := (&chore{packs: uint64(len(own)), size: packSize, progress: new(progress)}); len(own) > 0 {
			d.chores, lists[c] = append(d.chores, c), own
		}
	}
	d.list = func(c *chore, after packtable.Number) iter.Seq[packtable.Number] {
		at, _ := slices.BinarySearch(lists[c], after+1)
		return slices.Values(lists[c][at:])
	}
	return d
}

func numbered(count uint64) (packs []packtable.Number) {
	for n := range count {
		packs = append(packs, n+1)
	}
	return packs
}

func TestAPassInterleavesTheShapes(t *testing.T) {
	shapes := map[*chore]bool{}
	for _, task := range dealOf(numbered(100_000), 8, 3).tasks()[:5] {
		shapes[task.chore] = true
	}
	if len(shapes) != 5 {
		t.Errorf("the first five packs have %d shapes", len(shapes))
	}
}

func TestNodesThatHaveDoneTheirShareDivideWhatASlowOneHasNotBegun(t *testing.T) {
	const crew, slow = 8, 2
	left := slices.DeleteFunc(numbered(2000), func(n packtable.Number) bool { return deal{crew: crew}.owner(n) != slow })
	helpers := map[packtable.Number]int{}
	for node := range uint64(crew) {
		tasks := dealOf(left, crew, node).tasks()
		if node == slow {
			for _, task := range tasks[:5] {
				helpers[task.number]++
			}
			continue
		}
		if len(tasks) < len(left)/crew/2 {
			t.Errorf("node %d takes only %d of %d packs", node, len(tasks), len(left))
		}
		for _, task := range tasks {
			helpers[task.number]++
		}
	}
	for n, count := range helpers {
		if count > 1 {
			t.Errorf("%d nodes take pack %d", count, n)
		}
	}
	if len(helpers) < len(left)-spokenFor/packSize {
		t.Errorf("only %d of %d packs are taken", len(helpers), len(left))
	}
	if tasks := dealOf(left[:1], crew, 0).tasks(); len(tasks) > 0 {
		t.Error("a lone pack is repaired twice")
	}
}
