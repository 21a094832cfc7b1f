package store

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// HaveInReach is Have for a caller who can be sent any chunk again, and concludes nothing from Absent.
// While too many nodes are down, it also calls a chunk Absent that can't be found or read without them.
func (lc *Locator) HaveInReach(ctx context.Context, names []chunk.Name, after consensus.Position) ([]Presence, error) {
	presence, err := lc.Have(ctx, names, after)
	if !lc.health.TooManyDown() {
		return presence, err
	}
	if rpc.CodeOf(err) == rpc.Unavailable {
		presence, err = lc.Have(ctx, names, 0)
	}
	v, l := lc.roster.View(), located{packs: map[packtable.Number]*packtable.Pack{}}
	lc.group.Look(func(r kv.Reader) {
		for i, p := range presence {
			if p.State == Weak && !l.readable(v, l.load(r, p.Pack)) {
				presence[i] = Presence{}
			}
		}
	})
	return presence, err
}

// readable reports whether the nodes that are up have enough of a pack, and of those that it depends on.
func (l located) readable(v *roster.View, p *packtable.Pack) bool {
	if p == nil || v.Spares(p) < 0 {
		return false
	}
	for _, dependency := range p.Dependencies {
		if !l.readable(v, l.packs[dependency.Pack]) {
			return false
		}
	}
	return true
}
