package manifest

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// diffWindow is the most new nodes of one directory or file that are compared
// at once, against at most twice as many old ones. Renames and moved extents
// are recognised within a window: about 80,000 entries, or 5 GiB, that changed.
const diffWindow = 1024

// Item is a chunk or node that Diff found.
type Item struct {
	Ref
	// Like names up to MaxLike chunks or nodes of the base that this one replaces.
	Like []chunk.Name
	// Absent marks a node that the source lacks. What is below it is not visited.
	Absent bool
	// Edited marks a chunk that ends as one of the base's file does.
	Edited bool
	// File holds the chunk at Offset. It is nil for a node.
	File   *Versions
	Offset uint64
}

// Versions is a file, and those of the base from which it may derive, the likeliest first. They lack their attributes.
type Versions struct {
	*Entry
	Old []*Entry
	// Folder is the same for the directory that holds it.
	Folder *Versions
}

// Diff visits each node and chunk of the tree target that the tree base, which
// may be zero, doesn't hold at the corresponding place. So each chunk of target
// is visited, is in base, or lies below an Absent node.
//
// The order depends only on the two trees: by path, a node before what it
// refers to, and a file's chunks together and in order. A name may be visited
// more than once, but a repeated subtree is entered at most once per depth.
//
// For a file or folder, the old version is the one with the same content, or else
// the same head (a rotated log), the same name, or the nearest name that differs
// only in numbers, hashes, weekdays or months. Renames and moved extents are found
// only within a window of changed leaves. Beyond it Diff visits more than it must,
// which costs the receiver a look in its index and no transfer.
//
// Diff trusts that base is valid and checks the rest of target. An error that
// wraps ErrInvalid says that target could not be restored. Nodes of base that
// the source lacks only make Diff visit more.
func Diff(ctx context.Context, src chunk.Source, base, target chunk.Name, visit func(Item) error) error {
	return (&differ{skims: true}).run(ctx, src, base, target, visit)
}

func (d *differ) run(ctx context.Context, src chunk.Source, base, target chunk.Name, visit func(Item) error) error {
	return traverse(ctx, src, d.begin(nil, base, target), visit)
}

// begin appends the first step of the comparison, unless the trees are the same.
func (d *differ) begin(steps []step[Item], base, target chunk.Name) []step[Item] {
	d.entered = map[entered]struct{}{}
	var old *Entry
	if !base.IsZero() {
		old = Root(base)
	}
	return d.entry(steps, nil, old, Root(target), nil, 0)
}

type differ struct {
	// entered keeps a tree that repeats subtrees from taking exponential time.
	entered map[entered]struct{}
	// skims has leaves compared by a leafReader, which only saves time.
	skims bool
	// ended, unless nil, is set once no more items are wanted.
	ended *bool
}

// entered holds all that a subtree's validity depends on.
type entered struct {
	child
	depth int16
}

// part is one node on either side of a comparison.
type part struct {
	child
	// node is nil until loaded. Inline extents are a node with no name.
	node *node
	like []chunk.Name
	// file is the new file or directory to which the node belongs, and offset where in a file the node begins.
	file   *Versions
	offset uint64
}

func (e *Entry) parts() []part {
	switch {
	case e == nil:
		return nil
	case !e.Tree.IsZero():
		return []part{{child: e.top()}}
	}
	inline := &node{child: child{Extent: Extent{Size: e.Size}, kind: kindExtents}, extents: e.Extents}
	return []part{{child: inline.child, node: inline}}
}

// entry appends the steps for e, given the old entry of its type, if any, that it derives from.
// unzipped are old files that e may be the compressed form of.
func (d *differ) entry(steps []step[Item], folder *Versions, old, e *Entry, unzipped []*Entry, depth int16) []step[Item] {
	if old != nil && old.Equal(e.Content) {
		return steps
	}
	file := &Versions{Entry: withoutXattrs(e), Folder: folder}
	if old != nil {
		file.Old = append(file.Old, withoutXattrs(old))
	}
	for _, from := range unzipped {
		file.Old = append(file.Old, withoutXattrs(from))
	}
	if e.Tree.IsZero() && (old == nil || old.Tree.IsZero()) {
		var was []Extent
		if old != nil {
			was = old.Extents
		}
		return diffExtents(steps, was, []part{{node: &node{extents: e.Extents}, file: file}})
	}
	if e.Type == File {
		depth = 0
	}
	now := e.parts()
	now[0].file = file
	if !e.Tree.IsZero() {
		if !d.enter(e.top(), depth) {
			return steps
		}
		if old != nil && !old.Tree.IsZero() {
			now[0].like = []chunk.Name{old.Tree}
		}
	}
	return append(steps, d.comparing(old.parts(), now, depth))
}

// withoutXattrs returns a copy of e for a step, which may wait for a whole subtree. A pointer would keep all of e's node.
func withoutXattrs(e *Entry) *Entry {
	bare := *e
	bare.Xattrs = nil
	return &bare
}

func (d *differ) enter(c child, depth int16) bool {
	before := len(d.entered)
	d.entered[entered{c, depth}] = struct{}{}
	return len(d.entered) > before
}

// comparing returns the step that loads and compares two runs of nodes of one
// directory or file. Each run is in order and of one level.
func (d *differ) comparing(was, now []part, depth int16) step[Item] {
	var old, fresh []*Entry
	var tried, skimmed bool
	skim := func(data [][]byte) {
		if !tried && d.skims && depth < MaxDepth {
			r := leafReaders.Get().(*leafReader)
			defer leafReaders.Put(r)
			old, fresh, skimmed = r.changes(was, now, data)
			tried = true
		}
	}
	return step[Item]{task: &task[Item]{need: unloaded(now, was), large: countLarge(now, was), prepare: skim, run: func(data [][]byte) ([]step[Item], error) {
		if d.ended != nil && *d.ended {
			return nil, nil
		}
		var steps []step[Item]
		if skim(data); skimmed {
			for _, p := range now {
				steps = append(steps, step[Item]{result: Item{Ref: Ref{Name: p.Name, Node: true}, Like: p.like}})
			}
			return d.entries(steps, now[0].file, old, fresh, depth)
		}
		now, data, err := loadParts(now, data, func(p part, err error) error {
			_, absent := errors.AsType[*MissingError](err)
			steps = append(steps, step[Item]{result: Item{Ref: Ref{Name: p.Name, Node: true}, Like: p.like, Absent: absent}})
			if absent {
				return nil
			}
			return err
		})
		if err != nil || len(now) == 0 {
			return steps, err
		}
		was, _, _ := loadParts(was, data, func(part, error) error { return nil })

		switch {
		case height(was, now) > 0:
			was, now = descend(was, now)
			return d.windows(steps, was, now, depth), nil
		case now[0].kind == kindExtents:
			return diffExtents(steps, extentsOf(was), now), nil
		}
		return d.entries(steps, now[0].file, entriesOf(was), entriesOf(now), depth)
	}}}
}

// windows appends the steps that compare now with was, a bounded stretch at a time.
func (d *differ) windows(steps []step[Item], was, now []part, depth int16) []step[Item] {
	old := make([]child, len(was))
	for i, p := range was {
		old[i] = p.child
	}
	r := newRow(old)
	length := windowFor(was, now)
	for window := range slices.Chunk(now, length) {
		var fresh []part
		lo, hi := len(was), 0
		for _, p := range window {
			places, _ := r.place(p.child)
			if p.node != nil || d.enter(p.child, depth) {
				p.like = r.names(places)
				fresh = append(fresh, p)
			}
			for _, i := range places {
				lo, hi = min(lo, i), max(hi, i+1)
			}
		}
		near := was
		if len(now) > length || len(was) > 2*length {
			near = was[min(lo, hi):min(hi, lo+2*length)]
		}
		if len(fresh) > 0 {
			steps = append(steps, d.comparing(near, fresh, depth))
		}
	}
	return steps
}

func (d *differ) entries(steps []step[Item], folder *Versions, was, now []*Entry, depth int16) ([]step[Item], error) {
	if len(was) == 0 { // Most entries will take one.
		steps = slices.Grow(steps, len(now))
	}
	likeness := NewLikeness(was)
	renamed := onlyVanishedDir(was, now)
	for _, e := range now {
		if e.Type == Dir && depth == MaxDepth {
			return nil, errTooDeep()
		}
		if e.Type != Dir && e.Size == 0 {
			continue
		}
		old := likeness.Match(e)
		if old == nil && e.Type == Dir {
			old = renamed
		}
		steps = d.entry(steps, folder, old, e, likeness.unzipped(e), depth+1)
	}
	return steps, nil
}

func errTooDeep() error { return invalidf("directories are nested more than %d deep", MaxDepth) }

// onlyVanishedDir returns the old directory that is gone, if just one is: a new
// directory that resembles no other may be that one, renamed and edited.
func onlyVanishedDir(was, now []*Entry) (gone *Entry) {
	for old, e := range joinByName(was, now) {
		if e == nil && old.Type == Dir {
			if gone != nil {
				return nil
			}
			gone = old
		}
	}
	return gone
}

func diffExtents(steps []step[Item], was []Extent, leaves []part) []step[Item] {
	aligner := &Aligner{}
	if len(was) > 0 {
		aligner = NewAligner(was)
	}
	for _, leaf := range leaves {
		offset := leaf.offset
		for _, x := range leaf.node.extents {
			if like, held := aligner.Align(x); !held && !x.Hole() {
				steps = append(steps, step[Item]{result: Item{
					Ref: Ref{Name: x.Name, Size: x.Size}, Like: like, Edited: aligner.guessed == 0, File: leaf.file, Offset: offset,
				}})
			}
			offset += x.Size
		}
	}
	return steps
}
