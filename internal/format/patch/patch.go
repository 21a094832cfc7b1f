// Package patch stores a chunk as its differences from a few whole chunks, its
// bases. A site that was sent a delta thereby neither compresses nor writes the
// unchanged bytes again. A base is never a patch, so no read follows a chain.
//
//	+------+---------+---------+---------------------------+---------+-------+
//	| 0x20 | size    | count   | (name, share) × count     | steps   | block |
//	|      | uvarint | uvarint | 32 bytes and a uvarint    | uvarint |       |
//	+------+---------+---------+---------------------------+---------+-------+
//
// The first byte is a codec that no block has. A base's share is how many bytes
// are copied from it. The block holds, as one chunk, that many bytes of steps
// and then the literals (see package delta). Patches never leave their site.
package patch

import (
	"errors"
	"fmt"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/fields"
)

const (
	codec = 0x20

	// MaxBases bounds the chunks that must be read for one.
	MaxBases = 4
	// MaxBaseSize bounds each of them. It is well above any chunk that a host cuts from a file.
	MaxBaseSize = 256 << 10
	// leastShare is the fraction of a chunk for which a base is worth reading.
	leastShare = 16
)

// ErrCorrupt is wrapped by every error about bytes that are not a valid patch.
var ErrCorrupt = errors.New("corrupt patch")

// Chunk is a chunk, and what is known of its likeness to others.
type Chunk struct {
	chunk.Chunk
	// Copies ascend, and say which stretches of it came from Bases. A chunk
	// that has no Bases was read whole.
	Bases  []*Chunk
	Copies []delta.Copy
}

// ForgetBases keeps the chunks that are made from c from being patches on its bases. Nor can they be patches on c, which was not read whole.
func (c *Chunk) ForgetBases() { c.Bases, c.Copies = []*Chunk{}, nil }

// DataOf returns the bytes of each chunk, and nil for a nil one.
func DataOf(chunks []*Chunk) [][]byte {
	data := make([][]byte, len(chunks))
	for i, c := range chunks {
		if c != nil {
			data[i] = c.Data
		}
	}
	return data
}

// Is reports whether the contents of a pack's frame are a patch and not a block.
func Is(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == codec }

// Patch is a parsed patch.
type Patch struct {
	// Shares has, for each of Bases, the bytes that are copied from it.
	Bases  []chunk.Name
	Shares []int

	size, steps int
	block       []byte
}

// Parse reads the front of a patch. It expands nothing.
func Parse(encoded []byte) (*Patch, error) {
	r := fields.Reader{Rest: encoded}
	r.Require(r.Byte() == codec)
	p := &Patch{size: r.AtMost(chunk.MaxSize)}
	for range r.AtMost(MaxBases) {
		p.Bases, p.Shares = append(p.Bases, r.Name()), append(p.Shares, r.AtMost(p.size))
	}
	p.steps = r.AtMost(p.size)
	if r.Bad || len(p.Bases) == 0 {
		return nil, fmt.Errorf("%w: it is cut short or past a limit", ErrCorrupt)
	}
	p.block = r.Rest
	return p, nil
}

// Apply returns the chunk that the patch makes from its Bases, named by its hash.
// Its bytes are valid until loan ends.
func (p *Patch) Apply(bases []*Chunk, loan *buffer.Loan) (*Chunk, error) {
	parts, err := block.Expand(p.block, loan)
	if err != nil || len(parts) != 1 || len(parts[0]) < p.steps {
		return nil, fmt.Errorf("%w: its block is damaged", ErrCorrupt)
	}
	var from delta.Bases
	for _, base := range bases {
		from.Add(base.Data)
	}
	data := loan.Get(p.size)[:p.size:p.size]
	copies, err := delta.Patch{Steps: parts[0][:p.steps], Literals: parts[0][p.steps:]}.Apply(data, &from)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return &Chunk{Chunk: chunk.New(data), Bases: bases, Copies: copies}, nil
}
