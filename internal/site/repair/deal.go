package repair

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"

	"meshvault/internal/site/packtable"
)

// A node that has done its share looks at about helpPacks of the others'. It
// leaves each its next spokenFor bytes, which are probably under way.
const helpPacks, spokenFor = 4096, mostWindow / 2

// deal divides equally urgent chores among the crew, whose nodes count from
// zero. It does no I/O, and nodes that see the same table get different packs.
type deal struct {
	chores     []*chore
	crew, self uint64
	// packs is the chores' sum, which tasks works out.
	packs uint64
	// list yields a chore's packs above a number, in order.
	list func(*chore, packtable.Number) iter.Seq[packtable.Number]
}

// tasks returns what this node should do next, in order.
func (d deal) tasks() []*task {
	for _, c := range d.chores {
		d.packs += c.packs
	}
	tasks := d.own()
	if len(tasks) == 0 && d.chores[0].limit == 0 {
		tasks = d.others()
	}
	slices.SortFunc(tasks, func(a, b *task) int { return cmp.Compare(a.turn, b.turn) })
	return tasks
}

// owner returns the node whose share a pack is in. Nodes of all releases must agree
// on it. The number is mixed, since the packs of one shape may be every sixth.
func (d deal) owner(n packtable.Number) uint64 { return n * 0x9e3779b97f4a7c15 >> 32 % d.crew }

// portion returns a chore's part of count packs, by its size, and at least one.
func (d deal) portion(c *chore, count uint64) int { return int(count*c.packs/d.packs) + 1 }

// own returns the next of this node's share. It interleaves the chores, since
// each keeps only its own holders busy.
func (d deal) own() (tasks []*task) {
	for _, c := range d.chores {
		numbers, phase := d.next(c, min(cmp.Or(c.limit, passPacks), d.portion(c, passPacks))), rand.Float64()
		for i, n := range numbers {
			tasks = append(tasks, &task{chore: c, number: n, turn: (float64(i) + phase) / float64(len(numbers))})
		}
	}
	return tasks
}

// next returns up to limit of this node's packs. It goes on after the cursor, so
// that packs that fail don't keep it from the others, and starts over at the end.
func (d deal) next(c *chore, limit int) (numbers []packtable.Number) {
	for n := range d.list(c, c.cursor) {
		if d.owner(n) != d.self {
			continue
		}
		if numbers = append(numbers, n); len(numbers) >= limit {
			break
		}
	}
	if len(numbers) == 0 && c.cursor > 0 {
		c.cursor = 0
		return d.next(c, limit)
	}
	return numbers
}

// others returns this node's part of what the slower nodes have yet to begin. Each
// such pack goes to the idle node that bids lowest, so few change hands when another joins in.
func (d deal) others() (tasks []*task) {
	busy := make([]bool, d.crew)
	for _, c := range d.chores {
		left, kept, seen := d.portion(c, helpPacks), d.portion(c, spokenFor/max(uint64(c.size), leastWeight)), make([]int, d.crew)
		for n := range d.list(c, 0) {
			owner := d.owner(n)
			if busy[owner], seen[owner] = true, seen[owner]+1; seen[owner] > kept {
				tasks = append(tasks, &task{chore: c, number: n, turn: bid(n, d.self)})
			}
			if left--; left == 0 {
				break
			}
		}
	}
	return slices.DeleteFunc(tasks, func(t *task) bool {
		for node := range d.crew {
			if !busy[node] && bid(t.number, node) < t.turn {
				return true
			}
		}
		return false
	})
}

func bid(n packtable.Number, node uint64) float64 { return float64(mix(mix(n) ^ node)) }
