package repair

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const packSize = 4 << 20

// paper is a site that exists only as its members and its groups.
type paper struct {
	nodes  []*roster.Node
	groups map[string]packtable.Group
}

func (p *paper) addNode() *roster.Node {
	n := &roster.Node{Up: true, Report: roster.Report{Booted: 1, Counted: true, Space: shard.Space{Free: 1 << 40}}}
	n.ID, p.nodes = mix(uint64(len(p.nodes)+1)), append(p.nodes, n)
	return n
}

func (p *paper) count(holders []uint64, packs int) {
	shape := packtable.Shape{Data: pack.MaxData, MostData: pack.MaxData, Holders: slices.Sorted(slices.Values(holders)), Third: true}
	left := uint64(int(p.groups[shape.String()].Packs) + packs)
	p.groups[shape.String()] = (packtable.Group{Shape: shape, Packs: left, Bytes: left * packSize})
	if left == 0 {
		delete(p.groups, shape.String())
	}
}

func (p *paper) assess() *assessment {
	return newAssessment(roster.NewView(0, p.nodes), slices.Collect(maps.Values(p.groups)))
}

// evenSite has equally many packs on each set of holders that writers choose.
func evenSite(t *testing.T, nodes int) *paper {
	p := &paper{groups: map[string]packtable.Group{}}
	for range nodes {
		p.addNode()
	}
	for len(p.groups) < nodes {
		_, holders, err := new(stripe.Stripes).Place(roster.NewView(0, p.nodes), packSize, false, nil)
		if err != nil {
			t.Fatal(err)
		}
		var ids []uint64
		for _, n := range holders {
			ids = append(ids, n.ID)
		}
		p.count(ids, 1)
	}
	for _, g := range p.groups {
		p.count(g.Shape.Holders, 200-int(g.Packs))
	}
	return p
}

// rebuild mends a pack of each shape that lacks a shard, in turn. It returns the targets of the first round.
func (p *paper) rebuild() (first map[uint64]bool) {
	for {
		targets := map[uint64]bool{}
		for _, c := range p.assess().backlogs() {
			if c.urgency == leaving {
				p.count(c.shape.Holders, -1)
				p.count(append(c.kept, c.targets[0].ID), 1)
				targets[c.targets[0].ID] = true
			}
		}
		if len(targets) == 0 {
			return first
		}
		if first == nil {
			first = targets
		}
	}
}

func TestARebuildWritesToManyNodesAndKeepsDisksEvenAndShapesFew(t *testing.T) {
	for _, nodes := range []int{24, 48} {
		p := evenSite(t, nodes)
		for lost := 1; lost <= 5; lost++ {
			p.nodes = p.nodes[1:]
			before := len(p.groups)
			targets := p.rebuild()
			loads := slices.Collect(maps.Values(p.assess().load))
			spread := float64(slices.Max(loads)) / float64(slices.Min(loads))
			t.Logf("%d of %d nodes lost: %d targets at first, %d shapes, the fullest has %.2f times the emptiest", lost, nodes, len(targets), len(p.groups), spread)
			if len(targets) < 5 || len(p.groups) > 2*before || spread > 1.2 {
				t.Fail()
			}
		}
	}
}

func TestAnEmptyNodeIsRebuiltOnFirst(t *testing.T) {
	p := evenSite(t, 24)
	empty := p.addNode()
	p.nodes = p.nodes[1:]
	if targets := p.rebuild(); len(targets) != 1 || !targets[empty.ID] {
		t.Errorf("the targets are %v", targets)
	}
}

// BenchmarkBacklogs is the look that each node takes four times a second, at a healthy site of 64 nodes with 2,000 shapes.
func BenchmarkBacklogs(b *testing.B) {
	p, random := &paper{groups: map[string]packtable.Group{}}, rand.New(rand.NewPCG(1, 1))
	var ids []uint64
	for range 64 {
		ids = append(ids, p.addNode().ID)
	}
	for range 2000 {
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		p.count(ids[:pack.MaxData+pack.MaxSpares], 100)
	}
	for b.Loop() {
		p.assess().backlogs()
	}
}
