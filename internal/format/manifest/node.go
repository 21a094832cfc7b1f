package manifest

import (
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// child is what a parent says about a node. Loading the node checks all of
// it, so a child that equals one in a valid tree is valid without being read.
type child struct {
	// Extent names the node. For a list of extents it also gives the bytes
	// that the node covers and, below the top, the Cut of the last of them.
	Extent
	// first and last are the outermost names in a part of a directory.
	first, last string
	kind        kind
	level       int8
}

// mayBeLarge reports whether c is a leaf of one entry, as attributes that fill a node make it.
func (c child) mayBeLarge() bool { return c.kind.hasEntries() && c.level == 0 && c.first == c.last }

// topLevel is the level of a child that comes from an entry, which doesn't
// say how tall the tree is.
const topLevel = -1

func topOfDir(tree chunk.Name) child {
	return child{Extent: Extent{Name: tree}, kind: kindDir, level: topLevel}
}

// top describes the node that e.Tree names.
func (e *Entry) top() child {
	if e.Type == Dir {
		return topOfDir(e.Tree)
	}
	return child{Extent: Extent{Name: e.Tree, Size: e.Size}, kind: kindExtents, level: topLevel}
}

// node is a decoded node. At most one of its lists is set.
type node struct {
	// child is what a parent must say about this node.
	child
	entries  []Entry
	extents  []Extent
	children []child
}

// MissingError says that a source doesn't have a chunk of the tree.
type MissingError struct{ Name chunk.Name }

func (e *MissingError) Error() string {
	return fmt.Sprintf("the site can't supply chunk %s", e.Name)
}

// ErrNotFound is wrapped by the error for a path that is not in the tree.
var ErrNotFound = fs.ErrNotExist

// load decodes data, nil if the source lacks it, as the node that c describes.
func (c child) load(data []byte) (*node, error) {
	if data == nil {
		return nil, &MissingError{c.Name}
	}
	n, err := decodeNode(data)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", c.Name, err)
	}
	n.Name = c.Name
	if !c.describes(n.child) {
		return nil, invalidf("node %s is not what its parent says", c.Name)
	}
	return n, nil
}

// describes reports whether a parent that says c is right about the node that was found.
func (c child) describes(found child) bool {
	// An entry doesn't say whether its directory is a key list.
	return found == c || c.level == topLevel && found.kind.hasEntries() == c.kind.hasEntries() && found.Size == c.Size
}

// LooksLikeNode reports whether data starts as a node does. File data rarely does, but may.
func LooksLikeNode(data []byte) bool {
	return hasHeader(data) && (data[0] == version1 || data[0] == version2)
}

func hasHeader(data []byte) bool {
	return len(data) >= headerSize && (kind(data[1]).hasEntries() || kind(data[1]) == kindExtents) && data[2] <= maxLevel
}

func decodeNode(data []byte) (*node, error) {
	if !hasHeader(data) {
		return nil, invalidf("not a node")
	}
	if !LooksLikeNode(data) {
		return nil, errNewer("format version", uint64(data[0]))
	}
	n := &node{child: child{kind: kind(data[1]), level: int8(data[2])}}
	d := &decoder{Reader: fields.Reader{Rest: data[headerSize:]}}
	var err error
	switch {
	case n.kind == kindExtents:
		n.decodeExtents(d)
	case n.level == 0:
		err = n.decodeEntries(d)
	default:
		n.decodeRanges(d)
	}
	switch {
	case d.unknownTag != 0:
		err = errNewer("an entry's field", d.unknownTag)
	case d.Bad, err == nil && data[0] != d.version(n.kind):
		err = invalidf("malformed or out of order")
	}
	return n, err
}

func (n *node) decodeEntries(d *decoder) error {
	previous, size := &Entry{}, len(d.Rest)
	n.entries = slices.Grow(n.entries, 1)
	for d.More() {
		if done := len(n.entries); done == cap(n.entries) { // The rest are likely to be as long as those so far.
			const mostEntries = maxNodeSize / 48
			n.entries = slices.Grow(n.entries, min(len(d.Rest)*done/(size-len(d.Rest))+2, mostEntries))
		}
		n.entries = append(n.entries, Entry{})
		e := &n.entries[len(n.entries)-1]
		d.entry(e, previous)
		d.Require(previous.Name < e.Name)
		if err := e.check(n.kind); err != nil {
			return err
		}
		n.first, n.last, previous = n.entries[0].Name, e.Name, e
	}
	return nil
}

func (n *node) decodeRanges(d *decoder) {
	for more := true; more; more = d.More() {
		c := child{first: d.string(), last: d.string(), Extent: Extent{Name: d.name()}, kind: n.kind, level: n.level - 1}
		d.Require(n.last < c.first && c.first <= c.last)
		n.children = append(n.children, c)
		n.first, n.last = n.children[0].first, c.last
	}
}

func (n *node) decodeExtents(d *decoder) {
	const usualExtentSize = 39
	extents := make([]Extent, 0, len(d.Rest)/usualExtentSize+1)
	for more := true; more; more = d.More() {
		extents = append(extents, d.extent())
	}
	limit := uint64(math.MaxInt64)
	if n.level == 0 {
		n.extents, limit = extents, chunk.MaxSize
	} else {
		for _, x := range extents {
			d.Require(!x.Hole())
			n.children = append(n.children, child{Extent: x, kind: kindExtents, level: n.level - 1})
		}
	}
	size, ok := sumExtents(extents, limit)
	d.Require(ok)
	n.Size, n.Cut = size, extents[len(extents)-1].Cut
}

// Ref is a reference from a node to a chunk of file data or to another node.
type Ref struct {
	Name chunk.Name
	// Size is the length of a chunk of data. It is zero for a node.
	Size uint64
	Node bool
}

// Children returns what the encoded node refers to, in order, repeats included.
func Children(encoded []byte) ([]Ref, error) {
	n, err := decodeNode(encoded)
	if err != nil {
		return nil, err
	}
	refs := make([]Ref, 0, len(n.children)+len(n.entries)+len(n.extents))
	addData := func(extents []Extent) {
		for _, x := range extents {
			if !x.Hole() {
				refs = append(refs, Ref{Name: x.Name, Size: x.Size})
			}
		}
	}
	for _, c := range n.children {
		refs = append(refs, Ref{Name: c.Name, Node: true})
	}
	addData(n.extents)
	for i := range n.entries {
		e := &n.entries[i]
		addData(e.Extents)
		if !e.Tree.IsZero() {
			refs = append(refs, Ref{Name: e.Tree, Node: true})
		}
	}
	return refs, nil
}
