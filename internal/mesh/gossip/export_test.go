package gossip

import (
	"context"

	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Learn records a summary, as if it had come with another site's records.
func (g *Gossip) Learn(ctx context.Context, s *rebuild.Summary) error { return g.learn(ctx, s) }
