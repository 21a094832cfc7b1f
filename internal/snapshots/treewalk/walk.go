// Package treewalk goes through the manifests of many snapshots at once, spread over
// a site's nodes and in the background. Collection marks with it, and verify checks.
package treewalk

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/pace"
)

// nodeBatch is how many manifest nodes are read at once. A walk holds the names
// of one batch's children for each level that it has descended.
const nodeBatch = 256

// Walker finds out which trees are whole, and shows each of their chunks to
// Visit on the way. It enters a subtree once, however many snapshots share it,
// so its cost follows the unique data.
type Walker struct {
	Source chunk.Source
	Memo   *Memo
	Pass   Pass
	// Visit is given nodes, each with its length as Size, and the data that they
	// refer to. It returns those that are missing.
	Visit func(context.Context, []manifest.Ref) (map[chunk.Name]bool, error)
	// Flush, if set, finishes what Visit has put off. No node is remembered before that, and the caller flushes last.
	Flush func(context.Context) error
	// Pacer is nil for a walk that gives way to nothing.
	Pacer *pace.Pacer
	// Read counts the bytes of the nodes.
	Read uint64
}

// Broken returns those of the nodes that are missing, or have something missing below.
func (w *Walker) Broken(ctx context.Context, nodes []chunk.Name) (map[chunk.Name]bool, error) {
	broken, batch := map[chunk.Name]bool{}, make([]chunk.Name, 0, min(len(nodes), nodeBatch))
	for i, name := range nodes {
		switch v, known := w.Memo.get(memoKey{name, true}); {
		case known && v == w.Pass:
			broken[name] = true
		case (!known || v != whole) && !slices.Contains(batch, name):
			batch = append(batch, name)
		}
		if len(batch) == nodeBatch || len(batch) > 0 && i == len(nodes)-1 {
			if err := w.enter(ctx, batch, broken); err != nil {
				return nil, err
			}
			batch = batch[:0]
		}
	}
	return broken, nil
}

// enter walks a batch of nodes, and adds to broken. A node is remembered only
// once everything below it has been visited, so a walk can stop anywhere.
func (w *Walker) enter(ctx context.Context, batch []chunk.Name, broken map[chunk.Name]bool) error {
	below, err := w.open(ctx, batch, broken)
	if err != nil {
		return err
	}
	brokenBelow, err := w.Broken(ctx, slices.Concat(below...))
	if err != nil {
		return err
	}
	if err := w.flush(ctx); err != nil {
		return err
	}
	for i, name := range batch {
		v := whole
		if broken[name] || slices.ContainsFunc(below[i], func(n chunk.Name) bool { return brokenBelow[n] }) {
			broken[name], v = true, w.Pass
		}
		w.Memo.put(memoKey{name, true}, v)
	}
	return nil
}

func (w *Walker) flush(ctx context.Context) error {
	if w.Flush == nil {
		return nil
	}
	return w.Flush(ctx)
}

// open reads a batch of nodes and visits their data. It returns the nodes below each.
func (w *Walker) open(ctx context.Context, batch []chunk.Name, broken map[chunk.Name]bool) ([][]chunk.Name, error) {
	w.Pacer.Spend(ctx, len(batch), pace.PerNode)
	nodes, err := w.Source.Get(ctx, batch)
	if err != nil {
		return nil, err
	}
	var refs []manifest.Ref
	var parents []int // for each of refs, its place in batch
	below := make([][]chunk.Name, len(batch))
	for i, name := range batch {
		refs = append(refs, manifest.Ref{Name: name, Size: uint64(len(nodes[i])), Node: true})
		parents = append(parents, i)
		w.Read += uint64(len(nodes[i]))
		if nodes[i] == nil {
			broken[name] = true
			continue
		}
		children, err := manifest.Children(nodes[i])
		if err != nil {
			return nil, fmt.Errorf("manifest node %s: %w", name, err)
		}
		for _, child := range children {
			if child.Node {
				below[i] = append(below[i], child.Name)
			} else {
				refs = append(refs, child)
				parents = append(parents, i)
			}
		}
	}
	w.Pacer.Spend(ctx, len(refs), pace.PerName)
	missing, err := w.Visit(ctx, refs)
	for j, ref := range refs {
		if missing[ref.Name] {
			broken[batch[parents[j]]] = true
		}
	}
	return below, err
}

// Names returns the names that refs refer to.
func Names(refs []manifest.Ref) []chunk.Name {
	names := make([]chunk.Name, len(refs))
	for i, ref := range refs {
		names[i] = ref.Name
	}
	return names
}
