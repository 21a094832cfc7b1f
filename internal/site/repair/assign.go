package repair

import (
	"cmp"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// A node that has done its share looks at about helpPacks of the others'. It
// leaves each its next spokenFor bytes, which are probably under way.
const helpPacks, spokenFor = 4096, mostWindow

// assignment divides equally urgent backlogs among the workers, which count from
// zero. It does no I/O, and nodes that see the same table get different packs.
type assignment struct {
	backlogs      []*backlog
	workers, self uint64
	// packs is the backlogs' sum, which tasks works out.
	packs uint64
	// list yields a backlog's packs above a number, in order.
	list func(*backlog, packtable.Number) iter.Seq[packtable.Number]
}

// tasks returns what this node should do next, in order.
func (a assignment) tasks() []*task {
	for _, b := range a.backlogs {
		a.packs += b.packs
	}
	tasks := a.own()
	if len(tasks) == 0 && a.backlogs[0].limit == 0 {
		tasks = a.others()
	}
	slices.SortFunc(tasks, func(a, b *task) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.number, b.number)) })
	return tasks
}

// owner returns the node whose share a pack is in. Nodes that disagree on it repair some packs twice.
func (a assignment) owner(n packtable.Number) uint64 { return stripe.StretchOf(n) % a.workers }

// portion returns a backlog's part of count packs, by its size, and at least one.
func (a assignment) portion(b *backlog, count uint64) int { return int(count*b.packs/a.packs) + 1 }

// own returns the next of this node's share. It takes from all backlogs, since
// each keeps only its own holders busy.
func (a assignment) own() (tasks []*task) {
	for _, b := range a.backlogs {
		for _, n := range a.next(b, min(cmp.Or(b.limit, passPacks), a.portion(b, passPacks))) {
			tasks = append(tasks, &task{backlog: b, number: n})
		}
	}
	return tasks
}

// next returns up to limit of this node's packs. It goes on after the cursor, so
// that packs that fail don't keep it from the others, and starts over at the end.
func (a assignment) next(b *backlog, limit int) (numbers []packtable.Number) {
	for n := range a.list(b, b.cursor) {
		if a.owner(n) != a.self {
			continue
		}
		numbers = append(numbers, n)
		if len(numbers) >= limit {
			break
		}
	}
	if len(numbers) == 0 && b.cursor > 0 {
		b.cursor = 0
		return a.next(b, limit)
	}
	return numbers
}

// others returns this node's part of what the slower nodes have yet to begin. Each
// such pack goes to the idle node that bids lowest, so few change hands when another joins in.
func (a assignment) others() (tasks []*task) {
	busy := make([]bool, a.workers)
	for _, b := range a.backlogs {
		left, kept, seen := a.portion(b, helpPacks), a.portion(b, spokenFor/max(uint64(b.size), leastWeight)), make([]int, a.workers)
		for n := range a.list(b, 0) {
			owner := a.owner(n)
			busy[owner], seen[owner] = true, seen[owner]+1
			if seen[owner] > kept {
				tasks = append(tasks, &task{backlog: b, number: n, turn: bid(n, a.self)})
			}
			left--
			if left == 0 {
				break
			}
		}
	}
	return slices.DeleteFunc(tasks, func(t *task) bool {
		for node := range a.workers {
			if !busy[node] && bid(t.number, node) < t.turn {
				return true
			}
		}
		return false
	})
}

func bid(n packtable.Number, node uint64) float64 { return float64(mix(mix(n) ^ node)) }
