package domain

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/pack"
)

func TestAPackOfTheLayoutsWidthOutlastsAnyOneDomain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes []Place
		for i, rack := range rapid.SliceOfN(rapid.IntRange(0, 5), 3, 20).Draw(t, "the rack of each machine") {
			for range rapid.IntRange(1, 3).Draw(t, "nodes") {
				nodes = append(nodes, Of(fmt.Sprint("rack-", rack), fmt.Sprintf("192.0.2.%d:7401", i)))
			}
		}
		layout := LayoutOf(nodes)
		width := rapid.IntRange(1, min(layout.MostData()+pack.Spares, len(nodes))).Draw(t, "width")
		holders := Spread(rapid.Permutation(nodes).Draw(t, "order"), width, func(p Place) Place { return p })
		if racks := count(nodes, Rack); len(holders) != width || len(racks) >= least && layout.Excess(holders) > 0 {
			t.Fatalf("chose %v", holders)
		}
		holders = Spread(nodes, width+1, func(p Place) Place { return p })
		for _, shards := range count(holders, Rack) {
			if len(count(nodes, Rack)) >= least && shards > pack.MaxSpares {
				t.Fatalf("with a third parity shard, chose %v", holders)
			}
		}
	})
}

func TestOnlyThreeDomainsOrMoreNarrowTheCode(t *testing.T) {
	for machines, want := range map[int]int{1: 8, 2: 8, 3: 4, 4: 6, 12: 8} {
		var nodes []Place
		for i := range 12 {
			nodes = append(nodes, Of("", fmt.Sprintf("192.0.2.%d:%d", i%machines, 7400+i)))
		}
		if got := LayoutOf(nodes).MostData(); got != want {
			t.Errorf("twelve nodes on %d machines have %d data shards", machines, got)
		}
	}
}
