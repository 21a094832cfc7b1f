package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// A node ends after an item whose key is a boundary, once it has minItems, or
// else when it reaches maxNodeSize. An item's key is its name or its Cut, so
// editing a file moves no boundary.
const (
	boundaryOdds = 48
	maxNodeSize  = 16 << 10
	maxEntrySize = chunk.MaxSize - maxNodeSize
)

// minItems is low for a key list, whose items may be so long that 32 would fill every node. All
// nodes would then end by size, and one new key would move every boundary after it.
func (k kind) minItems() int {
	if k == kindKeys {
		return 2
	}
	return 32
}

// ErrTooLarge is wrapped by the error for an entry that no node can hold.
// The builder remains usable.
var ErrTooLarge = errors.New("its attributes take more than 1008 KiB")

// Node is a finished node, to be stored as a chunk. Its Data is the receiver's to keep.
type Node struct {
	chunk.Chunk
	// Held says that the builder's Outline has this very node.
	Held bool
	// Like names the nodes of that Outline which this one replaces.
	Like []chunk.Name
}

// Emit receives nodes, children before their parents.
type Emit func(Node) error

// treeBuilder turns a list of items into a tree, holding one open node per level.
type treeBuilder struct {
	kind kind
	// like names the old nodes that a new one replaces, or says that it is old itself.
	like func(child) ([]chunk.Name, bool)
	emit Emit
	open []openNode
}

// A nodeRoom holds any open node but one with long attributes.
type nodeRoom [maxNodeSize + 2*MaxName]byte

var nodeRooms = sync.Pool{New: func() any { return new(nodeRoom) }}

type openNode struct {
	room  *nodeRoom
	buf   []byte
	items int
	// sum is what the node's parent will say about it.
	sum child
	// newest is the last item added.
	newest child
}

func (b *treeBuilder) level(level int) *openNode {
	for level >= len(b.open) {
		room := nodeRooms.Get().(*nodeRoom)
		b.open = append(b.open, openNode{room: room, buf: append(room[:0], b.kind.firstVersion(), byte(b.kind), byte(len(b.open)))})
	}
	return &b.open[level]
}

// added accounts for an item that was just appended to the level's buffer.
func (b *treeBuilder) added(level int, item child) error {
	n := b.level(level)
	n.items++
	if n.items == 1 {
		n.sum.first = item.first
	}
	n.sum.last, n.sum.Cut, n.newest = item.last, item.Cut, item
	n.sum.Size += item.Size
	if len(n.buf) >= maxNodeSize || n.items >= b.kind.minItems() && isBoundary(level, item) {
		return b.promote(level)
	}
	return nil
}

func isBoundary(level int, item child) bool {
	// The mixing makes each level's choice independent of the level below.
	h := uint64(crc32.ChecksumIEEE([]byte(item.last))^item.Cut) | uint64(level+1)<<32
	h *= 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0x9e3779b97f4a7c15
	return h>>32%boundaryOdds == 0
}

// seal emits the level's open node and starts another.
func (b *treeBuilder) seal(level int) (child, error) {
	n := b.level(level)
	c, data := n.sum, bytes.Clone(n.buf)
	c.Name, c.kind, c.level = chunk.Sum(data), b.kind, int8(level)
	*n = openNode{room: n.room, buf: append(n.room[:0], b.kind.firstVersion(), byte(b.kind), byte(level))} // A long entry has outgrown the room.
	like, held := b.like(c)
	return c, b.emit(Node{Chunk: chunk.Chunk{Name: c.Name, Data: data}, Held: held, Like: like})
}

// promote seals the level's open node and adds it to its parent.
func (b *treeBuilder) promote(level int) error {
	c, err := b.seal(level)
	if err != nil {
		return err
	}
	return b.addChild(c)
}

// addChild adds a finished node to the level above it.
func (b *treeBuilder) addChild(c child) error {
	level := int(c.level) + 1
	parent := b.level(level)
	parent.buf = appendChild(parent.buf, b.kind, c)
	return b.added(level, c)
}

func (b *treeBuilder) isEmpty() bool { return len(b.open) == 0 }

// betweenNodes reports whether the next item will start a node at each level up to this one.
func (b *treeBuilder) betweenNodes(level int) bool {
	for i := range min(level+1, len(b.open)) {
		if b.open[i].items > 0 {
			return false
		}
	}
	return true
}

func (b *treeBuilder) finish() (child, error) {
	defer func() {
		for _, n := range b.open {
			nodeRooms.Put(n.room)
		}
		b.open = nil
	}()
	level := 0
	for ; level < len(b.open)-1; level++ {
		if b.open[level].items > 0 {
			if err := b.promote(level); err != nil {
				return child{}, err
			}
		}
	}
	if top := b.level(level); level > 0 && top.items == 1 {
		return top.newest, nil
	}
	return b.seal(level)
}

// DirBuilder writes one directory, in memory that doesn't grow with its size.
type DirBuilder struct {
	tree treeBuilder
	last string
}

// NewDirBuilder starts a directory. old, which may be nil, is its earlier version.
func NewDirBuilder(old *Outline, emit Emit) *DirBuilder {
	return &DirBuilder{tree: treeBuilder{kind: kindDir, like: old.like, emit: emit}}
}

// Add appends an entry, which it doesn't keep. Names must come in increasing
// byte order. An entry refused with ErrInvalid or ErrTooLarge leaves no trace.
func (b *DirBuilder) Add(e *Entry) error {
	if err := e.check(b.tree.kind); err != nil {
		return err
	}
	if e.Name <= b.last {
		return invalidf("entry %q comes after %q", e.Name, b.last)
	}
	leaf := b.tree.level(0)
	version := leaf.buf[0]
	buf := appendToLeaf(leaf.buf, e)
	if len(buf)-len(leaf.buf) > maxEntrySize {
		leaf.buf[0] = version
		return fmt.Errorf("%q: %w", e.Name, ErrTooLarge)
	}
	leaf.buf, b.last = buf, e.Name
	return b.tree.added(0, child{first: e.Name, last: e.Name})
}

// Finish emits the remaining nodes and returns the directory's Tree. An empty
// directory has a node too.
func (b *DirBuilder) Finish() (chunk.Name, error) {
	top, err := b.tree.finish()
	return top.Name, err
}

// FileBuilder writes one file's extents, in memory that doesn't grow with their number.
type FileBuilder struct {
	tree treeBuilder
	// inline holds the extents for as long as an entry could.
	inline []Extent
	// head is the Cut of the tree's first extent.
	head uint32
	// hole is the length of the holes since the last chunk, which become one.
	hole uint64
}

// NewFileBuilder starts a file. old, which may be nil, is its earlier version.
func NewFileBuilder(old *Outline, emit Emit) *FileBuilder {
	return &FileBuilder{tree: treeBuilder{kind: kindExtents, like: old.like, emit: emit}}
}

// Add appends a chunk or a hole.
func (b *FileBuilder) Add(x Extent) error {
	if x.Hole() {
		b.hole += x.Size
		return nil
	}
	if x.Size == 0 || x.Size > chunk.MaxSize {
		return invalidf("a chunk of %d bytes", x.Size)
	}
	if err := b.endHole(); err != nil {
		return err
	}
	return b.add(x)
}

func (b *FileBuilder) endHole() error {
	if b.hole == 0 {
		return nil
	}
	hole := Extent{Size: b.hole}
	b.hole = 0
	return b.add(hole)
}

func (b *FileBuilder) add(x Extent) error {
	spill := []Extent{x}
	if b.tree.isEmpty() {
		if b.inline = append(b.inline, x); len(b.inline) <= MaxInline {
			return nil
		}
		spill, b.head, b.inline = b.inline, b.inline[0].Cut, nil
	}
	for _, x := range spill {
		leaf := b.tree.level(0)
		leaf.buf = appendExtent(leaf.buf, x)
		if err := b.tree.added(0, child{Extent: x}); err != nil {
			return err
		}
	}
	return nil
}

// Finish emits the remaining nodes and returns the Content for the file's entry.
func (b *FileBuilder) Finish() (Content, error) {
	if err := b.endHole(); err != nil {
		return Content{}, err
	}
	if !b.tree.isEmpty() {
		top, err := b.tree.finish()
		return Content{Size: top.Size, Tree: top.Name, Head: b.head}, err
	}
	if len(b.inline) == 1 {
		b.inline[0].Cut = 0
	}
	size, _ := sumExtents(b.inline, chunk.MaxSize)
	return Content{Size: size, Extents: b.inline}, nil
}
