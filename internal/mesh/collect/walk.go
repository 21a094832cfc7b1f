package collect

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
)

// nodeBatch is how many manifest nodes are read at once. A walk holds the names
// of one batch's children for each level that it has descended.
const nodeBatch = 96

// nameSet is a set of names. A nil one is empty.
type nameSet = map[chunk.Name]bool

// walker finds out which trees are whole, and shows each of their chunks to
// visit on the way. It enters a subtree once, however many snapshots share it,
// so its cost follows the unique data.
type walker struct {
	source chunk.Source
	memo   *memo
	// pass is not zero.
	pass verdict
	// visit is given nodes, each with its length as Size, and the data that they
	// refer to. It returns those that are missing.
	visit func(context.Context, []manifest.Ref) (nameSet, error)
	// rest is called after each batch, with the time at which that began.
	rest func(context.Context, time.Time)
	// read counts the bytes of the nodes.
	read uint64
}

// broken returns those of the nodes that are missing, or have something missing below.
func (w *walker) broken(ctx context.Context, nodes []chunk.Name) (nameSet, error) {
	broken, batch := nameSet{}, make([]chunk.Name, 0, min(len(nodes), nodeBatch))
	for i, name := range nodes {
		switch v, known := w.memo.get(memoKey{name, true}); {
		case known && v == w.pass:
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
func (w *walker) enter(ctx context.Context, batch []chunk.Name, broken nameSet) error {
	below, err := w.open(ctx, batch, broken)
	if err != nil {
		return err
	}
	brokenBelow, err := w.broken(ctx, slices.Concat(below...))
	if err != nil {
		return err
	}
	for i, name := range batch {
		v := whole
		if broken[name] || slices.ContainsFunc(below[i], func(n chunk.Name) bool { return brokenBelow[n] }) {
			broken[name], v = true, w.pass
		}
		w.memo.put(memoKey{name, true}, v)
	}
	return nil
}

// open reads a batch of nodes and visits their data. It returns the nodes below each.
func (w *walker) open(ctx context.Context, batch []chunk.Name, broken nameSet) ([][]chunk.Name, error) {
	defer w.rest(ctx, time.Now())
	nodes, err := w.source.Get(ctx, batch)
	if err != nil {
		return nil, err
	}
	var refs []manifest.Ref
	var parents []int // for each of refs, its place in batch
	below := make([][]chunk.Name, len(batch))
	for i, name := range batch {
		refs, parents = append(refs, manifest.Ref{Name: name, Size: uint64(len(nodes[i])), Node: true}), append(parents, i)
		if w.read += uint64(len(nodes[i])); nodes[i] == nil {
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
				refs, parents = append(refs, child), append(parents, i)
			}
		}
	}
	missing, err := w.visit(ctx, refs)
	for j, ref := range refs {
		if missing[ref.Name] {
			broken[batch[parents[j]]] = true
		}
	}
	return below, err
}

type walkOrder struct {
	Roots []chunk.Name
	Pass  verdict
}

type walkResult struct {
	// Broken has the roots that are not whole. Unless the walk was marking, it names their files.
	Broken map[chunk.Name]casualties
	// Fresh is the bytes that the walk was the first to mark, and Read those that it read.
	Fresh, Read uint64
	// Absent says that something was missing that no pack even claims to hold.
	Absent bool
}

var doWalk = orderMethod[walkOrder, walkResult]("walk")

// walk reads past the cache of nodes, which it would only flush, and which proves nothing.
func (t *task) walk(ctx context.Context, o walkOrder) (*walkResult, error) {
	result := &walkResult{Broken: map[chunk.Name]casualties{}}
	w := &walker{source: t.Store, memo: &t.memo, pass: o.Pass, rest: t.pace}
	w.visit = func(ctx context.Context, refs []manifest.Ref) (nameSet, error) {
		if t.purpose != marking {
			return t.missing(ctx, refs, result)
		}
		fresh, err := t.mark(ctx, refs)
		result.Fresh += fresh
		return nil, err
	}
	if t.purpose == auditing || t.Store.Summary().Unaudited > 0 { // Until it ends, the site may list what it can't restore.
		w.rest = func(context.Context, time.Time) {}
	}
	broken, err := w.broken(ctx, o.Roots)
	if err != nil {
		return nil, err
	}
	for root := range broken {
		var files casualties
		if t.purpose != marking {
			if files, err = w.casualties(ctx, root); err != nil {
				return nil, err
			}
		}
		result.Broken[root] = files
	}
	result.Read += w.read
	return result, nil
}
