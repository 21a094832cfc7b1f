package repair

import (
	"testing"

	"meshvault/internal/site/roster"
	"meshvault/internal/site/shard"
)

func TestRebuiltShardsGoToAllNodesThatAreAboutAsEmpty(t *testing.T) {
	for want, loads := range map[int][]uint64{1: {0, 500, 510, 700}, 3: {490, 500, 510, 700}} {
		s := &survey{load: map[uint64]uint64{}}
		var nodes []*roster.Node
		for id, load := range loads {
			n := &roster.Node{Report: roster.Report{Space: shard.Space{Free: 1000}}}
			n.ID, s.load[uint64(id)] = uint64(id), load
			nodes = append(nodes, n)
		}
		if got := len(s.emptiest(nodes, 1)); got != want {
			t.Errorf("with loads %v there are %d targets, not %d", loads, got, want)
		}
	}
}
