package gossip

import "github.com/meshvault/meshvault/internal/site/kv"

// MayBeFirst reports whether an empty site with the mark of a first start would go on alone.
func (g *Gossip) MayBeFirst() (may bool) {
	g.config.Group.Look(func(r kv.Reader) { may = g.mayBeFirst(r) })
	return may
}
