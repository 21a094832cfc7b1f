package repair

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// racked is an empty site with a node for each letter, which names its rack. Capitals are full, and the others have that much room.
func racked(racks string, free int64) *paper {
	p := &paper{groups: map[string]packtable.Group{}}
	for _, letter := range strings.Split(racks, "") {
		n := p.addNode()
		if n.Rack, n.Report.Space = strings.ToLower(letter), spaceWith(free); n.Rack != letter {
			n.Report.Space = spaceWith(0)
		}
		for part := range partition.Count {
			n.Report.Whole.Add(part)
		}
	}
	return p
}

// hold gives the site packs with a shard on each node that has an x.
func (p *paper) hold(data int, third bool, marks string) *paper {
	shape := packtable.Shape{Data: data, MostData: pack.MaxData, Third: third}
	for i, mark := range marks {
		if mark == 'x' {
			shape.Holders = append(shape.Holders, p.nodes[i].ID)
		}
	}
	p.groups[marks] = packtable.Group{Shape: shape, Packs: 1, Bytes: packSize}
	return p
}

func outlastsAnyRack(data int, holders []*roster.Node) bool {
	return !slices.ContainsFunc(holders, func(lost *roster.Node) bool {
		return len(slices.DeleteFunc(slices.Clone(holders), func(n *roster.Node) bool { return n.Rack == lost.Rack })) < data
	})
}

// fillUp places packs until the site refuses one, and returns how many it took.
func (p *paper) fillUp(t *testing.T, placed func(data int, holders []*roster.Node)) (packs int) {
	t.Helper()
	for v := roster.NewView(0, p.nodes); ; packs++ {
		code, holders, err := new(stripe.Stripes).Place(v, packSize, false, nil)
		if rpc.CodeOf(err) == rpc.Full {
			return packs
		} else if err != nil || slices.Contains(holders, nil) {
			t.Fatalf("a pack goes to %v: %v", holders, err)
		}
		placed(code.Data, holders)
		for _, n := range holders {
			taken := min(shard.FileSize(code.ShardSize()), n.Report.Space.Free)
			n.Report.Space.Used += taken
			n.Report.Space.Free -= taken
		}
	}
}

func TestEveryPackOfAFillingSiteOutlastsARack(t *testing.T) {
	for _, racks := range []string{"aabc", "aabbcc", "aaabbbccc", "aaaabbbccc", "aaaaaabbcc", "aaabbbcccddd", "aaabbbCCC", "AAABBBcccddd"} {
		packs := racked(racks, 100*packSize).fillUp(t, func(data int, holders []*roster.Node) {
			if !outlastsAnyRack(data, holders) {
				t.Fatalf("%s: a pack of %d+%d would be lost with a rack", racks, data, len(holders)-data)
			}
		})
		if packs < 190 {
			t.Errorf("%s is full after %d packs", racks, packs)
		}
	}
	racked("AAABBBCCCddd", 100*packSize).fillUp(t, func(int, []*roster.Node) { t.Fatal("a pack goes into the only rack with room") })
}

func TestANearlyFullSiteRebuildsTheShardThatARacksLossWouldNeed(t *testing.T) {
	p := racked("AAAbBBCCC", nodeSize/100).hold(4, true, "xxx.x.xx.")
	if work := p.assess().backlogs(); len(work) != 1 || len(work[0].targets) != 1 || work[0].targets[0].Rack != "b" || !work[0].allowance.handling().Reserve {
		t.Errorf("the work is %+v", work)
	}
}

func TestASiteIsNotHealthyWhileAPackWouldBeLostWithARack(t *testing.T) {
	for _, c := range []struct {
		marks          string
		third, healthy bool
	}{
		{"xxxxx.xx.", true, true}, {"xx.xx.xx.", true, true}, {"xx.xx.xx.", false, true},
		{"xxx.x.xx.", true, false}, {"xxxxxx...", false, false},
	} {
		for _, free := range []int64{0, nodeSize / 10} {
			h := racked("aaabbbccc", free).hold(4, c.third, c.marks).assess().health(packtable.Summary{})
			said := slices.ContainsFunc(h.Problems, func(problem string) bool { return strings.Contains(problem, "lost with one rack") })
			if said == c.healthy || free == 0 && h.Healthy != c.healthy {
				t.Errorf("%+v with %d bytes free: the problems are %q", c, free, h.Problems)
			}
		}
	}
}

func TestNoMoveLeavesAPackToBeLostWithARack(t *testing.T) {
	const racks = "aaaabbbbcccc"
	moves := 0
	for full := range 1 << len(racks) {
		p := racked(racks, nodeSize/100).hold(4, true, "xx..xx..xx..").hold(2, false, "xx..x...x...").hold(1, false, "x...x...x...")
		for i, n := range p.nodes {
			if full>>i&1 == 1 {
				n.Report.Space = spaceWith(0)
			}
		}
		s := p.assess()
		for _, work := range s.backlogs() {
			holders := slices.Clone(work.targets)
			for _, id := range work.kept {
				holders = append(holders, s.Node(id))
			}
			if moves++; !outlastsAnyRack(work.data, holders) {
				t.Fatalf("with the nodes %012b full, the work is %+v", full, work)
			}
		}
	}
	if moves == 0 {
		t.Error("nothing was moved")
	}
}
