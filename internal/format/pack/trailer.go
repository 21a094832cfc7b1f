package pack

import (
	"encoding/binary"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// The trailer describes the pack's blocks in order, from offset 0:
//
//	+--------------+---------+------------------------------------+
//	| frame length | count   | (name 32 bytes, size uvarint) × count |
//	| uvarint      | uvarint |                                    |
//	+--------------+---------+------------------------------------+
const (
	maxTrailerBlock = 4 + 2
	maxTrailerChunk = chunk.NameSize + 3
)

// Place says where in a pack a chunk is.
type Place struct {
	// Frame holds the chunk's block.
	Frame Range
	// Ordinal counts the chunks before this one in the block.
	Ordinal uint32
	// Size is the chunk's plain size.
	Size uint32
}

// Entry is one chunk of a pack.
type Entry struct {
	Name chunk.Name
	Place
}

func appendTrailerBlock(buf []byte, frame Range, entries []Entry) []byte {
	buf = binary.AppendUvarint(buf, uint64(frame.Length))
	buf = binary.AppendUvarint(buf, uint64(len(entries)))
	for _, e := range entries {
		buf = binary.AppendUvarint(append(buf, e.Name[:]...), uint64(e.Size))
	}
	return buf
}

// ParseTrailer returns the entries in an opened trailer, in the pack's order.
func ParseTrailer(buf []byte) ([]Entry, error) {
	r := fields.Reader{Rest: buf}
	entries := make([]Entry, 0, len(buf)/(chunk.NameSize+1))
	for frame := (Range{}); r.More(); {
		frame = Range{Offset: frame.End(), Length: r.Uvarint32()}
		r.Require(frame.Length <= ^frame.Offset)
		for i, count := 0, r.AtMost(block.MaxChunks); i < count && !r.Bad; i++ {
			entries = append(entries, Entry{Name: r.Name(), Place: Place{Frame: frame, Ordinal: uint32(i), Size: uint32(r.AtMost(chunk.MaxSize))}})
		}
	}
	if r.Bad {
		return nil, fmt.Errorf("%w: the trailer is malformed", ErrCorrupt)
	}
	return entries, nil
}

// EntriesOf returns what the trailer says of a block that was found in a frame.
func EntriesOf(b block.Block, frame Range) []Entry {
	entries := Describe(b).Entries
	for i := range entries {
		entries[i].Frame = frame
	}
	return entries
}
