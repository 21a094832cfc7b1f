package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// walkCache is the memory of one walk for the nodes that came with those that it asked for.
const walkCache = 16 << 20

// FreshNodes is like Nodes, but begins with nothing. So each node that it returns was in a pack after this call.
func (s *Store) FreshNodes() chunk.Source {
	c := &nodeCache{store: s}
	c.held.Limit = walkCache
	return c
}

// ProvenNodes is FreshNodes for reads on whose word data is freed, which can't be taken back. A node is
// absent only if no pack has it. A read fails if it may only be away, or repair does not soon give up its pack.
func (s *Store) ProvenNodes() chunk.Source { return provenNodes{s.FreshNodes()} }

type provenNodes struct{ fresh chunk.Source }

func (p provenNodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return p.fresh.Get(context.WithValue(ctx, proofKey{}, inNoPack), names)
}
