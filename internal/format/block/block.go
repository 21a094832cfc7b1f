// Package block defines the one unit of compression. The same encoded bytes
// travel from a host, rest in a pack and cross the WAN, so data is compressed
// once.
//
// A block is one chunk, or a run of chunks that is compressed together:
//
//	+--------+---------+-----------------+------------------+---------+
//	| codec  | count   | size × count    | payload length   | payload |
//	| 1 byte | uvarint | uvarint each    | uvarint, if zstd |         |
//	+--------+---------+-----------------+------------------+---------+
//
// The codec's high nibble is the format version. The payload is the chunks back
// to back, either raw or as a zstd stream that is shorter than they are. A block
// holds no names: whoever reads it hashes the chunks.
package block

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
)

const (
	// MaxChunks is the most chunks that a block holds.
	MaxChunks = 1024
	// MaxBatchSize is the most plain bytes that DecodeAll expands at once.
	MaxBatchSize = 256 << 20

	codecRaw  = 0x10
	codecZstd = 0x11
)

// ErrCorrupt is wrapped by every error about bytes that are not a valid block.
var ErrCorrupt = errors.New("corrupt block")

// Block is a run of chunks and its encoding. Both are read-only, and they may
// share memory.
type Block struct {
	Chunks  []chunk.Chunk
	Encoded []byte
	// Uncompressed marks one raw chunk that its host has left for the site to patch or compress.
	Uncompressed bool
}

// header is the parsed front of an encoded block.
type header struct {
	codec   byte
	count   int
	sizes   []byte // count uvarints, already validated
	plain   int    // the sum of the sizes, at most chunk.MaxSize
	payload []byte
	length  int // of the whole encoded block
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

func parse(buf []byte) (header, error) {
	if len(buf) == 0 {
		return header{}, corrupt("it is empty")
	}
	h := header{codec: buf[0]}
	if h.codec != codecRaw && h.codec != codecZstd {
		return header{}, corrupt("unknown codec %#x", h.codec)
	}
	r := fields.Reader{Rest: buf[1:]}
	if h.count = r.AtMost(MaxChunks); h.count == 0 {
		return header{}, corrupt("it must hold 1 to %d chunks", MaxChunks)
	}
	h.sizes = r.Rest
	for i := 0; i < h.count && !r.Bad; i++ {
		h.plain += r.AtMost(chunk.MaxSize - h.plain)
	}
	if r.Bad {
		return header{}, corrupt("its sizes are cut short or exceed %d bytes", chunk.MaxSize)
	}
	h.sizes = h.sizes[:len(h.sizes)-len(r.Rest)]
	stored := h.plain
	if h.codec == codecZstd {
		stored = r.AtMost(h.plain)
		if r.Bad {
			return header{}, corrupt("its payload is longer than its chunks")
		}
	}
	h.payload = r.Take(uint64(stored))
	if r.Bad {
		return header{}, corrupt("its payload is cut short")
	}
	h.length = len(buf) - len(r.Rest)
	return h, nil
}

// Next cuts the first block off buf, without decoding it.
func Next(buf []byte) (encoded, rest []byte, err error) {
	h, err := parse(buf)
	if err != nil {
		return nil, nil, err
	}
	return buf[:h.length:h.length], buf[h.length:], nil
}

// Measure returns how many chunks and plain bytes the blocks in buf claim to
// hold. It decodes nothing, so limits can be checked before memory is spent.
func Measure(buf []byte) (chunks, plain int, err error) {
	for len(buf) > 0 {
		h, err := parse(buf)
		if err != nil {
			return 0, 0, err
		}
		chunks, plain, buf = chunks+h.count, plain+h.plain, buf[h.length:]
	}
	return chunks, plain, nil
}

// Expand returns the bytes of one block's chunks without naming them. It is
// for readers that want a few of the chunks and check those themselves. The bytes
// are valid until loan ends.
func Expand(encoded []byte, loan *buffer.Loan) ([][]byte, error) {
	h, err := parse(encoded)
	if err != nil {
		return nil, err
	}
	if h.length != len(encoded) {
		return nil, corrupt("%d bytes follow it", len(encoded)-h.length)
	}
	plain := h.payload
	if h.codec == codecZstd {
		if plain, err = decompress(h.payload, h.plain, loan); err != nil {
			return nil, err
		}
	}
	parts := make([][]byte, h.count)
	for i := range parts {
		size, n := binary.Uvarint(h.sizes)
		parts[i], plain, h.sizes = plain[:size:size], plain[size:], h.sizes[n:]
	}
	return parts, nil
}

// Decode decompresses one block and hashes its chunks. It is the one entrance
// for bytes from outside: a name that it returns matches its data.
func Decode(encoded []byte) (Block, error) { return decode(encoded, nil) }

func decode(encoded []byte, loan *buffer.Loan) (Block, error) {
	parts, err := Expand(encoded, loan)
	if err != nil {
		return Block{}, err
	}
	chunks := make([]chunk.Chunk, len(parts))
	for i, data := range parts {
		chunks[i] = chunk.Chunk{Name: chunk.Sum(data), Data: data}
	}
	return Block{Chunks: chunks, Encoded: encoded}, nil
}

// DecodeAll decodes blocks that lie back to back.
func DecodeAll(buf []byte) ([]Block, error) { return DecodeLent(buf, nil) }

// DecodeLent is DecodeAll for chunks whose bytes are needed only until loan ends.
func DecodeLent(buf []byte, loan *buffer.Loan) ([]Block, error) {
	_, plain, err := Measure(buf)
	if err != nil {
		return nil, err
	}
	if plain > MaxBatchSize {
		return nil, corrupt("a batch expands to %d bytes, and the limit is %d", plain, MaxBatchSize)
	}
	var blocks []Block
	for len(buf) > 0 {
		var encoded []byte
		if encoded, buf, err = Next(buf); err != nil {
			return nil, err
		}
		b, err := decode(encoded, loan)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// Encodings returns the encoded form of each block, ready to be sent back to back.
func Encodings(blocks []Block) [][]byte {
	parts := make([][]byte, len(blocks))
	for i, b := range blocks {
		parts[i] = b.Encoded
	}
	return parts
}
