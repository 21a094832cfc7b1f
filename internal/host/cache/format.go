package cache

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// A state file is written once, front to back, and is a tree of frames that is
// read from its end. A frame is its payload and then a CRC-32 of it. A ref is a
// frame's offset and length.
//
//	+-------+-------+-----+---------+----------------+--------+
//	| frame | frame | ... | summary | ref to summary | "MVS1" |
//	+-------+-------+-----+---------+----------------+--------+
//
//	summary:  snapshot:32 folder:ref (moves:ref)*
//	folder:   n:uv (page:ref)*n (name:32 node:ref)*
//	node:     a manifest node of the folder, or of a file in it that was read
//	page:     item*, in order of name
//	moves:    (id:8 page:ref)*
//
//	item:     name:str id:8 stamp:8 size:uv tree?:1 [tree:32 head:4] has:1 [folder:ref] [note:str]
//	          n:uv (name:32 size:uv cut:4)*n
//	has:      1 for a folder, plus 2 for a note
//	ref:      offset<<24|length:8
const (
	magic      = "MVS1"
	footerSize = 8 + len(magic)
	// usualItemSize is that of a small file with a short name.
	usualItemSize = 64
	maxFrame      = 1<<24 - 1
	maxOffset     = 1<<40 - 1

	hasFolder, hasNote = 1, 2
)

// Ref locates a record in a state file. Zero is none.
type Ref uint64

func (r Ref) offset() int64 { return int64(r >> 24) }
func (r Ref) length() int   { return int(r & maxFrame) }

// Item is what the cache knows about an entry of a folder.
type Item struct {
	Name string
	// ID follows the file through renames.
	ID uint64
	// Stamp is a digest of the file's state when it had this Content, or zero if
	// it must be read again whatever its state.
	Stamp uint64
	manifest.Content
	// Folder is the record of a folder's own items, and zero for a file.
	Folder Ref
	// Note is kept for the backup, and means nothing to the cache.
	Note string
}

var le = binary.LittleEndian

// checked returns the payload of a frame, or nil if it is damaged.
func checked(frame []byte) []byte {
	n := len(frame) - crc32.Size
	if n < 1 || crc32.ChecksumIEEE(frame[:n]) != le.Uint32(frame[n:]) {
		return nil
	}
	return frame[:n:n]
}

func appendItem(b []byte, it *Item) []byte {
	b = append(binary.AppendUvarint(b, uint64(len(it.Name))), it.Name...)
	b = binary.AppendUvarint(le.AppendUint64(le.AppendUint64(b, it.ID), it.Stamp), it.Size)
	if it.Tree.IsZero() {
		b = append(b, 0)
	} else {
		b = le.AppendUint32(append(append(b, 1), it.Tree[:]...), it.Head)
	}
	has := len(b)
	b = append(b, 0)
	if it.Folder != 0 {
		b = le.AppendUint64(b, uint64(it.Folder))
		b[has] |= hasFolder
	}
	if it.Note != "" {
		b = append(binary.AppendUvarint(b, uint64(len(it.Note))), it.Note...)
		b[has] |= hasNote
	}
	b = binary.AppendUvarint(b, uint64(len(it.Extents)))
	for _, x := range it.Extents {
		b = le.AppendUint32(binary.AppendUvarint(append(b, x.Name[:]...), x.Size), x.Cut)
	}
	return b
}

// decodePage returns a page's items, or none if it is malformed. It takes the memory of reused.
func decodePage(page []byte, reused []Item) []Item {
	f := fields.Reader{Rest: page}
	items := slices.Grow(reused[:0], min(pageItems, len(page)/usualItemSize+1))
	for f.More() {
		it := Item{Name: string(f.Counted()), ID: f.Uint64(), Stamp: f.Uint64()}
		it.Size = f.Uvarint()
		if f.Byte() != 0 {
			it.Tree, it.Head = f.Name(), f.Uint32()
		}
		has := f.Byte()
		if has&hasFolder != 0 {
			it.Folder = Ref(f.Uint64())
		}
		if has&hasNote != 0 {
			it.Note = string(f.Counted())
		}
		for n := f.Uvarint(); n > 0 && !f.Bad; n-- {
			it.Extents = append(it.Extents, manifest.Extent{Name: f.Name(), Size: f.Uvarint(), Cut: f.Uint32()})
		}
		items = append(items, it)
	}
	if f.Bad {
		return nil
	}
	return items
}
