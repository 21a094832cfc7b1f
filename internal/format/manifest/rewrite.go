package manifest

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// listEdit applies some changes to a list of entries or extents, from its start to its end.
type listEdit interface {
	// touches reports whether a change belongs in an old node. before is the node's left sibling, or zero.
	touches(c, before placed) bool
	// drops reports whether all of an old node is replaced, so that it need not be read.
	drops(c placed) bool
	// leaf adds the items of an old leaf to the builder, with the changes among them.
	leaf(n *node, at placed) error
	// flush hands the builder any item that was held back, and reports whether none is left.
	flush() (bool, error)
}

// placed is an old node and where it lies in its list.
type placed struct {
	child
	// offset is where in a file the node begins.
	offset uint64
	// final says that nothing follows it, so that it may have ended only because the list did.
	final bool
}

// rewriter feeds a builder an edited list without reading all of the old one.
//
// Where a node ends depends only on the items since its start. So whenever the builder is between
// nodes just where an untouched old node begins, it would build that node again, and takes it unread.
type rewriter struct {
	src  chunk.Source
	tree *treeBuilder
	edit listEdit
	// opened has, for each level, the old nodes whose items went into the builder's open node.
	opened map[int8][]chunk.Name
}

func rewrite(ctx context.Context, src chunk.Source, top child, tree *treeBuilder, edit listEdit) error {
	r := &rewriter{src: src, tree: tree, edit: edit, opened: map[int8][]chunk.Name{}}
	tree.like = r.like
	return r.open(ctx, placed{child: top, final: true}, nil)
}

// open goes through an old node, which it reads unless data has it.
func (r *rewriter) open(ctx context.Context, at placed, data []byte) error {
	if data == nil {
		got, err := fetch(ctx, r.src, []chunk.Name{at.Name})
		if err != nil {
			return err
		}
		data = got[0]
	}
	n, err := at.load(data)
	if err != nil {
		return err
	}
	r.tree.kind = n.kind // Only its nodes say that a directory is a key list.
	if r.tree.betweenNodes(int(n.level)) {
		r.opened[n.level] = nil
	}
	r.opened[n.level] = append(r.opened[n.level], n.Name)
	if n.level == 0 {
		return r.edit.leaf(n, at)
	}

	var children []placed
	var touched []int
	var names []chunk.Name
	var before placed
	for i, c := range n.children {
		below := placed{c, at.offset, at.final && i == len(n.children)-1}
		if at.offset += c.Size; r.edit.drops(below) {
			continue
		}
		if r.edit.touches(below, before) {
			touched, names = append(touched, len(children)), append(names, c.Name)
		}
		children, before = append(children, below), below
	}
	batch, err := fetch(ctx, r.src, names)
	for i := 0; i < len(children) && err == nil; i++ {
		if k, ok := slices.BinarySearch(touched, i); ok {
			err = r.open(ctx, children[i], batch[k])
		} else {
			err = r.keep(ctx, children[i])
		}
	}
	return err
}

// keep adds an untouched node to the builder: whole if a full build would make it too, and else item by item.
func (r *rewriter) keep(ctx context.Context, at placed) error {
	flushed, err := r.edit.flush()
	if err != nil {
		return err
	}
	// A final node with nothing before it would be the top, which may have to lose a level or move into the entry.
	if !flushed || !r.tree.betweenNodes(int(at.level)) || at.final && r.tree.isEmpty() {
		return r.open(ctx, at, nil)
	}
	return r.tree.addChild(at.child)
}

// like names the old nodes that a new one replaces, or says that it is one of them.
func (r *rewriter) like(c child) (like []chunk.Name, held bool) {
	opened := r.opened[c.level]
	r.opened[c.level] = slices.Clone(opened[max(0, len(opened)-1):]) // The last may have items left.
	if slices.Contains(opened, c.Name) {
		return nil, true
	}
	return opened[:min(len(opened), MaxLike)], false
}
