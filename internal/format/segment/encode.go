package segment

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/delta"
)

// Effort says how much CPU to spend on making a body small.
type Effort uint8

const (
	// Quick makes deltas where they pay, and passes every other block on as it is.
	Quick Effort = iota
	// Open is Quick, but opens the compressed files that resemble their old versions.
	Open
	// Thorough also compresses all chunks again, together and harder. Each
	// receiver must then compress them once more for its own store.
	Thorough
	// Strong opens all compressed files, and uses a coder that is ten times slower at both ends.
	Strong
	// Patient asks for Strong even if that means waiting for a processor. No body has it.
	Patient
)

// workspace is the reusable memory of one Encode.
type workspace struct {
	// frame is the last stream that was compressed.
	base, frame     []byte
	delta           delta.Encoder
	quick, thorough *zstd.Encoder
}

// What a workspace and an expander take, roughly.
const workspaceBytes, expanderBytes = 16 << 20, 256 << 10

var workspaces buffer.Shelf[*workspace]

func takeWorkspace() *workspace {
	if w, ok := workspaces.Take(); ok {
		return w
	}
	return new(workspace)
}

// Encode returns the body that holds blocks and what was opened, and whether it copies from any
// base. bases has one element for each of the segment's Bases, nil where the sender lacks it.
func Encode(blocks []block.Block, bases [][]byte, opened archive.Opened, effort Effort) (body []byte, patched bool) {
	w := takeWorkspace()
	defer workspaces.Put(w, workspaceBytes)

	total := 0
	for _, base := range bases {
		total += len(base)
	}
	w.base = buffer.Get(min(total, MaxBaseBytes))[:0]
	defer buffer.Put(w.base)
	ends := make([]int, len(bases))
	for i, base := range bases {
		if len(w.base)+len(base) <= MaxBaseBytes {
			w.base = append(w.base, base...)
		}
		ends[i] = len(w.base)
	}
	w.delta.Reset(w.base)
	if len(w.base) > 0 { // Literals that grew by appending would leave four times their size as garbage.
		room := buffer.Get(plainSize(blocks))
		w.delta.Borrow(room)
		defer buffer.Put(room)
		defer w.delta.Borrow(nil)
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
		if !w.patch(b, effort, touch) {
			whole = append(whole, b.Encoded)
			continue
		}
		for _, i := range touched {
			used[i], patched = true, true
		}
		for _, c := range b.Chunks {
			sizes = append(sizes, len(c.Data))
		}
	}

	c := contents{sizes: sizes, steps: w.delta.Patch().Steps, literals: w.delta.Patch().Literals, opened: opened, blocks: whole}
	start := 0
	for i, end := range ends {
		entry := (end - start) << 1
		if used[i] {
			entry |= 1
		}
		c.bases = append(c.bases, entry)
		start = end
	}
	return w.marshal(&c, effort), patched
}

func plainSize(blocks []block.Block) (size int) {
	for _, b := range blocks {
		size += b.Size()
	}
	return size
}

// patch adds a block's chunks to the patch, and reports false if the block is better sent as it is.
func (w *workspace) patch(b block.Block, effort Effort, touch func(from, n int)) bool {
	plain := b.Size()
	recompress := effort >= Thorough && len(b.Encoded) < plain
	if len(w.base) == 0 && !recompress {
		return false
	}
	mark := w.delta.Mark()
	for _, c := range b.Chunks {
		w.delta.Add(c.Data, touch)
	}
	// Literals are expected to compress a little worse than the block did, and steps hardly at all.
	steps, literals := w.delta.Since(mark)
	if steps*3/4+literals*len(b.Encoded)/max(plain, 1)*9/8 < len(b.Encoded) {
		return true
	}
	w.delta.Rewind(mark)
	if recompress {
		for _, c := range b.Chunks {
			w.delta.Insert(c.Data)
		}
	}
	return recompress
}
