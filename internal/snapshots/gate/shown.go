package gate

import (
	"context"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// shown is a moment of the catalog, and a position of the log at which it had come.
type shown struct {
	catalog ledger.Cursor
	at      consensus.Position
}

// SettleShown returns once the snapshots that this node has shown would be listed again from the disks alone,
// or the disks have refused that, and reports which. It costs nothing while the catalog stays as it is.
func (g *Gate) SettleShown(ctx context.Context) (settled bool, _ error) {
	last := g.shown.Load()
	g.group.View(func(r kv.Reader, at consensus.Position) {
		if now := ledger.Now(r); last == nil || last.catalog != now {
			last = &shown{now, at}
			g.shown.Store(last)
		}
	})
	if err := g.store.Copies.SettleForRead(ctx, last.at); err != nil {
		return false, err
	}
	return g.store.Copies.IsSettled(last.at), nil
}
