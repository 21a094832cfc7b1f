package cache

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/record"
)

// State describes the files of a host as one backup saw them. It is read a
// folder at a time, and is safe for concurrent use. The zero State is empty.
type State struct {
	// Snapshot is that backup's snapshot.
	Snapshot record.ID
	// Root is the record of "/".
	Root Ref

	file interface {
		io.ReaderAt
		io.Closer
	}
	// moves returns the index of items by ID, sorted. It is read when first needed.
	moves func() []move
}

// move says on which page the item with an ID is.
type move struct {
	id   uint64
	page Ref
}

// Load returns the state of the last backup of these paths, or else of any.
func (c *Cache) Load(paths []string) *State {
	if c == nil {
		return &State{}
	}
	if s := openState(c.statePath(paths)); s != nil {
		return s
	}
	for _, path := range c.files(stateExtension) {
		if s := openState(path); s != nil {
			return s
		}
	}
	return &State{}
}

func openState(path string) *State {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	s := &State{file: file}
	var footer [footerSize]byte
	if info, err := file.Stat(); err == nil {
		_, _ = file.ReadAt(footer[:], info.Size()-int64(footerSize)) // a failure leaves no magic
	}
	summary := fields.Reader{Rest: s.frame(Ref(le.Uint64(footer[:])))}
	s.Snapshot, s.Root = record.ID(summary.Name()), Ref(summary.Uint64())
	if string(footer[8:]) != magic || summary.Bad {
		s.Close()
		return nil
	}
	s.moves = sync.OnceValue(func() []move {
		moves := make([]move, 0, min(maxMoves, len(summary.Rest)/8*movesPerFrame))
		for summary.More() {
			for f := (fields.Reader{Rest: s.frame(Ref(summary.Uint64()))}); f.More(); {
				moves = append(moves, move{id: f.Uint64(), page: Ref(f.Uint64())})
			}
		}
		// A folder that was written twice counts as it was written last.
		slices.SortFunc(moves, func(a, b move) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(b.page, a.page)) })
		return moves
	})
	return s
}

// Close releases the state. It may be called twice.
func (s *State) Close() {
	if s.file != nil {
		_ = s.file.Close()
	}
}

// frame returns the payload at ref, or nil.
func (s *State) frame(ref Ref) []byte { return s.frameIn(new([]byte), ref) }

// frameIn is frame in the memory of room, which it enlarges if need be.
func (s *State) frameIn(room *[]byte, ref Ref) []byte {
	if ref == 0 || s.file == nil {
		return nil
	}
	*room = slices.Grow((*room)[:0], ref.length())[:ref.length()]
	if _, err := s.file.ReadAt(*room, ref.offset()); err != nil {
		return nil
	}
	return checked(*room)
}

// Find returns the item that had the given ID, in whatever folder, or nil.
func (s *State) Find(id uint64) *Item {
	if s.moves == nil {
		return nil
	}
	moves := s.moves()
	at, ok := slices.BinarySearchFunc(moves, id, func(m move, id uint64) int { return cmp.Compare(m.id, id) })
	if !ok {
		return nil
	}
	f := s.Folder(0)
	defer f.Close()
	f.pages = append(f.pages, moves[at].page)
	f.turnPage()
	if i := slices.IndexFunc(f.items, func(it Item) bool { return it.ID == id }); i >= 0 {
		return new(f.items[i])
	}
	return nil
}

// FindsAll reports whether the state is small enough for Find to know every item.
func (s *State) FindsAll() bool { return s.moves != nil && len(s.moves()) < maxMoves/2 }

var errUnreadable = errors.New("a record is damaged or too large")

// Pages returns the pages of the folder whose record is at ref. Unlike a Folder, they take next to no memory.
func (s *State) Pages(ref Ref) ([]Ref, error) {
	f := fields.Reader{Rest: s.frame(ref)}
	pages := appendPages(nil, &f)
	if f.Bad {
		return nil, errUnreadable
	}
	return pages, nil
}

func appendPages(pages []Ref, record *fields.Reader) []Ref {
	for n := record.Uvarint(); n > 0 && !record.Bad; n-- {
		pages = append(pages, Ref(record.Uint64()))
	}
	return pages
}

// Page returns the items on a page, in order of name.
func (s *State) Page(ref Ref) ([]Item, error) {
	items := decodePage(s.frame(ref), nil)
	if len(items) == 0 {
		return nil, errUnreadable
	}
	return items, nil
}

// Folder is the record of one folder.
type Folder struct {
	state *State
	// nodes is sorted by name.
	nodes []nodeRef
	// pages[read:] are yet to be read, and items is what is left of the last one that was.
	pages []Ref
	read  int
	items []Item
	// found is the last item that Seek has taken from items.
	found *Item
	// The first page's items lie in first, and each frame in room.
	first []Item
	room  []byte
}

type nodeRef struct {
	name chunk.Name
	ref  Ref
}

var folders = sync.Pool{New: func() any { return new(Folder) }}

// Folder returns the record at ref, which is empty if it can't be read.
func (s *State) Folder(ref Ref) *Folder {
	folder := folders.Get().(*Folder)
	*folder = Folder{state: s, nodes: folder.nodes[:0], pages: folder.pages[:0], first: folder.first, room: folder.room}
	f := fields.Reader{Rest: s.frameIn(&folder.room, ref)}
	if !f.More() {
		return folder
	}
	folder.pages = appendPages(folder.pages, &f)
	for f.More() {
		folder.nodes = append(folder.nodes, nodeRef{f.Name(), Ref(f.Uint64())})
	}
	slices.SortFunc(folder.nodes, func(a, b nodeRef) int { return a.name.Compare(b.name) })
	return folder
}

// Close lets a later Folder reuse the memory of this one, and of its items.
func (f *Folder) Close() { folders.Put(f) }

// Node returns a manifest node, or nil. It is safe for concurrent use.
func (f *Folder) Node(name chunk.Name) []byte {
	at, ok := slices.BinarySearchFunc(f.nodes, name, func(n nodeRef, name chunk.Name) int { return n.name.Compare(name) })
	if !ok {
		return nil
	}
	return f.state.frame(f.nodes[at].ref)
}

// Get implements chunk.Source with Node.
func (f *Folder) Get(_ context.Context, names []chunk.Name) ([][]byte, error) {
	found := make([][]byte, len(names))
	for i, name := range names {
		found[i] = f.Node(name)
	}
	return found, nil
}

func (f *Folder) turnPage() {
	page := f.state.frameIn(&f.room, f.pages[f.read])
	if f.read == 0 {
		f.first = decodePage(page, f.first)
		f.items = f.first
	} else {
		f.items = decodePage(page, nil)
	}
	f.read++
}

// peek returns the next item, or nil after the last.
func (f *Folder) peek() *Item {
	for len(f.items) == 0 {
		if f.read == len(f.pages) {
			return nil
		}
		f.turnPage()
	}
	return &f.items[0]
}

// Seek returns the item with the given name, or nil. Names must not decrease from one call to the next.
func (f *Folder) Seek(name string) *Item {
	for it := f.peek(); it != nil && it.Name <= name; it = f.peek() {
		if f.items, f.found = f.items[1:], it; it.Name == name {
			break
		}
	}
	if f.found == nil || f.found.Name != name {
		return nil
	}
	return f.found
}

// Before yields the items that Seek would pass over on its way to name.
func (f *Folder) Before(name string) iter.Seq[*Item] {
	return f.while(func(it *Item) bool { return it.Name < name })
}

// Rest yields the items after the last name that was sought.
func (f *Folder) Rest() iter.Seq[*Item] { return f.while(func(*Item) bool { return true }) }

func (f *Folder) while(holds func(*Item) bool) iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		for it := f.peek(); it != nil && holds(it); it = f.peek() {
			if f.items = f.items[1:]; !yield(it) {
				return
			}
		}
	}
}
