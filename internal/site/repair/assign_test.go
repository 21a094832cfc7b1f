package repair

import (
	"iter"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/site/packtable"
)

// assignmentOf assigns packs as five backlogs, by the remainders of their numbers.
func assignmentOf(packs []packtable.Number, workers, self uint64) assignment {
	a := assignment{workers: workers, self: self}
	lists := map[*backlog][]packtable.Number{}
	for i := range uint64(5) {
		own := slices.DeleteFunc(slices.Clone(packs), func(n packtable.Number) bool { return n%5 != i })
		if b := (&backlog{packs: uint64(len(own)), size: packSize, progress: new(progress)}); len(own) > 0 {
			a.backlogs = append(a.backlogs, b)
			lists[b] = own
		}
	}
	a.list = func(b *backlog, after packtable.Number) iter.Seq[packtable.Number] {
		at, _ := slices.BinarySearch(lists[b], after+1)
		return slices.Values(lists[b][at:])
	}
	return a
}

func numbered(count uint64) (packs []packtable.Number) {
	for n := range count {
		packs = append(packs, n+1)
	}
	return packs
}

func TestAPassInterleavesTheShapes(t *testing.T) {
	shapes := map[*backlog]bool{}
	for _, task := range assignmentOf(numbered(100_000), 8, 3).tasks()[:5] {
		shapes[task.backlog] = true
	}
	if len(shapes) != 5 {
		t.Errorf("the first five packs have %d shapes", len(shapes))
	}
}

func TestNodesThatHaveDoneTheirShareDivideWhatASlowOneHasNotBegun(t *testing.T) {
	const workers, slow = 8, 2
	left := slices.DeleteFunc(numbered(2000), func(n packtable.Number) bool { return assignment{workers: workers}.owner(n) != slow })
	helpers := map[packtable.Number]int{}
	for node := range uint64(workers) {
		tasks := assignmentOf(left, workers, node).tasks()
		if node == slow {
			for _, task := range tasks[:5] {
				helpers[task.number]++
			}
			continue
		}
		if len(tasks) < len(left)/workers/2 {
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
	if tasks := assignmentOf(left[:1], workers, 0).tasks(); len(tasks) > 0 {
		t.Error("a lone pack is repaired twice")
	}
}

func TestAPassListsFewPacksHoweverManyWait(t *testing.T) {
	const packs, shapes, workers = 12_000_000, 200, 100
	a, listed := assignment{workers: workers, self: 42}, 0
	first := map[*backlog]packtable.Number{}
	for i := range packtable.Number(shapes) {
		b := &backlog{packs: packs / shapes, size: packSize, progress: new(progress)}
		a.backlogs, first[b] = append(a.backlogs, b), i+1
	}
	a.list = func(b *backlog, _ packtable.Number) iter.Seq[packtable.Number] {
		return func(yield func(packtable.Number) bool) {
			for n := first[b]; n <= packs && yield(n); n += 1 + mix(n^first[b])%(2*shapes) {
				listed++
			}
		}
	}
	if tasks := a.tasks(); len(tasks) < passPacks || listed > 2*workers*(passPacks+shapes) {
		t.Errorf("%d packs were listed for %d tasks", listed, len(tasks))
	}
}
