package repair

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

func TestTheFreeRoomOfASiteIsWhatItGoesOnToUse(t *testing.T) {
	for _, c := range []struct {
		racks string
		sizes []int64
	}{
		{"---", []int64{1, 1, 1}},
		{"---", []int64{1, 6, 6}},
		{"---", []int64{0, 6, 6}},
		{"----", []int64{1, 2, 3, 9}},
		{"------------", []int64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 9, 9}},
		{"aabbcc", []int64{1, 1, 1, 1, 5, 5}},
		{"aabbcc", []int64{1, 1, 3, 3, 5, 5}},
		{"aaaabbbccc", []int64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}},
		{"aaaaaabbcc", []int64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}},
		{"aabbccddd", []int64{0, 0, 0, 0, 0, 0, 1, 1, 1}},
	} {
		p := racked(c.racks, 0)
		for i, n := range p.nodes {
			n.Report.Space = spaceWith(c.sizes[i] * 500 * packSize)
		}
		before := p.assess().health(packtable.Summary{})
		p.fillUp(t, func(int, []*roster.Node) {})
		taken := p.assess().health(packtable.Summary{}).UsedBytes - before.UsedBytes
		if math.Abs(float64(before.FreeBytes-taken)) > 0.05*float64(taken) {
			t.Errorf("%+v: %d bytes are said to be free, and it takes %d", c, before.FreeBytes, taken)
		}
	}
}

func TestEqualNodesInEqualRacksFillEvenly(t *testing.T) {
	for _, racks := range []string{"aaabbbccc", "abcabcabc", "aaaabbbbcccc", "aaaaaaaabbbbbbbbcccccccc", "aaaabbbbccccdddd"} {
		// Each node is as likely to be a pack's first, and that decides the others.
		v, sets := roster.NewView(0, racked(racks, nodeSize).nodes), map[*roster.Node][]*roster.Node{}
		for len(sets) < len(racks) {
			_, holders, err := new(stripe.Stripes).Place(v, packSize, false, nil)
			if err != nil {
				t.Fatal(err)
			}
			sets[holders[0]] = holders
		}
		shards := map[*roster.Node]int{}
		for _, n := range slices.Concat(slices.Collect(maps.Values(sets))...) {
			shards[n]++
		}
		if counts := slices.Sorted(maps.Values(shards)); counts[0] != counts[len(racks)-1] {
			t.Errorf("%s: the nodes get %v shards", racks, counts)
		}
	}
}
