package repair

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

func TestANodeIsNoSpareUntilTheTableKnowsWhatItsLostDiskHeld(t *testing.T) {
	p := filled(6, nodeSize/2, 4, 6)
	for _, n := range p.nodes {
		for part := range partition.Count {
			n.Report.Whole.Add(part)
		}
	}
	for i, want := range []int{2, 1, 0} {
		if h := p.assess().health(packtable.Summary{}); h.Spares != want || h.Healthy != (i == 0) {
			t.Errorf("with %d such nodes: %d spares, and problems %q", i, h.Spares, h.Problems)
		}
		p.nodes[i].Report.Recounting = true
	}
}

func TestNodesThatCheckTheirDisksAreNotSaidToBeAway(t *testing.T) {
	p := filled(6, nodeSize/2, 4, 6)
	for _, n := range p.nodes {
		n.Report.Counted = false
	}
	for down := range 4 {
		said := strings.Join(p.assess().health(packtable.Summary{}).Problems, "\n")
		if away := down > 2; strings.Contains(said, "disks return") != away || strings.Contains(said, "finished checking") == away {
			t.Errorf("with %d nodes down and the rest checking:\n%s", down, said)
		}
		p.nodes[down].Up = false
	}
}

func TestShardsThatWereSetAsideAreNamedBeforeAnyLossIsAccepted(t *testing.T) {
	p := filled(6, nodeSize/2, 4, 6)
	said := func() string {
		s := p.assess()
		s.halt = "disks are missing"
		return strings.Join(s.health(packtable.Summary{Unaudited: 1}).Problems, "\n")
	}
	if !strings.Contains(said(), AcceptLossCommand) {
		t.Errorf("with no such shards:\n%s", said())
	}
	p.nodes[1].Name, p.nodes[1].Report.Unlinked = "a-2", []string{"/data/set-aside-1/shards"}
	if !strings.Contains(said(), "meshvault disk add a-2 /data/set-aside-1/shards") || strings.Contains(said(), AcceptLossCommand) {
		t.Errorf("with them:\n%s", said())
	}
}
