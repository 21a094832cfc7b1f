package repair

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const (
	nodeSize    = 1 << 40
	nodeReserve = 1 << 30
)

func spaceWith(free int64) shard.Space {
	return shard.Space{Used: nodeSize - free, Free: free, Reserve: free + nodeReserve}
}

// filled is a site whose nodes each have that much room, and whose packs of that width are on the first few.
func filled(nodes int, free int64, data, holders int) *paper {
	p := &paper{}
	shape := packtable.Shape{Data: data, MostData: pack.MaxData}
	for i := range nodes {
		n := p.addNode()
		n.Report.Space = spaceWith(free)
		if i < holders {
			shape.Holders = append(shape.Holders, n.ID)
		}
	}
	packs := uint64(data) * uint64(nodeSize-free) / packSize
	p.groups = map[string]packtable.Group{"": {Shape: shape, Packs: packs, Bytes: packs * packSize}}
	return p
}

func TestStandInsForNodesThatAreAwayLeaveRoomForBackups(t *testing.T) {
	for away := 1; away <= 2; away++ {
		for free, repairs := range map[int64]bool{nodeSize / 2: true, nodeSize / 25: false} {
			p := filled(6, free, 4, 6)
			for _, n := range p.nodes[:away] {
				n.Up, n.Gone = false, true
			}
			work := p.assess().backlogs()
			if len(work) > 0 != repairs || repairs && !work[0].allowance.handling().StandIn {
				t.Errorf("with %d nodes away and %d bytes free, the work is %+v", away, free, work)
			}
		}
	}
}

func TestAFullSiteRebuildsALostShardInItsReserve(t *testing.T) {
	if work := filled(3, 0, 1, 2).assess().backlogs(); len(work) != 1 || !work[0].allowance.handling().Reserve {
		t.Errorf("the work is %+v", work)
	}
}

func TestANewNodeRelievesAFullSite(t *testing.T) {
	p := filled(3, 0, 1, 3)
	added := p.addNode()
	if work := p.assess().backlogs(); len(work) != 1 || work[0].targets[0] != added {
		t.Errorf("the work is %+v", work)
	}
}

func TestNoPackIsWrittenThatRoomWouldKeepAtOneSpare(t *testing.T) {
	p := filled(3, nodeSize/2, 1, 3)
	place := func() rpc.Code {
		_, _, err := new(stripe.Stripes).Place(roster.NewView(0, p.nodes), packSize, false, nil)
		return rpc.CodeOf(err)
	}
	p.nodes[0].Report.Space = spaceWith(0)
	if code := place(); code != rpc.Full {
		t.Errorf("with a node full of shards: %q", code)
	}
	p.nodes[0].Up = false
	if code := place(); code != rpc.Full {
		t.Errorf("while that node restarts: %q", code)
	}
	p.nodes[0].Gone = true
	if code := place(); code != rpc.Full {
		t.Errorf("with that node gone: %q", code)
	}
	for _, space := range []shard.Space{spaceWith(nodeSize / 2), {Used: nodeSize / 2, Overrun: true}} {
		for _, gone := range []bool{false, true} {
			p.nodes[0].Gone, p.nodes[0].Report.Space = gone, space
			if code := place(); code != "" {
				t.Errorf("with a node down that had %+v: %q", space, code)
			}
		}
	}
}

func TestANodeThatStaysDownBesideAFullOneStopsNoWrite(t *testing.T) {
	for name, fail := range map[string]func(*roster.Node){
		"down":     func(n *roster.Node) { n.Up, n.Gone = false, true },
		"diskless": func(n *roster.Node) { n.Report.Space.Failure, n.Diskless = "its disk is missing", true },
	} {
		p := filled(4, nodeSize/2, 1, 3)
		p.nodes[0].Report.Space = spaceWith(0)
		fail(p.nodes[1])
		code, _, err := new(stripe.Stripes).Place(roster.NewView(0, p.nodes), packSize, false, nil)
		if err != nil || code.Data != 1 {
			t.Errorf("with a node %s, the pack gets %+v, %v", name, code, err)
		}
	}
}

func TestANodeIsFullHoweverLittleRepairHasLeftOfItsReserve(t *testing.T) {
	for _, left := range []int64{0, packSize / 2, nodeReserve} {
		for _, size := range []uint32{1000, packSize} {
			for overrun, want := range map[bool]rpc.Code{false: rpc.Full, true: ""} {
				p := filled(3, nodeSize/2, 1, 3)
				p.nodes[0].Report.Space = shard.Space{Used: nodeSize, Reserve: left, Overrun: overrun}
				if _, _, err := new(stripe.Stripes).Place(roster.NewView(0, p.nodes), size, false, nil); rpc.CodeOf(err) != want {
					t.Errorf("with a reserve of %d, and overrun %v, a pack of %d gets %v", left, overrun, size, err)
				}
			}
		}
	}
}
