package manifest

import (
	"context"
	"iter"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// mostSought is the most nodes of one level that Seek asks for at once.
const mostSought = 16

// Seek yields the entries of the directory dir in order, from the first whose name is not before from. An error ends the sequence.
// It reads one node of each level to find that entry, and then ever more nodes at once, so a short read is cheap and a long one waits little.
func Seek(ctx context.Context, src chunk.Source, dir *Entry, from string) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		if dir.Type != Dir {
			yield(nil, ErrNotFound)
			return
		}
		if _, err := seek(ctx, src, []child{dir.top()}, from, yield); err != nil {
			yield(nil, err)
		}
	}
}

func seek(ctx context.Context, src chunk.Source, run []child, from string, yield func(*Entry, error) bool) (more bool, _ error) {
	for width := 1; len(run) > 0; width = min(2*width, mostSought) {
		batch := run[:min(width, len(run))]
		run = run[len(batch):]
		names := make([]chunk.Name, len(batch))
		for i, c := range batch {
			names[i] = c.Name
		}
		data, err := fetch(ctx, src, names)
		if err != nil {
			return false, err
		}
		for i, c := range batch {
			n, err := c.load(data[i])
			if err != nil {
				return false, err
			}
			for j := range n.entries {
				if e := &n.entries[j]; e.Name >= from && !yield(e, nil) {
					return false, nil
				}
			}
			if more, err := seek(ctx, src, n.childrenFrom(from), from, yield); !more {
				return false, err
			}
		}
	}
	return true, nil
}

// A Cursor finds ever later names in one directory. It keeps the nodes on the way to the last, and so reads none twice.
type Cursor struct {
	src  chunk.Source
	top  child
	path []*node
}

// NewCursor returns a cursor before the first entry of the directory dir.
func NewCursor(src chunk.Source, dir *Entry) *Cursor { return &Cursor{src: src, top: dir.top()} }

// From returns the first entry whose name is not before from, or nil. from must not be before that of the last call.
func (c *Cursor) From(ctx context.Context, from string) (*Entry, error) {
	for {
		next := c.top
		if depth := len(c.path); depth > 0 {
			n := c.path[depth-1]
			if i := sort.Search(len(n.entries), func(i int) bool { return n.entries[i].Name >= from }); i < len(n.entries) {
				return &n.entries[i], nil
			}
			switch rest := n.childrenFrom(from); {
			case len(rest) > 0:
				next = rest[0]
			case depth == 1:
				return nil, nil
			default:
				c.path = c.path[:depth-1]
				continue
			}
		}
		data, err := fetch(ctx, c.src, []chunk.Name{next.Name})
		if err != nil {
			return nil, err
		}
		n, err := next.load(data[0])
		if err != nil {
			return nil, err
		}
		c.path = append(c.path, n)
	}
}

// childrenFrom returns the children of a directory's node that have a name which is not before from.
func (n *node) childrenFrom(from string) []child {
	return n.children[sort.Search(len(n.children), func(i int) bool { return n.children[i].last >= from }):]
}
