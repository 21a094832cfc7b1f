package block

import (
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

// BuildLong is BuildQuickLent in blocks of up to chunk.MaxSize, which takes a fifth off a log and a tenth off a dump. A reader
// must expand a whole block for any of its chunks, so it suits a stretch of a file that a later version is unlikely to share.
func BuildLong(chunks []chunk.Chunk, loan *buffer.Loan) []Block {
	var blocks []Block
	for len(chunks) > 0 {
		n := longLength(chunks)
		blocks = append(blocks, Block{Chunks: chunks[:n:n], Encoded: encode(chunks[:n], &quick, loan)})
		chunks = chunks[n:]
	}
	return blocks
}

// longLength says how many chunks go into the next long block. Noise would gain nothing, and stays by itself.
func longLength(chunks []chunk.Chunk) int {
	if LooksRandom(chunks[0].Data) {
		return 1
	}
	left := Block{Chunks: chunks}.Size()
	share := left / (1 + left/(chunk.MaxSize+1)) // Equal parts leave no small remainder.
	size := len(chunks[0].Data)
	for n := 1; n < len(chunks); n++ {
		next := chunks[n].Data
		if n == MaxChunks || size >= share || size+len(next) > chunk.MaxSize || LooksRandom(next) {
			return n
		}
		size += len(next)
	}
	return len(chunks)
}

// IsLong reports whether only BuildLong could have put so many bytes in the block.
func (b Block) IsLong() bool { return len(b.Chunks) > 1 && b.Size() > groupSize }
