package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

func TestTheSizeAndFullnessOfASiteDecideItsCode(t *testing.T) {
	for _, c := range []struct {
		nodes, percentUsed int
		want               string
	}{
		{3, 0, "1+2"}, {6, 0, "4+2"}, {7, 0, "4+3"}, {10, 0, "7+3"}, {11, 0, "8+3"}, {100, 0, "8+3"}, {12, 79, "8+3"}, {12, 81, "8+2"},
	} {
		p := filled(c.nodes, nodeSize/100*int64(100-c.percentUsed), 1, 3)
		code, nodes, err := new(stripe.Stripes).Place(roster.NewView(0, p.nodes), packSize, false, nil)
		if got := fmt.Sprintf("%d+%d", code.Data, len(nodes)-code.Data); err != nil || got != c.want {
			t.Errorf("%+v: %s, %v", c, got, err)
		}
	}
}

func TestOldPacksMoveOverOnlyWithRoomAndAllNodes(t *testing.T) {
	p := filled(12, nodeSize/2, 8, 10)
	if work := p.assess().backlogs(); len(work) != 1 || work[0].urgency != thirdDue || !work[0].third || len(work[0].targets) != 1 {
		t.Errorf("the work is %+v", work)
	}
	p.nodes[11].Up, p.nodes[11].Gone = false, true
	for what, p := range map[string]*paper{"a node down": p, "little room": filled(12, nodeSize/100*24, 8, 10)} {
		for _, work := range p.assess().backlogs() {
			if work.third {
				t.Errorf("with %s, the work is %+v", what, work)
			}
		}
	}
}

func TestAFullSiteSpendsNoRoomOnAThirdSpare(t *testing.T) {
	p := filled(12, nodeSize/25, 8, 11)
	g := p.groups[""]
	g.Shape.Third = true
	p.groups[""], p.nodes = g, p.nodes[1:]
	if work := p.assess().backlogs(); len(work) != 1 || work[0].third || work[0].data != 8 || len(work[0].targets) != 10 {
		t.Errorf("the work is %+v", work)
	}
}

func TestANodeWithAFullDataFolderGetsAShardThatNoOtherCanTake(t *testing.T) {
	for _, c := range []struct{ nodes, full, shards int }{{3, 1, 3}, {4, 1, 3}, {4, 2, 3}, {3, 2, 0}} {
		p := filled(c.nodes, nodeSize, 1, 3)
		for _, n := range p.nodes[:c.full] {
			n.Report.Space.Folder = shard.Folder{Size: 1 << 30}
		}
		_, nodes, err := new(stripe.Stripes).Place(roster.NewView(0, p.nodes), packSize, false, nil)
		if len(nodes) != c.shards || slices.Contains(nodes, nil) || (err == nil) != (c.shards > 0) {
			t.Errorf("%+v: the nodes are %v, with %v", c, nodes, err)
		}
	}
}

func TestPacksWaitADayForTheNodeThatHasTheirThirdSpare(t *testing.T) {
	for down, recoded := range map[time.Duration]bool{time.Hour: false, 25 * time.Hour: true} {
		p := filled(8, nodeSize/2, 5, 8)
		g := p.groups[""]
		g.Shape.Third = true
		p.groups[""] = g
		p.nodes[0].Up, p.nodes[0].Gone, p.nodes[0].Since = false, true, time.Now().Add(-down)
		if work := p.assess().backlogs(); len(work) > 0 != recoded || recoded && len(work[0].targets) != 7 {
			t.Errorf("after %v the work is %+v", down, work)
		}
	}
}
