package repair

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// lot is how many packs a paper site places, and repairs, at a time.
const lot = 2048

// move adds lots of a shape, or takes them away, with their shards.
func (p *paper) move(shape packtable.Shape, lots int64) {
	slices.Sort(shape.Holders)
	g := p.groups[shape.String()]
	g.Shape, g.Packs = shape, uint64(int64(g.Packs)+lots*lot)
	if g.Bytes = g.Packs * packSize; g.Packs == 0 {
		delete(p.groups, shape.String())
	} else {
		p.groups[shape.String()] = g
	}
	for _, n := range p.nodes {
		if slices.Contains(shape.Holders, n.ID) {
			n.Report.Space = spaceWith(n.Report.Space.Free - lots*lot*packSize/int64(shape.Data))
		}
	}
}

// holding is a site with a node for each letter of racks, or for each dot, whose data is that share of its disks before coding.
func holding(t *testing.T, racks string, share float64) *paper {
	p := racked(racks, nodeSize)
	for _, n := range p.nodes {
		n.Rack, n.Report.Space = strings.Trim(n.Rack, "."), spaceWith(nodeSize)
	}
	for range int(share * float64(len(racks)) * nodeSize / (lot * packSize)) {
		code, nodes, err := new(stripe.Stripes).Place(roster.NewView(0, p.nodes), packSize, false, nil)
		if err != nil {
			t.Fatal(err)
		}
		shape := packtable.Shape{Data: code.Data, MostData: pack.MaxData, Third: len(nodes) == code.Width()}
		for _, n := range nodes {
			shape.Holders = append(shape.Holders, n.ID)
		}
		p.move(shape, 1)
	}
	return p
}

// repairWithout has the first nodes stay away until repair has nothing left to mend. It returns the fewest
// spares of any pack, and the share of its room that the fullest node has used.
func (p *paper) repairWithout(down int) (spares int, fullness float64) {
	for _, n := range p.nodes[:down] {
		n.Up, n.Gone = false, true
	}
	for {
		s := p.assess()
		work := s.backlogs()
		if len(work) == 0 || work[0].urgency > leaving {
			spares = pack.MaxSpares
			for _, g := range s.groups {
				spares = min(spares, s.ShapeSpares(g.Shape))
			}
			for _, n := range p.nodes[down:] {
				fullness = max(fullness, float64(n.Report.Space.Used)/nodeSize)
			}
			return spares, fullness
		}
		c := work[0]
		mended := packtable.Shape{Data: c.data, MostData: pack.MaxData, Third: c.third, Holders: slices.Clone(c.kept)}
		for _, n := range c.targets {
			mended.Holders = append(mended.Holders, n.ID)
		}
		for _, id := range c.shape.Holders { // Those that are away keep the places that nobody has taken.
			if c.data == c.shape.Data && !s.Node(id).Up && len(mended.Holders) < c.width() {
				mended.Holders = append(mended.Holders, id)
			}
		}
		p.move(c.shape, -1)
		p.move(mended, 1)
	}
}

func TestRepairBeginsNoSpareThatWouldFillTheSite(t *testing.T) {
	const twelve, fourRacks = "............", "aaabbbcccddd"
	for _, c := range []struct {
		racks             string
		down              int
		factor, usedFirst float64
		spares            int
		most              float64
	}{
		{twelve, 3, 1.375, 0.55, 3, 0.82},
		{twelve, 3, 1.375, 0.70, 2, 0.88},
		{twelve, 3, 1.375, 0.76, 1, 0.84},
		{twelve, 1, 1.375, 0.76, 3, 0.84},
		{fourRacks, 3, 1.5, 0.60, 3, 0.82},
		{fourRacks, 3, 1.5, 0.72, 2, 0.92},
		{"......", 2, 1.5, 0.40, 2, 0.82},
		{"......", 2, 1.5, 0.60, 1, 0.82},
	} {
		t.Run(fmt.Sprint(c.racks, c.down, c.usedFirst), func(t *testing.T) {
			p := holding(t, c.racks, c.usedFirst/c.factor)
			spares, fullness := p.repairWithout(c.down)
			if t.Logf("%d spares, and %.1f%% full", spares, 100*fullness); spares != c.spares || fullness > c.most {
				t.Errorf("want %d spares, and at most %.0f%%", c.spares, 100*c.most)
			}
			h := p.assess().health(packtable.Summary{})
			if said := strings.Contains(strings.Join(h.Problems, "\n"), "a second would fill"); said != (spares == 1) {
				t.Errorf("the problems are %q", h.Problems)
			}
		})
	}
}

// These are the last two rows of the table in docs/hardware.md.
func TestASiteThatFollowsTheSizingGuideRegainsTwoSpares(t *testing.T) {
	for _, c := range []struct {
		racks  string
		down   int
		factor float64
	}{
		{"....", 1, 4}, {".....", 1, 2.5}, {"......", 1, 2}, {".......", 2, 2.34}, {"........", 2, 2}, {".........", 2, 1.8}, {"..........", 2, 1.67},
		{"...........", 3, 1.84}, {"............", 3, 1.72}, {strings.Repeat(".", 13), 3, 1.72}, {strings.Repeat(".", 24), 3, 1.72},
		{"aaabbbcccddd", 3, 1.85}, {"aaaabbbbcccc", 4, 2.4},
	} {
		if spares, fullness := holding(t, c.racks, 0.9/c.factor).repairWithout(c.down); spares < pack.Spares || fullness > 0.95 {
			t.Errorf("%+v: %d spares, and %.1f%% full", c, spares, 100*fullness)
		}
	}
}
