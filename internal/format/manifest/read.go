package manifest

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// Lookup returns the entry at a slash-separated path below the top node root.
// It follows no symlinks, and reads only the nodes on the way.
// An entry below a carried directory is returned with that mark.
func Lookup(ctx context.Context, src chunk.Source, root chunk.Name, path string) (*Entry, error) {
	e := Root(root)
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." {
			continue
		}
		next, err := Find(ctx, src, e, name)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", path, err)
		}
		e = next.Under(e.Carried)
	}
	return e, nil
}

// Find returns the entry of dir that has the given name, or ErrNotFound.
func Find(ctx context.Context, src chunk.Source, dir *Entry, name string) (*Entry, error) {
	return new(Finger).Find(ctx, src, dir, name)
}

// A Finger keeps the leaf in which it last found a name, which is likely to hold
// the next one too. The zero value is ready, and is safe for concurrent use.
type Finger struct{ last atomic.Pointer[leafOf] }

type leafOf struct {
	dir  chunk.Name
	leaf *node
}

// Find is the function of that name.
func (f *Finger) Find(ctx context.Context, src chunk.Source, dir *Entry, name string) (*Entry, error) {
	e, err := f.search(ctx, src, dir, name)
	if e == nil && err == nil {
		err = ErrNotFound
	}
	return e, err
}

// search returns nil if dir has no such entry.
func (f *Finger) search(ctx context.Context, src chunk.Source, dir *Entry, name string) (*Entry, error) {
	if dir.Type != Dir {
		return nil, nil
	}
	if last := f.last.Load(); last != nil && last.dir == dir.Tree {
		if e := last.leaf.find(name); e != nil {
			return e, nil
		}
	}
	for c := dir.top(); ; {
		data, err := fetch(ctx, src, []chunk.Name{c.Name})
		if err != nil {
			return nil, err
		}
		n, err := c.load(data[0])
		if err != nil {
			return nil, err
		}
		if e := n.find(name); e != nil {
			f.last.Store(&leafOf{dir.Tree, n})
			return e, nil
		}
		i := sort.Search(len(n.children), func(i int) bool { return n.children[i].last >= name })
		if i == len(n.children) || n.children[i].first > name {
			return nil, nil
		}
		c = n.children[i]
	}
}

// find returns a copy of an entry of n, so as not to keep the whole node alive, or nil.
func (n *node) find(name string) *Entry {
	i, ok := slices.BinarySearchFunc(n.entries, name, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
	if !ok {
		return nil
	}
	return new(n.entries[i])
}

// Entries yields the entries of the directory whose top node is dir, in order
// of name. An error ends the sequence.
func Entries(ctx context.Context, src chunk.Source, dir chunk.Name) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		yieldAll(ctx, src, yield, listing(topOfDir(dir)))
	}
}

// appendLeaf decodes the entries of a leaf into the room after entries, and reports whether it is valid.
func appendLeaf(entries []Entry, leaf []byte) ([]Entry, bool) {
	if !isDirLeaf(leaf) {
		return nil, false
	}
	n, d := node{child: child{kind: kind(leaf[1])}, entries: entries[len(entries):]}, decoder{Reader: fields.Reader{Rest: leaf[headerSize:]}}
	err := n.decodeEntries(&d)
	return append(entries, n.entries...), err == nil && !d.Bad && leaf[0] == d.version(n.kind)
}

// SmallDir returns the entries of a directory, given its top node, if it has only a few short leaves. Most have one.
// It overwrites reuse, to save memory.
func SmallDir(ctx context.Context, src chunk.Source, top []byte, reuse []Entry) ([]Entry, bool) {
	const mostLeaves, mostBytes = 4, 2 * maxNodeSize
	if isDirLeaf(top) {
		return appendLeaf(reuse[:0], top)
	}
	n, err := decodeNode(top)
	if err != nil || n.kind != kindDir || n.level != 1 || len(n.children) > mostLeaves {
		return nil, false
	}
	names := make([]chunk.Name, len(n.children))
	for i, c := range n.children {
		names[i] = c.Name
	}
	leaves, err := src.Get(ctx, names)
	entries, ok := reuse[:0], err == nil && totalSize(leaves) <= mostBytes
	for i := 0; ok && i < len(leaves); i++ {
		first := len(entries)
		entries, ok = appendLeaf(entries, leaves[i])
		ok = ok && len(entries) > first && entries[first].Name == n.children[i].first && entries[len(entries)-1].Name == n.children[i].last
	}
	return entries, ok
}

func listing(c child) step[*Entry] {
	return loading(c, func(n *node, err error) ([]step[*Entry], error) {
		if err != nil {
			return nil, err
		}
		steps := make([]step[*Entry], 0, len(n.entries)+len(n.children))
		for i := range n.entries {
			steps = append(steps, step[*Entry]{result: &n.entries[i]})
		}
		for _, below := range n.children {
			steps = append(steps, listing(below))
		}
		return steps, nil
	}).patiently()
}

// Span is an extent and the offset in its file at which it starts.
type Span struct {
	Offset uint64
	Extent
}

// Extents yields, in order, the extents of file that hold any of the bytes
// from one offset up to another, and reads only their nodes. An error ends the sequence.
func Extents(ctx context.Context, src chunk.Source, file *Entry, from, to uint64) iter.Seq2[Span, error] {
	return ExtentsWhere(ctx, src, file, func(start, end uint64) bool { return start < to && end > from })
}

// ExtentsWhere is Extents for any set of bytes. wanted reports whether one of them lies from one offset up to another.
func ExtentsWhere(ctx context.Context, src chunk.Source, file *Entry, wanted func(from, to uint64) bool) iter.Seq2[Span, error] {
	var open func(c child, offset uint64) step[Span]
	inside := func(n *node, offset uint64) (steps []step[Span]) {
		for _, x := range n.extents {
			if wanted(offset, offset+x.Size) {
				steps = append(steps, step[Span]{result: Span{offset, x}})
			}
			offset += x.Size
		}
		for _, c := range n.children {
			if wanted(offset, offset+c.Size) {
				steps = append(steps, open(c, offset))
			}
			offset += c.Size
		}
		return steps
	}
	open = func(c child, offset uint64) step[Span] {
		return loading(c, func(n *node, err error) ([]step[Span], error) {
			if err != nil {
				return nil, err
			}
			return inside(n, offset), nil
		})
	}
	return func(yield func(Span, error) bool) {
		if file.Tree.IsZero() {
			yieldAll(ctx, src, yield, inside(&node{extents: file.Extents}, 0)...)
		} else {
			yieldAll(ctx, src, yield, open(file.top(), 0))
		}
	}
}

var errStopped = errors.New("stopped by the caller")

func yieldAll[T any](ctx context.Context, src chunk.Source, yield func(T, error) bool, steps ...step[T]) {
	err := traverse(ctx, src, steps, func(result T) error {
		if !yield(result, nil) {
			return errStopped
		}
		return nil
	})
	if err != nil && !errors.Is(err, errStopped) {
		var none T
		yield(none, err)
	}
}
