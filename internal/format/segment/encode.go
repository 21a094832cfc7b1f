package segment

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/delta"
)

// Effort is the set of ways in which CPU is spent on making a body small.
type Effort uint8

const (
	// Open opens the compressed files that resemble their old versions.
	Open Effort = 1 << iota
	// Strong compresses all chunks again, together and with a coder that is five times slower at both ends.
	// Each receiver must then compress them once more for its own store.
	Strong
	// OpenAll has Open take the other compressed files too. No body has it.
	OpenAll

	// Quick only makes deltas where they pay, and passes every other block on as it is.
	Quick Effort = 0
)

// Has reports whether e includes all of ways.
func (e Effort) Has(ways Effort) bool { return e&ways == ways }

// workspace is the reusable memory of one Encode.
type workspace struct {
	// head is the front of a body, and frame the last stream that was compressed.
	head, frame []byte
	delta       delta.Encoder
	zstd        *zstd.Encoder
}

// What a workspace and an expander take, roughly.
const workspaceBytes, expanderBytes = 4 << 20, 256 << 10

var workspaces buffer.Shelf[*workspace]

func takeWorkspace() *workspace {
	if w, ok := workspaces.Take(); ok {
		return w
	}
	return new(workspace)
}

// Encode returns the body that holds blocks and what was opened, and whether it copies from any base. bases
// has one element for each of the segment's Bases, nil where the sender lacks it. A body that patches nothing suits any Bases.
func Encode(blocks []block.Block, bases [][]byte, opened archive.Opened, effort Effort) (body []byte, patched bool) {
	w := takeWorkspace()
	defer workspaces.Put(w, workspaceBytes)

	var old delta.Bases
	ends := make([]int, len(bases))
	for i, base := range bases {
		if old.Size()+len(base) <= MaxBaseBytes {
			old.Add(base)
		}
		ends[i] = old.Size()
	}
	w.delta.Reset(&old)
	defer w.delta.Release()
	if old.Size() > 0 { // Literals that grew by appending would leave four times their size as garbage.
		room := buffer.Get(plainSize(blocks))
		defer buffer.Put(room)
		w.delta.Borrow(room)
	}

	used := make([]bool, len(bases))
	var sizes []int
	var whole [][]byte
	var touched []int
	touch := func(from, n int) {
		for i, _ := slices.BinarySearch(ends, from+1); i < len(ends) && (i == 0 || ends[i-1] < from+n); i++ {
			if (i == 0 || ends[i] > ends[i-1]) && (len(touched) == 0 || touched[len(touched)-1] != i) {
				touched = append(touched, i)
			}
		}
	}
	for _, b := range blocks {
		touched = touched[:0]
		if old.Size() == 0 || !w.patch(b, touch) {
			whole = append(whole, b.Encoded)
			continue
		}
		for _, i := range touched {
			used[i] = true
		}
		for _, c := range b.Chunks {
			sizes = append(sizes, len(c.Data))
		}
	}

	c := contents{sizes: sizes, steps: w.delta.Patch().Steps, literals: w.delta.Patch().Literals, opened: opened, blocks: whole}
	if len(sizes) == 0 {
		ends = nil
	}
	start := 0
	for i, end := range ends {
		entry := (end - start) << 1
		if used[i] {
			entry |= 1
		}
		c.bases = append(c.bases, entry)
		start = end
	}
	return w.marshal(&c, effort), len(sizes) > 0
}

func plainSize(blocks []block.Block) (size int) {
	for _, b := range blocks {
		size += b.Size()
	}
	return size
}

// patch adds a block's chunks to the patch, and reports false if the block is better sent as it is.
func (w *workspace) patch(b block.Block, touch func(from, n int)) bool {
	mark, plain, done := w.delta.Mark(), max(b.Size(), 1), 0
	long := b.IsLong()
	// pays reports whether the patch so far takes under so many eighths of what the block does. Literals
	// are expected to compress a little worse than the block did, and steps hardly at all.
	pays := func(eighths int) bool {
		steps, literals := w.delta.Since(mark)
		return steps*3/4+literals*len(b.Encoded)/plain*9/8 < done*len(b.Encoded)/plain*eighths/8
	}
	for _, c := range b.Chunks {
		w.delta.Add(c.Data, touch)
		done += len(c.Data)
		// A new log has the phrases of the old, which are slow to find and save little beside a long block.
		if long && !pays(4) {
			w.delta.Rewind(mark)
			return false
		}
	}
	if !pays(8) {
		w.delta.Rewind(mark)
		return false
	}
	return true
}
