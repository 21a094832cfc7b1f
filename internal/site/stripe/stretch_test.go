package stripe

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

func TestAWholePackIsReadFromTheNodesWithTheShortestBacklogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, p := new(Stripes), new(packtable.Pack)
		var nodes []*roster.Node
		for id := range uint64(4) {
			nodes = append(nodes, &roster.Node{Member: consensus.Member{ID: id + 1}, Up: true})
			p.Shards = append(p.Shards, packtable.Shard{Node: id + 1})
		}
		expect := func(when string, want ...int) {
			if got := s.rankedForStretch(roster.NewView(0, nodes), p); !slices.Equal(got, want) {
				t.Errorf("%s, the order is %v and not %v", when, got, want)
			}
		}
		s.backlogs.note(1, 2*time.Second)
		s.backlogs.note(2, time.Second)
		expect("with two backlogs", 2, 3, 1, 0)
		time.Sleep(time.Second)
		expect("once one has passed", 1, 2, 3, 0)
		p.Shards[1].Bad = true
		expect("with a bad shard", 2, 3, 0, 1)
	})
}
