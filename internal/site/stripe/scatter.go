package stripe

import (
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// starts is how many patterns are tried. For 100 nodes that takes 30 ms.
const starts = 256

// scatterings caches scatter, which depends on nothing but its argument.
var scatterings sync.Map

// scatter returns every distance round a ring of n nodes, in the order in which a
// pack's shards take them from its first node.
//
// One pattern, turned round the ring, gives a site only n sets of holders, and
// each node an equal part in them. The pattern's members are at all distances from
// each other about equally often. So a node shares its packs evenly with all
// others, and all of them are read when it is repaired.
//
// Nothing that is stored depends on the pattern.
func scatter(n int) []int {
	if known, ok := scatterings.Load(n); ok {
		return known.([]int)
	}
	var best *pattern
	for start := range min(n*n, starts) {
		p := &pattern{pairs: make([]int, n)}
		p.add(0, (1+start/n)%n, start%n)
		for len(p.members) < min(n, pack.MaxData+pack.MaxSpares) {
			p.add(p.mostApart())
		}
		if best == nil || slices.Max(p.pairs) < slices.Max(best.pairs) {
			best = p
		}
	}
	for len(best.members) < n { // These stand in for nodes that take no shard.
		best.add(best.mostApart())
	}
	scatterings.Store(n, best.members)
	return best.members
}

// pattern is some places on a ring.
type pattern struct {
	members []int
	// pairs counts the ordered pairs of members at each distance.
	pairs []int
}

// add adds those of the places that are new.
func (p *pattern) add(places ...int) {
	for _, at := range places {
		if !slices.Contains(p.members, at) {
			p.count(at, 1)
			p.members = append(p.members, at)
		}
	}
}

// count counts a place's pairs with the members in or out, and returns how many others were as far apart.
func (p *pattern) count(at, by int) (repeats int) {
	n := len(p.pairs)
	for _, m := range p.members {
		for _, distance := range [2]int{(at - m + n) % n, (m - at + n) % n} {
			repeats += p.pairs[distance]
			p.pairs[distance] += by
		}
	}
	return repeats
}

// mostApart returns the free place that repeats the fewest distances.
func (p *pattern) mostApart() (best int) {
	least := -1
	for at := range p.pairs {
		if slices.Contains(p.members, at) {
			continue
		}
		repeats := p.count(at, 1)
		p.count(at, -1)
		if least < 0 || repeats < least {
			best, least = at, repeats
		}
	}
	return best
}
