package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Lacking returns blocks with only the chunks that the site does not hold
// durably, each once. It may keep one that the site has just stored.
func (s *Store) Lacking(ctx context.Context, blocks []block.Block) ([]block.Block, error) {
	names := block.Names(blocks)
	presence, err := s.Have(ctx, names, 0)
	if err != nil {
		return nil, err
	}
	seen := make(map[chunk.Name]bool, len(names))
	return block.Keep(blocks, func(i int) bool {
		keep := presence[i].State != Durable && !seen[names[i]]
		seen[names[i]] = true
		return keep
	}), nil
}
