package ingest

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
)

// ownNames tells which names a commit may refer to: those on its receipts, and those in its base.
type ownNames struct {
	nodes      chunk.Source
	sent       *nameset.Set
	inBase     *nameset.Tree
	base, root chunk.Name
	// followed is set once inBase has been led to all that the commit takes out of the base.
	followed bool
}

// has looks where the commit has added something, then where it has removed something, which
// is where anything moved came from, and only then through the rest of the base.
func (o *ownNames) has(ctx context.Context, name chunk.Name) (bool, error) {
	if has, err := o.hasNear(ctx, name); has || err != nil {
		return has, err
	}
	if !o.followed && !o.base.IsZero() {
		o.followed = true
		own := chunk.Only(o.nodes, o.hasNear) // The time taken must not tell what other hosts have stored.

		_ = manifest.Diff(ctx, own, o.root, o.base, func(manifest.Item) error { return nil }) // A failure only costs reads.
	}
	return o.inBase.Has(ctx, name)
}

func (o *ownNames) hasNear(ctx context.Context, name chunk.Name) (bool, error) {
	if has, err := o.sent.Has(name); has || err != nil {
		return has, err
	}
	return o.inBase.HasNear(ctx, name)
}
