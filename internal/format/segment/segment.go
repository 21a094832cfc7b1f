// Package segment defines what crosses the WAN: a run of chunks of about a
// mebibyte, encoded once against older chunks and relayed as it is.
//
// A Segment names the chunks and their delta bases. Its body holds the bytes:
//
//	+---------+--------+---------+--------------+---------+--------------+-----------------+-----------+--------+
//	| version | effort | bases   | base × bases | patched | size×patched | steps, literals | opened    | blocks |
//	| 1 byte  | 1 byte | uvarint | uvarint each | uvarint | uvarint each | 2 streams       | 3 streams | rest   |
//	+---------+--------+---------+--------------+---------+--------------+-----------------+-----------+--------+
//
// There is no base entry, or one for each name in Segment.Bases: its size times two,
// plus one if the patch copies from it. The patch (see package delta) applies
// to the bases laid end to end, and yields the patched chunks. A stream is its
// plain length, its stored length, and a coder's number and output, or the plain bytes when
// the two lengths are equal. Package archive describes the opened chunks. The other chunks follow as blocks, in the very
// bytes in which a site stores them.
//
// A body names no chunk. The receiver hashes what it decodes.
package segment

import (
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	version = 2

	// MaxNames is the most chunks that a segment holds.
	MaxNames = 16384
	// MaxBases is the most bases that a segment names.
	MaxBases = 4 * MaxNames
	// MaxPlain is the most plain bytes that a segment holds.
	MaxPlain = 16 << 20
	// MaxBaseBytes is the most bytes of bases that a body builds on.
	MaxBaseBytes = 32 << 20
)

// ErrCorrupt is wrapped by every error about a body that cannot be decoded.
var ErrCorrupt = errors.New("corrupt segment")

// ErrNoBase says that a body copies from a chunk that the decoder was not given.
var ErrNoBase = errors.New("a delta base is missing")

// ID is the hash of a Segment. Sites that cut the same segment give it the same ID.
type ID = chunk.Name

// Segment names chunks to be sent together, and older chunks that resemble them.
type Segment struct {
	Names []chunk.Name `cbor:"1,keyasint,omitempty"`
	Bases []chunk.Name `cbor:"2,keyasint,omitempty"`
	// Spans say where those chunks lie that may be of compressed files. They are no part of the ID.
	Spans []archive.Span `cbor:"3,keyasint,omitempty"`
	// Zstd says that some of those files seem to be of that format, so that the site that asks should name its encoders.
	Zstd bool `cbor:"4,keyasint,omitzero"`
	// Borrowed says that the Bases may be another host's.
	Borrowed bool `cbor:"5,keyasint,omitzero"`
}

// ID returns the segment's name.
func (s *Segment) ID() ID {
	buf := make([]byte, 0, (len(s.Names)+len(s.Bases)+1)*chunk.NameSize)
	for _, list := range [][]chunk.Name{s.Names, {{}}, s.Bases} {
		for _, name := range list {
			buf = append(buf, name[:]...)
		}
	}
	return chunk.Sum(buf)
}

// Sequential reports whether the segment is of a long file that has an old version. If that is
// compressed, the sender reads both from their beginning, so its segments should be asked for in order.
func (s *Segment) Sequential() bool {
	const long = 256 << 20
	return slices.ContainsFunc(s.Spans, func(span archive.Span) bool { return span.File.Size > long && len(span.Old) > 0 })
}

// MayOpen reports whether the segment has chunks of a file that may be compressed, and has an old version.
func (s *Segment) MayOpen() bool {
	return slices.ContainsFunc(s.Spans, func(span archive.Span) bool { return len(span.Old) > 0 })
}

// Validate checks the limits on a segment that came from another site.
func (s *Segment) Validate() error {
	if len(s.Names) > MaxNames || len(s.Bases) > MaxBases || len(s.Spans) > MaxNames {
		return fmt.Errorf("%w: it names %d chunks and %d bases, and the limits are %d and %d",
			ErrCorrupt, len(s.Names), len(s.Bases), MaxNames, MaxBases)
	}
	return nil
}

// Builder gathers chunks into a Segment. The zero value is empty.
type Builder struct {
	segment Segment
	bases   map[chunk.Name]bool
	// file is that of the last of the Spans.
	file *manifest.Versions
	// Size is the sum of the sizes given to Add.
	Size int
}

// Add appends a chunk and those of its bases that are new to the segment.
func (b *Builder) Add(name chunk.Name, size int, like []chunk.Name) {
	b.segment.Names = append(b.segment.Names, name)
	b.Size += size
	for _, base := range like {
		if !b.bases[base] && len(b.bases) < MaxBases {
			if b.bases == nil {
				b.bases = map[chunk.Name]bool{}
			}
			b.bases[base] = true
			b.segment.Bases = append(b.segment.Bases, base)
		}
	}
}

// Place notes where in its file a chunk lies. A file's chunks must come in order. With tight, no span has a long gap.
func (b *Builder) Place(item manifest.Item, tight, zstd bool) {
	const longGap = 1 << 20
	b.segment.Zstd = b.segment.Zstd || zstd
	last := len(b.segment.Spans) - 1
	if item.File != b.file || tight && item.Offset > b.segment.Spans[last].Offset+b.segment.Spans[last].Size+longGap {
		span := archive.Span{File: archive.FileOf(item.File.Content), Offset: item.Offset}
		for _, old := range item.File.Old {
			span.Old = append(span.Old, archive.FileOf(old.Content))
		}
		b.segment.Spans = append(b.segment.Spans, span)
		b.file = item.File
	}
	span := &b.segment.Spans[len(b.segment.Spans)-1]
	span.Size = item.Offset + item.Size - span.Offset
}

// Len returns the number of chunks added.
func (b *Builder) Len() int { return len(b.segment.Names) }

// Take returns the segment and empties the builder.
func (b *Builder) Take() Segment {
	s := b.segment
	*b = Builder{}
	return s
}
