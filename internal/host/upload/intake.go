package upload

import (
	"bytes"
	"sync"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

// A run of fewer than groupSize bytes compresses poorly by itself. Such runs
// wait for others until there are gatherSize bytes, or gatherChunks chunks.
const (
	groupSize    = 192 << 10
	gatherSize   = 480 << 10
	gatherChunks = 2 * block.MaxChunks
)

// intake drops the chunks of one kind that have come before, and gathers short runs.
type intake struct {
	mu   sync.Mutex
	seen nameSet
	// gathered own their bytes, of which there are size.
	gathered []Piece
	size     int
}

// admit returns the pieces that are new, and their size.
func (in *intake) admit(pieces []Piece) (fresh []Piece, size int) {
	fresh = make([]Piece, 0, len(pieces))
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, p := range pieces {
		if in.seen.add(p.Name) {
			fresh = append(fresh, p)
			size += len(p.Data)
		}
	}
	return fresh, size
}

// gather keeps a copy of pieces, and returns all that it has kept if that is enough.
func (in *intake) gather(pieces []Piece) (enough []Piece) {
	for i := range pieces {
		pieces[i].Data = bytes.Clone(pieces[i].Data)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, p := range pieces {
		in.gathered = append(in.gathered, p)
		in.size += len(p.Data)
	}
	if in.size >= gatherSize || len(in.gathered) >= gatherChunks {
		enough, in.gathered, in.size = in.gathered, nil, 0
	}
	return enough
}

// drain returns what is left, once nothing more is being added.
func (in *intake) drain() []Piece { return in.gathered }

// hinted is a block with the hints for its chunks.
type hinted struct {
	block.Block
	like [][]chunk.Name
	// These are indexes of chunks.
	compressed, alike []int
}

// encode compresses pieces. It hurries if most have a hint: those cross the WAN
// as deltas, so how well they are compressed here affects only the disks.
func (u *Uploader) encode(pieces []Piece) []hinted {
	if len(pieces) == 0 {
		return nil
	}
	u.compressing <- struct{}{}
	defer func() { <-u.compressing }()
	chunks := make([]chunk.Chunk, len(pieces))
	build, lead := block.Build, 0 // of bytes with a hint over bytes without
	for i, p := range pieces {
		chunks[i] = p.Chunk
		if len(p.Like) > 0 {
			lead += len(p.Data)
		} else {
			lead -= len(p.Data)
		}
	}
	if lead > 0 {
		build = block.BuildQuick
	}
	var blocks []hinted
	for _, b := range build(chunks) {
		blocks = append(blocks, hint(b, pieces))
		pieces = pieces[len(b.Chunks):]
	}
	return blocks
}

// hint gives a block the hints of the first pieces. A guess is worth a search if the data
// compresses, as a new log has the phrases of the last. But a file that is encrypted
// or compressed afresh each night has nothing of its old version but the name.
func hint(b block.Block, pieces []Piece) hinted {
	like, compresses := make([][]chunk.Name, len(b.Chunks)), len(b.Encoded) < b.Size()
	var compressed, alike []int
	for i, p := range pieces[:len(like)] {
		if len(p.Like) > 0 && !p.Guessed {
			alike = append(alike, i)
		}
		if p.Compressed {
			compressed = append(compressed, i)
		}
		if compresses || !p.Guessed {
			like[i] = p.Like
		}
	}
	return hinted{b, like, compressed, alike}
}
