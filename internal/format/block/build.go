package block

import (
	"bytes"
	"encoding/binary"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/miniature"
)

const (
	// smallChunk is the size under which a chunk compresses poorly by itself.
	smallChunk = 32 << 10
	// groupSize bounds how much a reader must expand to get at one small chunk.
	groupSize = 256 << 10
)

// Build groups chunks in order and compresses each group. It trusts their
// names, and no chunk may be larger than chunk.MaxSize.
func Build(chunks []chunk.Chunk) []Block { return build(chunks, &thorough, nil) }

// BuildQuick is Build in about half the time, for a twentieth more bytes. It
// suits blocks that will not cross the WAN as they are.
func BuildQuick(chunks []chunk.Chunk) []Block { return build(chunks, &quick, nil) }

// BuildLent is Build for encodings that are needed only until loan ends.
func BuildLent(chunks []chunk.Chunk, loan *buffer.Loan) []Block {
	return build(chunks, &thorough, loan)
}

// BuildQuickLent is the same for BuildQuick.
func BuildQuickLent(chunks []chunk.Chunk, loan *buffer.Loan) []Block {
	return build(chunks, &quick, loan)
}

// BuildRaw is Build without compression, for blocks that only cross a LAN.
func BuildRaw(chunks []chunk.Chunk, loan *buffer.Loan) []Block {
	var blocks []Block
	for len(chunks) > 0 {
		n := groupLength(chunks)
		b := Block{Chunks: chunks[:n:n]}
		head := rawHeader(b.Chunks)
		b.Encoded = loan.Get(len(head) + b.Size())[:0]
		b.Encoded = append(b.Encoded, head...)
		for _, c := range b.Chunks {
			b.Encoded = append(b.Encoded, c.Data...)
		}
		blocks = append(blocks, b)
		chunks = chunks[n:]
	}
	return blocks
}

// WorthCompressing reports whether data is large enough for a block of its own, and doesn't look like noise.
func WorthCompressing(data []byte) bool { return len(data) >= smallChunk && !LooksRandom(data) }

func rawHeader(group []chunk.Chunk) []byte {
	head := binary.AppendUvarint(append(make([]byte, 0, 64), codecRaw), uint64(len(group)))
	for _, c := range group {
		head = binary.AppendUvarint(head, uint64(len(c.Data)))
	}
	return head
}

func build(chunks []chunk.Chunk, e *effort, loan *buffer.Loan) []Block {
	var blocks []Block
	for len(chunks) > 0 {
		n := groupLength(chunks)
		blocks = append(blocks, Block{Chunks: chunks[:n:n], Encoded: encode(chunks[:n], e, loan)})
		chunks = chunks[n:]
	}
	return blocks
}

// groupLength says how many chunks go into the next block. Only a small chunk
// opens a group, but any may join it, or large files among small ones would cut
// every group short.
func groupLength(chunks []chunk.Chunk) int {
	n, size := 1, len(chunks[0].Data)
	if size >= smallChunk || miniature.StandsForLarge(size) {
		return 1
	}
	for n < min(len(chunks), MaxChunks) && size+len(chunks[n].Data) <= groupSize {
		size += len(chunks[n].Data)
		n++
	}
	return n
}

func encode(group []chunk.Chunk, e *effort, loan *buffer.Loan) []byte {
	c := e.compressor()
	defer e.idle.Put(c, compressorBytes)

	head := rawHeader(group)
	payload := c.join(group)
	if packed, ok := c.compress(payload); ok {
		head[0] = codecZstd
		head = binary.AppendUvarint(head, uint64(len(packed)))
		payload = packed
	}
	if loan == nil {
		return bytes.Join([][]byte{head, payload}, nil)
	}
	return append(append(loan.Get(len(head) + len(payload))[:0], head...), payload...)
}

// Keep returns blocks that hold, in order, only the chunks that keep accepts. It
// calls keep once for each chunk, in order, counting across blocks. A block that
// is kept whole is reused, and what remains of the others is built anew.
func Keep(blocks []Block, keep func(i int) bool) []Block {
	var kept []Block
	var loose []chunk.Chunk
	i := 0
	for _, b := range blocks {
		before := len(loose)
		for _, ch := range b.Chunks {
			if keep(i) {
				loose = append(loose, ch)
			}
			i++
		}
		if len(loose)-before == len(b.Chunks) {
			kept = append(append(kept, Build(loose[:before])...), b)
			loose = loose[before:before]
		}
	}
	return append(kept, Build(loose)...)
}
