package gate

import (
	"context"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// nodesAtOnce is how many nodes of one level of a file's tree are read together.
const nodesAtOnce = 64

// CheckFiles is Check for the contents of files that are in no tree yet, such as objects on their way
// into a bucket's journal. This node must have applied the writes of their chunks. The Proof has no Root.
func (g *Gate) CheckFiles(ctx context.Context, files []manifest.Content) (*Proof, error) {
	c := &checker{Gate: g, at: g.group.Applied(), packs: map[packtable.Number]bool{}}
	c.Check = Check{FromHost: true, Found: func(manifest.Item, bool) error { return nil }}
	var refs []manifest.Ref
	for _, f := range files {
		refs = append(refs, f.Refs()...)
	}
	err := c.descend(ctx, refs)
	if err == nil {
		err = c.flush(ctx)
	}
	if err != nil || c.incomplete {
		return nil, err
	}
	return &Proof{At: c.at, Packs: slices.Sorted(maps.Keys(c.packs))}, nil
}

// descend looks up refs, and all that is below those that are nodes.
func (c *checker) descend(ctx context.Context, refs []manifest.Ref) error {
	var nodes []chunk.Name
	for _, ref := range refs {
		if c.batch = append(c.batch, manifest.Item{Ref: ref}); ref.Node {
			nodes = append(nodes, ref.Name)
		}
	}
	if len(c.batch) >= lookupBatch {
		if err := c.flush(ctx); err != nil {
			return err
		}
	}
	for names := range slices.Chunk(nodes, nodesAtOnce) {
		found, err := c.Get(ctx, names)
		if err != nil {
			return err
		}
		for _, node := range found {
			if c.incomplete = c.incomplete || node == nil; c.incomplete {
				return nil
			}
			children, err := manifest.Children(node)
			if err != nil {
				return rpc.Errorf(rpc.Invalid, "%w", err)
			}
			if err := c.descend(ctx, children); err != nil {
				return err
			}
		}
	}
	return nil
}

// Present has propose put the claim that new data of host is whole into an entry of the site's log, once the nodes that
// hold the data have answered. It calls propose again, with a renewed claim, if that returns ErrOvertaken and the proof still holds.
func (g *Gate) Present(ctx context.Context, host string, proof *Proof, propose func(Claim) error) error {
	if err := g.mayTakeBackups(); err != nil {
		return err
	}
	return g.PresentConfirmed(ctx, host, proof, propose)
}

// PresentConfirmed is Present for data that the site has confirmed already. A retired site and old machines must still hand that over.
func (g *Gate) PresentConfirmed(ctx context.Context, host string, proof *Proof, propose func(Claim) error) error {
	return g.present(ctx, host, proof, func(c Claim) error {
		v, err := g.store.Health.Witnesses(ctx, func(v *roster.View) bool { return g.keepsSpares(v, proof) })
		if err != nil {
			return err
		}
		if !g.keepsSpares(v, proof) {
			return errNoSpare
		}
		return propose(c)
	})
}

// Accept must be called by a command that makes a claim's chunks a root for collection, before it writes anything.
// It returns ErrOvertaken if they may no longer be safe.
func (u Rules) Accept(tx kv.Tx, c Claim) error {
	if !u.stands(tx, c) {
		return ErrOvertaken
	}
	u.recordUse(tx, c)
	return nil
}

// Copied returns the tree of the newest snapshot of the same job that another site lists too, or zero. Rot in that costs only a fetch.
func (g *Gate) Copied(ctx context.Context, s *record.Snapshot) chunk.Name {
	_, root := g.copiedElsewhere(ctx, Reuse{Snapshot: s})
	return root
}
