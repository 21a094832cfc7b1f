package tree

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Nodes is where Merge and Empty read and write. Their changes may be too many to hold, so they build on nodes of their own.
type Nodes interface {
	chunk.Source
	// Emit is a manifest.Emit.
	Emit(manifest.Node) error
	// Flush lets Get find the nodes that have been emitted. The last nodes are for the caller to flush.
	Flush(context.Context) error
}

// editorBytes is about how much memory an editor's waiting edits may take, at editBytes each beside their names and records.
const editorBytes, editBytes = 16 << 20, 512

// editor changes any number of versions of a key list, in order of name.
type editor struct {
	nodes Nodes
	dir   manifest.Entry
	count func(*version, int64)
	edits []manifest.Edit
	bytes int
}

// replace puts next in the place of old. Either may be nil.
func (e *editor) replace(ctx context.Context, old, next *version) error {
	was, now := old.entry(), next.entry()
	if was == now || was != nil && now != nil && was.Object == now.Object {
		return nil
	}
	e.count(old, -1)
	e.count(next, 1)
	edit := manifest.Edit{Name: pair{old, next}.either().name(), Entry: now}
	e.edits, e.bytes = append(e.edits, edit), e.bytes+editBytes+len(edit.Name)
	if now != nil {
		e.bytes += len(now.Object)
	}
	if e.bytes < editorBytes {
		return nil
	}
	if _, err := e.finish(ctx); err != nil {
		return err
	}
	return e.nodes.Flush(ctx)
}

// finish makes the waiting edits, and returns the key list.
func (e *editor) finish(ctx context.Context) (manifest.Entry, error) {
	err := editKeys(ctx, e.nodes, &e.dir, e.edits, e.nodes.Emit)
	e.edits, e.bytes = nil, 0
	return e.dir, err
}

// Empty returns s without the versions in its hidden folder whose removal a restore point includes.
// Each of those is in that point, or left the folder for an earlier one.
//
// Emptying is no write, since it must never make two sites clash. So a merge or a switch can undo it, which costs only space.
func Empty(ctx context.Context, nodes Nodes, s, point State) (State, error) {
	saved, err := point.Vector(ctx, nodes)
	if err != nil {
		return State{}, err
	}
	return dropRemoved(ctx, nodes, s, func(v *version) (bool, error) {
		return !slices.ContainsFunc(v.Lives, func(l life) bool { return !saved.Has(l.Born) }), nil
	})
}

// dropRemoved returns s without some of the versions in its hidden folder.
func dropRemoved(ctx context.Context, nodes Nodes, s State, goes func(*version) (bool, error)) (State, error) {
	f, err := readFolders(ctx, nodes, s.Root)
	if err != nil {
		return State{}, err
	}
	out := &editor{nodes: nodes, dir: f.removed, count: s.Totals.countRemoved}
	for v, err := range versionsFrom(ctx, nodes, &f.removed, "") {
		var drop bool
		if err == nil {
			drop, err = goes(v)
		}
		if drop {
			err = out.replace(ctx, v, nil)
		}
		if err != nil {
			return State{}, err
		}
	}
	if f.removed, err = out.finish(ctx); err != nil {
		return State{}, err
	}
	s.Root, err = f.write(nodes.Emit)
	return s, err
}
