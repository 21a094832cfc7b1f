package gate

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// mostChanged bounds the items of a change, to about 6 MB.
const mostChanged = 1 << 16

// change is the outcome of a Check's diff, which saves CheckReuse from making the same one.
type change struct {
	base, root chunk.Name
	items      []changed
}

// changed is a new chunk or node, and the old ones that it replaces.
type changed struct {
	name chunk.Name
	like []chunk.Name
}

// with adds an item. It returns nil if c is nil or full.
func (c *change) with(item manifest.Item) *change {
	if c == nil || len(c.items) == mostChanged {
		return nil
	}
	c.items = append(c.items, changed{item.Name, item.Like})
	return c
}

// eachChanged visits what the tree at root has and the one at base lacks. proof may be nil.
// Without a root, it visits the old contents of the proof's files.
func (g *Gate) eachChanged(ctx context.Context, proof *Proof, base, root chunk.Name, visit func(changed) error) error {
	if root.IsZero() {
		return descend(ctx, g.store.Lenient.Nodes(), proof.old, func(ref manifest.Ref) error { return visit(changed{name: ref.Name}) })
	}
	if proof == nil || proof.change == nil || proof.change.base != base || proof.change.root != root {
		return manifest.Diff(ctx, g.store.Lenient.Nodes(), base, root, func(item manifest.Item) error { return visit(changed{item.Name, item.Like}) })
	}
	for _, item := range proof.change.items {
		if err := visit(item); err != nil {
			return err
		}
	}
	return nil
}
