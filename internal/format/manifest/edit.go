package manifest

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Edit puts an entry under a name, in place of any that has it, or deletes that name.
type Edit struct {
	// Name is a name for EditDir, and a slash-separated path for EditTree. It overrides the entry's own.
	Name string
	// Entry is nil to delete. Deleting what is not there does nothing.
	Entry *Entry
}

// EditDir returns the Tree that dir has after the edits, which must be in increasing order of name.
// A key list stays one. A dir with no Tree counts as an empty, ordinary directory.
//
// The result is what a DirBuilder makes of the edited list. EditDir reads and emits only the nodes on the
// way to each edit, and their right neighbours until a new node ends where an old one did.
func EditDir(ctx context.Context, src chunk.Source, dir *Entry, edits []Edit, emit Emit) (chunk.Name, error) {
	if dir.Type != Dir {
		return chunk.Name{}, ErrNotFound
	}
	for i := 1; i < len(edits); i++ {
		if edits[i].Name <= edits[i-1].Name {
			return chunk.Name{}, invalidf("an edit of %q comes after one of %q", edits[i].Name, edits[i-1].Name)
		}
	}
	d := &dirEdit{b: NewDirBuilder(nil, emit), edits: edits}
	var err error
	if dir.Tree.IsZero() {
		err = d.leaf(&node{}, placed{final: true})
	} else {
		err = rewrite(ctx, src, dir.top(), &d.b.tree, d)
	}
	if err != nil {
		return chunk.Name{}, err
	}
	return d.b.Finish()
}

// dirEdit gives each edit to the first leaf whose last name is no earlier, or else to the final one.
type dirEdit struct {
	b *DirBuilder
	// edits are those not yet applied.
	edits []Edit
}

func (d *dirEdit) done() bool           { return len(d.edits) == 0 }
func (d *dirEdit) drops(placed) bool    { return false }
func (d *dirEdit) flush() (bool, error) { return true, nil }

func (d *dirEdit) touches(c, before placed) bool {
	i := 0
	if before.last != "" {
		i = sort.Search(len(d.edits), func(i int) bool { return d.edits[i].Name > before.last })
	}
	return i < len(d.edits) && (c.final || d.edits[i].Name <= c.last)
}

func (d *dirEdit) leaf(n *node, at placed) error {
	old := n.entries
	for len(old) > 0 || at.final && !d.done() {
		var e *Entry
		if d.done() || len(old) > 0 && old[0].Name < d.edits[0].Name {
			e, old = &old[0], old[1:]
		} else {
			edit := d.edits[0]
			if d.edits = d.edits[1:]; len(old) > 0 && old[0].Name == edit.Name {
				old = old[1:]
			}
			if edit.Entry == nil {
				continue
			}
			e = new(*edit.Entry)
			e.Name = edit.Name
		}
		if err := d.b.Add(e); err != nil {
			return err
		}
	}
	return nil
}

// EditTree is EditDir for paths below the top node root, in any order. It returns the new top node.
//
// Edits below a path apply after the edit of that path, if there is one. Each directory on the
// way to a put must then exist, or the error wraps ErrNotFound. Only its Tree changes.
func EditTree(ctx context.Context, src chunk.Source, root chunk.Name, edits []Edit, emit Emit) (chunk.Name, error) {
	byPath := make([]pathEdit, len(edits))
	for i, edit := range edits {
		names := strings.FieldsFunc(edit.Name, func(r rune) bool { return r == '/' })
		if len(names) == 0 || len(names) > MaxDepth+1 {
			return chunk.Name{}, invalidf("%.100q is no path that can be edited", edit.Name)
		}
		byPath[i] = pathEdit{names, edit.Entry}
	}
	slices.SortFunc(byPath, func(a, b pathEdit) int { return slices.Compare(a.names, b.names) })
	for i := 1; i < len(byPath); i++ {
		if slices.Equal(byPath[i].names, byPath[i-1].names) {
			return chunk.Name{}, invalidf("%q is edited twice", byPath[i].path())
		}
	}
	return editBelow(ctx, src, Root(root), byPath, 0, emit)
}

type pathEdit struct {
	names []string
	entry *Entry
}

func (p pathEdit) path() string { return "/" + strings.Join(p.names, "/") }
func (p pathEdit) isPut() bool  { return p.entry != nil }

// editBelow applies sorted edits, whose first depth names are the path of dir.
func editBelow(ctx context.Context, src chunk.Source, dir *Entry, edits []pathEdit, depth int, emit Emit) (chunk.Name, error) {
	var own []Edit
	var finger Finger
	for len(edits) > 0 {
		name := edits[0].names[depth]
		end := sort.Search(len(edits), func(i int) bool { return edits[i].names[depth] > name })
		below := edits[:end]
		edits = edits[end:]

		var e *Entry
		var err error
		if len(below[0].names) == depth+1 {
			e, below = below[0].entry, below[1:]
		} else if !dir.Tree.IsZero() {
			if e, err = finger.search(ctx, src, dir, name); err != nil {
				return chunk.Name{}, err
			}
		}
		if e == nil || e.Type != Dir {
			if i := slices.IndexFunc(below, pathEdit.isPut); i >= 0 {
				return chunk.Name{}, fmt.Errorf("the directory of %q: %w", below[i].path(), ErrNotFound)
			}
		} else if len(below) > 0 || e.Tree.IsZero() {
			e = new(*e)
			if e.Tree, err = editBelow(ctx, src, e, below, depth+1, emit); err != nil {
				return chunk.Name{}, err
			}
		}
		own = append(own, Edit{name, e})
	}
	return EditDir(ctx, src, dir, own, emit)
}
