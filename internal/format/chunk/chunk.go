// Package chunk defines the unit of deduplication: a run of bytes named by its
// BLAKE3 hash, and the content-defined rule that cuts a file into such runs.
package chunk

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"lukechampine.com/blake3"
)

// MaxSize is the largest chunk that any part of the system accepts. File data
// is cut far below it (see Split); the rest is room for manifest nodes.
const MaxSize = 1 << 20

// NameSize is the length of a Name in bytes.
const NameSize = 32

// Name is the BLAKE3-256 hash of a chunk's plain bytes. The zero Name names no
// chunk. It is hex in text and JSON, and a byte string in CBOR.
type Name [NameSize]byte

// hashStep is the most that the library hashes without starting goroutines. Callers
// already hash many chunks at once, so those would only wake threads.
const hashStep = 64 << 10

var hashers = sync.Pool{New: func() any { return blake3.New(NameSize, nil) }}

// Sum returns the name of data.
func Sum(data []byte) (name Name) {
	if len(data) <= hashStep {
		return blake3.Sum256(data)
	}
	h := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(h)
	h.Reset()
	for piece := range slices.Chunk(data, hashStep) {
		_, _ = h.Write(piece) // It never fails.
	}
	h.Sum(name[:0])
	return name
}

// String returns the name in hex.
func (n Name) String() string { return hex.EncodeToString(n[:]) }

// IsZero reports whether n names no chunk.
func (n Name) IsZero() bool { return n == Name{} }

// Compare orders names by their bytes.
func (n Name) Compare(other Name) int { return bytes.Compare(n[:], other[:]) }

// MarshalText implements encoding.TextMarshaler.
func (n Name) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Name) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("chunk name: %w", err)
	}
	return n.UnmarshalBinary(raw)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (n Name) MarshalBinary() ([]byte, error) { return n[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It refuses any other
// length, which a CBOR decoder would silently pad or truncate.
func (n *Name) UnmarshalBinary(raw []byte) error {
	if len(raw) != NameSize {
		return fmt.Errorf("chunk name has %d bytes, want %d", len(raw), NameSize)
	}
	copy(n[:], raw)
	return nil
}

// Chunk is a chunk's plain bytes with their name.
type Chunk struct {
	// Name is always Sum(Data).
	Name Name
	Data []byte
}

// New names data. It does not copy it.
func New(data []byte) Chunk { return Chunk{Name: Sum(data), Data: data} }

// Source is anything that chunks can be read from.
type Source interface {
	// Get returns the verified plain bytes of each name, in order, with a nil
	// element for a chunk that is not there. An error means that the source
	// cannot tell. Callers must not modify the bytes.
	Get(ctx context.Context, names []Name) ([][]byte, error)
}

// Map is a Source that holds its chunks in memory.
type Map map[Name][]byte

// Add stores a copy of data and returns its name.
func (m Map) Add(data []byte) Name {
	name := Sum(data)
	m[name] = append([]byte{}, data...)
	return name
}

// Get implements Source.
func (m Map) Get(_ context.Context, names []Name) ([][]byte, error) {
	found := make([][]byte, len(names))
	for i, name := range names {
		found[i] = m[name]
	}
	return found, nil
}
