package stripe

import (
	"cmp"
	"slices"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// StretchPacks is how many consecutive packs make a stretch. They were written
// at about the same time, so each disk has their shards side by side.
const StretchPacks = 8

// StretchOf returns the number of a pack's stretch.
func StretchOf(n packtable.Number) uint64 { return n / StretchPacks }

// rankedForStretch is ranked for reading all of a pack. The packs of a stretch spare the
// same nodes, so that the others read without gaps, and the next stretch spares the next.
func (s *Stripes) rankedForStretch(v *roster.View, p *packtable.Pack) []int {
	turn := func(i int) uint64 {
		return (uint64(slices.Index(v.Nodes, v.Node(p.Shards[i].Node))) + StretchOf(p.Number)) % uint64(len(v.Nodes))
	}
	return slices.SortedFunc(slices.Values(s.ranked(v, p)), func(a, b int) int {
		return cmp.Or(cmp.Compare(s.rank(v, p.Shards[a]), s.rank(v, p.Shards[b])), cmp.Compare(turn(a), turn(b)))
	})
}
