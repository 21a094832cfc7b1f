package stripe

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// copyPatience is how long a shard that is to move is waited for. All nodes ask the same holder
// at once, and each that gives up reads a whole pack in its place.
const copyPatience = 4 * packPatience

// ReadShards returns those shards of a pack for which nodes has a new holder, and nil for the others. Each holder
// checks every page as it reads. It fails if a shard is rotten, gone or late. The bytes are valid until loan ends.
func (s *Stripes) ReadShards(ctx context.Context, loan *buffer.Loan, p *packtable.Pack, nodes []*roster.Node) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	v, shards := s.roster.View(), make([][]byte, len(nodes))
	var reads errgroup.Group
	for i, to := range nodes {
		if to == nil {
			continue
		}
		reads.Go(func() error {
			if s.rank(v, p.Shards[i]) > prompt {
				return rpc.Errorf(rpc.Unavailable, "shard %s is bad, or its node is slow or down", p.Name(i))
			}
			f := s.fetch(ctx, loan, v.Node(p.Shards[i].Node), piece{pack: p, shard: i, ranges: []pack.Range{{Length: p.Code().ShardSize()}}})[0]
			if shards[i] = f.data; f.err == nil && !f.good() {
				return rpc.Errorf(rpc.Unavailable, "shard %s is rotten or gone", p.Name(i))
			}
			return f.err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return shards, nil
}
