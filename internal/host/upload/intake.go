package upload

import (
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buffer"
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
	copies   []byte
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

// gather keeps pieces, and returns all that it has kept if that is enough.
func (in *intake) gather(pieces []Piece) (enough []Piece) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.keep(pieces)
}

// gatherCopies is gather for pieces of under groupSize whose bytes it must copy. Those that it returns lie in copies, from package buffer.
func (in *intake) gatherCopies(pieces []Piece) (enough []Piece, copies []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.copies == nil {
		in.copies = buffer.Get(gatherSize + groupSize)[:0]
	}
	for i, p := range pieces {
		in.copies = append(in.copies, p.Data...)
		pieces[i].Data = in.copies[len(in.copies)-len(p.Data):]
	}
	if enough = in.keep(pieces); enough != nil {
		copies, in.copies = in.copies, nil
	}
	return enough, copies
}

func (in *intake) keep(pieces []Piece) (enough []Piece) {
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

// nodeRun is the size at which a large backup ends a block of manifest nodes. Later backups
// replace them one by one, and each diff expands a whole block for any node that it needs.
const nodeRun = 24 << 10

// nodeRuns cuts nodes into the runs that are compressed together.
func nodeRuns(nodes []Piece) (runs [][]Piece) {
	first, size := 0, 0
	for i, node := range nodes {
		if size += len(node.Data); size >= nodeRun || i == len(nodes)-1 {
			runs = append(runs, nodes[first:i+1])
			first, size = i+1, 0
		}
	}
	return runs
}

// hinted is a block with the hints for its chunks.
type hinted struct {
	block.Block
	like [][]chunk.Name
	// These are indexes of chunks.
	compressed, alike []int
	// edit is that of a chunk that was left raw.
	edit api.Stretch
}

// encode turns pieces into blocks, whose encodings are valid until loan ends.
//
// On a fast line it leaves edited chunks raw. The site compares them with their
// old versions anyway, and then need compress and store only the differences.
// Neither does it compress those that are sure to become patches here.
func (u *Uploader) encode(pieces []Piece, loan *buffer.Loan) (blocks []hinted) {
	fast := u.TakesRaw && u.Limit == 0 && u.Site.Fast()
	from := 0
	for i, p := range pieces {
		if p.Edit.Path != nil && p.Edit.Length <= api.MaxEditLength && (u.Patch || fast && block.WorthCompressing(p.Data)) {
			raw := block.BuildRaw([]chunk.Chunk{p.Chunk}, loan)[0]
			blocks = append(blocks, u.compress(pieces[from:i], loan)...)
			blocks = append(blocks, hinted{Block: raw, like: [][]chunk.Name{p.Like}, alike: []int{0}, edit: p.Edit})
			from = i + 1
		}
	}
	return append(blocks, u.compress(pieces[from:], loan)...)
}

// compress hurries if most pieces have a hint: those cross the WAN as deltas,
// so how well they are compressed here affects only the disks. A stretch that shares
// nothing with its old file, as of a log, cheaply gains from long blocks.
func (u *Uploader) compress(pieces []Piece, loan *buffer.Loan) []hinted {
	if len(pieces) == 0 {
		return nil
	}
	chunks := make([]chunk.Chunk, len(pieces))
	build, lead := block.BuildLent, 0 // of bytes with a hint over bytes without
	for i, p := range pieces {
		chunks[i] = p.Chunk
		if len(p.Like) > 0 {
			lead += len(p.Data)
		} else {
			lead -= len(p.Data)
		}
	}
	if !slices.ContainsFunc(pieces, func(p Piece) bool { return !p.Guessed }) {
		build = block.BuildLong
	} else if lead > 0 || u.Counters.Added.Load() < groupSize { // A tiny backup is not worth a second compressor.
		build = block.BuildQuickLent
	}
	var blocks []hinted
	for _, b := range build(chunks, loan) {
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
	return hinted{Block: b, like: like, compressed: compressed, alike: alike}
}
