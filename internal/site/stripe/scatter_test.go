package stripe

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

const width = pack.MaxData + pack.MaxSpares

func TestNoNodeSharesMuchMoreThanItsPartOfAnothersPacks(t *testing.T) {
	for _, n := range []int{1, 2, 3, 6, 11, 12, 16, 24, 32, 48, 64, 100} {
		distances := scatter(n)
		if sorted := slices.Sorted(slices.Values(distances)); len(slices.Compact(sorted)) != n || sorted[n-1] != n-1 {
			t.Fatalf("the distances round %d nodes are %v", n, distances)
		}
		if n < width {
			continue
		}
		// A node is in width sets, and shares one with its k'th neighbour for each pair at distance k.
		shared := make([]int, n)
		for _, a := range distances[:width] {
			for _, b := range distances[:width] {
				shared[(a-b+n)%n]++
			}
		}
		if most, even := slices.Max(shared[1:]), float64(width*(width-1))/float64(n-1); float64(most) > even+1.2 {
			t.Errorf("two of %d nodes share %d sets, where %.1f is even", n, most, even)
		}
	}
}

func TestASiteHasAsManySetsOfHoldersAsNodesAndOneThatIsAwayAddsFew(t *testing.T) {
	const count = 24
	var nodes []*roster.Node
	for id := range uint64(count) {
		n := &roster.Node{Up: true, Report: roster.Report{Booted: 1, Space: shard.Space{Free: 1 << 40}}}
		n.ID, nodes = id+1, append(nodes, n)
	}
	sets := map[string]bool{}
	place := func() {
		for range 100 * count {
			_, holders, err := new(Stripes).Place(roster.NewView(1, nodes), 4<<20, false, nil)
			var ids []uint64
			for _, n := range holders {
				if n != nil && n.Up {
					ids = append(ids, n.ID)
				}
			}
			slices.Sort(ids)
			if err != nil || len(slices.Compact(ids)) != width {
				t.Fatalf("placed on %v (%v)", ids, err)
			}
			sets[fmt.Sprint(ids)] = true
		}
	}
	place()
	if len(sets) != count {
		t.Errorf("there are %d sets", len(sets))
	}
	nodes[5].Up = false
	place()
	if len(sets) > count+width {
		t.Errorf("with a node away there are %d sets", len(sets))
	}
}
