package stripe

import (
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// warmEvery is the section of a shard that a spindle reads around any byte.
const warmEvery = 4 << 20

// Holder returns the node from which ReadFrames would take the start of a frame, or nil if it would use parity.
func (s *Stripes) Holder(v *roster.View, p *packtable.Pack, frame pack.Range) *roster.Node {
	_, node := s.source(v, p, int(frame.Offset/p.Code().ShardSize()))
	return v.Node(node)
}

// Warm has the nodes that ReadFrames would ask bring the frames from their spindles into
// memory, by reading one byte of each section. It returns once they have, or have failed to.
func (s *Stripes) Warm(ctx context.Context, reads []*Read) {
	v, pieces := s.roster.View(), map[uint64][]piece{}
	for _, r := range reads {
		var ranges [pack.MaxData][]pack.Range
		for _, frame := range r.Frames {
			for shard, part := range r.Pack.Code().Locate(frame) {
				if n := len(ranges[shard]); n == 0 || ranges[shard][n-1].Offset/warmEvery < part.Offset/warmEvery {
					ranges[shard] = append(ranges[shard], pack.Range{Offset: part.Offset, Length: 1})
				}
			}
		}
		for shard, ranges := range ranges {
			if len(ranges) > 0 {
				source, node := s.source(v, r.Pack, shard)
				pieces[node] = append(pieces[node], piece{pack: r.Pack, shard: source, ranges: ranges})
			}
		}
	}
	var calls sync.WaitGroup
	for _, n := range v.Nodes {
		if len(pieces[n.ID]) > 0 && n.HasSpindles() {
			calls.Go(func() { s.fetch(ctx, nil, n, pieces[n.ID]...) })
		}
	}
	calls.Wait()
}
