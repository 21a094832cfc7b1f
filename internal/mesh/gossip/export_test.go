package gossip

import (
	"context"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// MayBeFirst reports whether an empty site with the mark of a first start would go on alone.
func (g *Gossip) MayBeFirst() (may bool) {
	g.config.Group.Look(func(r kv.Reader) { may = g.mayBeFirst(r) })
	return may
}

// Learn records a summary, as if it had come with another site's records.
func (g *Gossip) Learn(ctx context.Context, s *catalog.Summary) error { return g.learn(ctx, s) }
