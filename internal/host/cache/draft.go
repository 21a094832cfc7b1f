package cache

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	stateExtension = ".state"
	pageItems      = 64
	writeSize      = 128 << 10
	// maxMoves bounds the index of IDs, which is held in memory when it is
	// used. Small files may take only half of it, since they matter least.
	maxMoves      = 1 << 20
	smallFile     = 64 << 10
	movesPerFrame = 1024
	// A folder's record names its files' nodes in up to maxFileNodes bytes, and all in up to maxNodes. The site has the rest.
	maxFileNodes, maxNodes = 6 << 20, 14 << 20
)

// Draft is a State that is being written. It is safe for concurrent use.
// A nil Draft keeps nothing.
type Draft struct {
	// cache is nil if the draft serves only the backup that writes it.
	cache *Cache
	store draftStore

	mu sync.Mutex
	// unwritten ends at size.
	unwritten []byte
	size      int64
	// moves is the open frame of the index, and index the refs of its others.
	moves, index []byte
	indexed      int
}

// Draft starts the state of a new backup. That of a nil Cache lies in the system's temporary folder.
func (c *Cache) Draft() *Draft {
	file, err := os.CreateTemp(c.Dir(), "state-*.tmp")
	if c == nil && err == nil {
		_ = os.Remove(file.Name()) // where the system allows it, nothing outlives a crash
	}
	return &Draft{cache: c, store: draftStore{file: file, err: err, held: map[int64][]byte{}}}
}

// Written returns a State with the folders that have been finished so far. It is valid as long as the draft.
func (d *Draft) Written() (*State, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.store.write(d.unwritten, d.size-int64(len(d.unwritten)))
	d.unwritten = d.unwritten[:0]
	if d.store.refused > maxHeld {
		return nil, d.store.err
	}
	return &State{file: &d.store}, nil
}

func (c *Cache) statePath(paths []string) string {
	return filepath.Join(c.dir, fileName(paths...)+stateExtension)
}

// write appends a frame. d.mu is held.
func (d *Draft) write(payload []byte) Ref {
	length := len(payload) + crc32.Size
	if length > maxFrame || d.size > maxOffset {
		return 0
	}
	d.unwritten = le.AppendUint32(append(d.unwritten, payload...), crc32.ChecksumIEEE(payload))
	ref := Ref(d.size)<<24 | Ref(length)
	d.size += int64(length)
	return ref
}

// unlock releases d.mu, and then writes what has gathered, for which no other worker need wait.
func (d *Draft) unlock() {
	if len(d.unwritten) < writeSize {
		d.mu.Unlock()
		return
	}
	full, offset := d.unwritten, d.size-int64(len(d.unwritten))
	d.unwritten = buffer.Get(2 * writeSize)[:0]
	d.mu.Unlock()
	defer buffer.Put(full)
	d.store.write(full, offset)
}

func (d *Draft) flushMoves() {
	d.index, d.moves = le.AppendUint64(d.index, uint64(d.write(d.moves))), d.moves[:0]
}

// Save makes the draft the state of a snapshot of the given paths. root is the
// record of "/".
func (d *Draft) Save(snapshot record.ID, root Ref, paths []string) error {
	if d == nil || d.cache == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flushMoves()
	summary := d.write(append(le.AppendUint64(snapshot[:], uint64(root)), d.index...))
	offset := d.size - int64(len(d.unwritten))
	_, err := d.store.file.WriteAt(append(le.AppendUint64(d.unwritten, uint64(summary)), magic...), offset)
	if err := cmp.Or(d.store.err, err, d.store.file.Close()); err != nil {
		return err
	}
	// Renaming over a file would make ext4 write the new one out at once.
	path := d.cache.statePath(paths)
	_ = os.Remove(path)
	states := d.cache.files(stateExtension)
	for _, old := range states[min(len(states), keptStates-1):] {
		_ = os.Remove(old)
	}
	return os.Rename(d.store.file.Name(), path)
}

// Discard drops the draft, unless it has been saved.
func (d *Draft) Discard() {
	if d != nil && d.store.file != nil {
		_ = d.store.file.Close()
		_ = os.Remove(d.store.file.Name())
	}
}

// FolderDraft is the record of a folder that is being written.
type FolderDraft struct {
	draft *Draft
	// nodes is guarded by draft.mu.
	nodes []byte
	pages []byte
	// page is the open page. large and small are the IDs of its items.
	page         []byte
	large, small []uint64
}

// Folder starts the record of a folder.
func (d *Draft) Folder() *FolderDraft {
	f := folderDrafts.Get().(*FolderDraft)
	*f = FolderDraft{draft: d, nodes: f.nodes[:0], pages: f.pages[:0], page: f.page[:0], large: f.large[:0], small: f.small[:0]}
	return f
}

var folderDrafts = sync.Pool{New: func() any { return new(FolderDraft) }}

// AddNode keeps a manifest node of the folder itself. Unlike most methods, it is safe for concurrent use.
func (f *FolderDraft) AddNode(node chunk.Chunk) { f.addNode(node, maxNodes) }

// AddFileNode is AddNode for a node of a file in the folder.
func (f *FolderDraft) AddFileNode(node chunk.Chunk) { f.addNode(node, maxFileNodes) }

func (f *FolderDraft) addNode(node chunk.Chunk, limit int) {
	if d := f.draft; d != nil {
		d.mu.Lock()
		defer d.unlock()
		if len(f.nodes) < limit {
			f.nodes = le.AppendUint64(append(f.nodes, node.Name[:]...), uint64(d.write(node.Data)))
		}
	}
}

// Add appends an item. Names must come in increasing order.
func (f *FolderDraft) Add(it *Item) {
	if f == nil || f.draft == nil {
		return
	}
	f.page = appendItem(f.page, it)
	if it.Folder != 0 || it.Size >= smallFile {
		f.large = append(f.large, it.ID)
	} else {
		f.small = append(f.small, it.ID)
	}
	if len(f.large)+len(f.small) == pageItems {
		f.flushPage()
	}
}

func (f *FolderDraft) flushPage() {
	d := f.draft
	d.mu.Lock()
	defer d.unlock()
	ref := uint64(d.write(f.page))
	index := func(ids []uint64, limit int) {
		for _, id := range ids[:max(0, min(len(ids), limit-d.indexed))] {
			d.moves = le.AppendUint64(le.AppendUint64(d.moves, id), ref)
			d.indexed++
			if d.indexed%movesPerFrame == 0 {
				d.flushMoves()
			}
		}
	}
	index(f.large, maxMoves)
	index(f.small, maxMoves/2)
	f.pages, f.page, f.large, f.small = le.AppendUint64(f.pages, ref), f.page[:0], f.large[:0], f.small[:0]
}

// Finish writes the record, for the Item of the folder in its parent. It is the last call on f.
func (f *FolderDraft) Finish() Ref {
	d := f.draft
	if d == nil {
		return 0
	}
	defer folderDrafts.Put(f)
	if len(f.page) > 0 {
		f.flushPage()
	}
	d.mu.Lock()
	defer d.unlock()
	return d.write(append(append(binary.AppendUvarint(f.page, uint64(len(f.pages)/8)), f.pages...), f.nodes...))
}
