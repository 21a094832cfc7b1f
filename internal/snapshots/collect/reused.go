package collect

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// A commit names what it reuses from outside its parent. A pending snapshot is then
// covered by the marks of its parent and that list, and its manifest is not needed.

// ReusedBy returns that list for a tree, which is what it adds to base and the site had at the position where its backup began.
func (c *Collector) ReusedBy(ctx context.Context, base, tree chunk.Name, began consensus.Position) ([]chunk.Name, error) {
	var added, reused []chunk.Name
	err := manifest.Diff(ctx, c.Store.ProvenNodes(), base, tree, func(item manifest.Item) error {
		added = append(added, item.Name)
		return nil
	})
	if err != nil {
		return nil, err
	}
	copies, err := c.Store.Index.Lookup(ctx, added, c.Store.Table.Summary().Last)
	isOld := func(at index.Location) bool {
		p := c.Store.Table.Pack(at.Pack)
		return p != nil && p.Added <= began
	}
	for i := range copies {
		if slices.ContainsFunc(copies[i], isOld) {
			reused = append(reused, added[i])
		}
	}
	return reused, err
}

// markReused marks the lists of those roots whose parents are marked, and returns the other roots.
func (m *marker) markReused(ctx context.Context, c *cohort, roots []treewalk.Root) (rest []treewalk.Root, _ error) {
	if m.Reused == nil {
		return roots, nil
	}
	order, done := walkOrder{Mark: c.mark, Pass: 1}, newProgress()
	isUnmarked := func(id record.ID) bool { return !m.Snapshots[id] && !done.Snapshots[id] }
	m.Group.Look(func(r kv.Reader) {
		for _, root := range slices.Backward(roots) {
			e, _ := m.Catalog.Snapshots.Lookup(r, root.ID)
			if names, has := m.Reused(root.ID); has && !slices.ContainsFunc(e.Snapshot.Parents, isUnmarked) {
				order.Chunks, done.Snapshots[root.ID] = append(order.Chunks, names...), true
			} else {
				rest = append(rest, root)
			}
		}
	})
	slices.Reverse(rest)
	if _, err := send(ctx, m.coordinator, m.active()[0], doWalk, order); err != nil {
		return nil, err
	}
	m.add(&done)
	return rest, m.tellAll(ctx, done)
}
