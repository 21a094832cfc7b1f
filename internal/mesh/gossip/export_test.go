package gossip

import (
	"context"

	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Learn records a summary, as if it had come with another site's records.
func (g *Gossip) Learn(ctx context.Context, s *catalog.Summary) error { return g.learn(ctx, s) }
