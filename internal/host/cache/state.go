package cache

import (
	"cmp"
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

	file *os.File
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
		slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.id, b.id) })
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
func (s *State) frame(ref Ref) []byte {
	if ref == 0 || s.file == nil {
		return nil
	}
	frame := make([]byte, ref.length())
	if _, err := s.file.ReadAt(frame, ref.offset()); err != nil {
		return nil
	}
	return checked(frame)
}

// Find returns the item that had the given ID, in whatever folder, or nil.
func (s *State) Find(id uint64) *Item {
	if s.file == nil {
		return nil
	}
	moves := s.moves()
	at, ok := slices.BinarySearchFunc(moves, id, func(m move, id uint64) int { return cmp.Compare(m.id, id) })
	if !ok {
		return nil
	}
	for _, it := range decodePage(s.frame(moves[at].page)) {
		if it.ID == id {
			return &it
		}
	}
	return nil
}

// Folder is the record of one folder.
type Folder struct {
	state *State
	nodes map[chunk.Name]Ref
	// pages are those not yet read, and items what is left of the last one that was.
	pages []Ref
	items []Item
}

// Folder returns the record at ref, which is empty if it can't be read.
func (s *State) Folder(ref Ref) *Folder {
	folder := &Folder{state: s}
	f := fields.Reader{Rest: s.frame(ref)}
	if !f.More() {
		return folder
	}
	for n := f.Uvarint(); n > 0 && !f.Bad; n-- {
		folder.pages = append(folder.pages, Ref(f.Uint64()))
	}
	folder.nodes = make(map[chunk.Name]Ref, len(f.Rest)/(chunk.NameSize+8))
	for f.More() {
		name := f.Name()
		folder.nodes[name] = Ref(f.Uint64())
	}
	return folder
}

// Node returns a manifest node, or nil. It is safe for concurrent use.
func (f *Folder) Node(name chunk.Name) []byte { return f.state.frame(f.nodes[name]) }

// Seek returns the item with the given name, or nil. Names must not decrease
// from one call to the next.
func (f *Folder) Seek(name string) *Item {
	for {
		for len(f.items) > 0 && f.items[0].Name < name {
			f.items = f.items[1:]
		}
		if len(f.items) > 0 || len(f.pages) == 0 {
			break
		}
		f.items, f.pages = decodePage(f.state.frame(f.pages[0])), f.pages[1:]
	}
	if len(f.items) == 0 || f.items[0].Name != name {
		return nil
	}
	return &f.items[0]
}
