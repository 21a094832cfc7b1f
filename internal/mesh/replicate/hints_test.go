package replicate

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/sample"
)

func TestSmallEditsGoWholeOnlyWhileFastLinksKeepUp(t *testing.T) {
	small, large := chunk.New(sample.Text(1, smallEdit)), chunk.New(sample.Text(2, 2*smallEdit))
	like := map[chunk.Name][]chunk.Name{small.Name: {{1}}, large.Name: {{2}}}
	for _, c := range []struct {
		wanted, waiting int
		bound           bool
		hints           int
	}{
		{largestSegment, 0, false, 1}, {largestSegment, shortQueue, false, 2}, {segmentSize / 2, 0, false, 2}, {largestSegment, 0, true, 2},
	} {
		r, p := &Replicator{bodies: newBodies(nil)}, &peer{Link: &wan.Link{}}
		p.outbox.last = newsReply{MaxSegment: c.wanted, LinkBound: c.bound}
		r.Peers = &Peers{bySite: map[string]*peer{"b": p}}
		r.bodies.put(segment.ID{}, &body{data: make([]byte, c.waiting)})
		if kept := r.worthwhileHints(block.Build([]chunk.Chunk{small, large}), like); len(kept) != c.hints || kept[large.Name] == nil {
			t.Errorf("%+v: the hints are %v", c, kept)
		}
	}
}
