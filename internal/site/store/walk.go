package store

import "github.com/meshvault/meshvault/internal/format/chunk"

// walkCache is the memory of one walk for the nodes that came with those that it asked for.
const walkCache = 16 << 20

// FreshNodes is like Nodes, but begins with nothing. So each node that it returns was in a pack after this call.
func (s *Store) FreshNodes() chunk.Source {
	c := &nodeCache{store: s}
	c.held.Limit = walkCache
	return c
}
