package segment

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/patch"
)

// Effort is the set of ways in which CPU is spent on making a body small.
type Effort uint8

const (
	// Open opens the compressed files that resemble their old versions, and together with Strong their new stretches too.
	Open Effort = 1 << iota
	// Strong compresses all chunks again, together and with a coder that is five times slower at both ends.
	// Each receiver must then compress them once more for its own store.
	Strong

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
	return encode(blocks, bases, opened, effort, false, nil)
}

// EncodeScattered is Encode for bases that were found by their content. Each has only a small part of the chunks.
func EncodeScattered(blocks []block.Block, bases [][]byte) (body []byte, patched bool) {
	return encode(blocks, bases, archive.Opened{}, Quick, true, nil)
}

// EncodeUpload is Encode for blocks that are yet to be stored, some of them Uncompressed. Each of those it either
// hands to edited, with the stretches that it shares with the bases, or compresses. rest has all but the former.
func EncodeUpload(blocks []block.Block, bases []*patch.Chunk, edited func(*patch.Chunk)) (body []byte, patched bool, rest []block.Block) {
	body, patched = encode(blocks, patch.DataOf(bases), archive.Opened{}, Quick, false, func(b block.Block, copies []delta.Copy) {
		if copies == nil {
			rest = append(rest, b)
		} else {
			edited(&patch.Chunk{Chunk: b.Chunks[0], Bases: bases, Copies: copies})
		}
	})
	return body, patched, rest
}

// encode tells keep, unless that is nil, of each block. One that is still Uncompressed comes with its copies.
func encode(blocks []block.Block, bases [][]byte, opened archive.Opened, effort Effort, scattered bool, keep func(block.Block, []delta.Copy)) (body []byte, patched bool) {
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
	w.delta.Scattered = scattered
	defer w.delta.Release()
	if old.Size() > 0 { // Literals that grew by appending would leave four times their size as garbage.
		room := buffer.Get(plainSize(blocks))
		defer buffer.Put(room)
		w.delta.Borrow(room)
	}

	used := make([]bool, len(bases))
	var sizes []int
	var whole [][]byte
	var copies []delta.Copy
	note := func(at, from, n int) {
		for i, _ := slices.BinarySearch(ends, from+1); n > 0; i++ {
			if step := min(n, ends[i]-from); step > 0 {
				copies = append(copies, delta.Copy{At: int32(at), N: int32(step), Base: int32(i), From: int32(from - ends[i] + len(bases[i]))})
				at, from, n = at+step, from+step, n-step
			}
		}
	}
	// unlike are the latest Uncompressed chunks, which have too little of their bases and are compressed together.
	var unlike []chunk.Chunk
	addWhole := func(b block.Block) {
		whole = append(whole, b.Encoded)
		if keep != nil {
			keep(b, nil)
		}
	}
	compressUnlike := func() {
		for _, b := range block.BuildLong(unlike, nil) {
			addWhole(b)
		}
		unlike = nil
	}
	for _, b := range blocks {
		copies = copies[:0]
		raw := keep != nil && b.Uncompressed
		inPatch := old.Size() > 0 && w.patch(b, raw, note)
		if raw && !inPatch {
			unlike = append(unlike, b.Chunks...)
			continue
		}
		compressUnlike()
		switch {
		case !inPatch:
			addWhole(b)
			continue
		case raw:
			keep(b, slices.Clone(copies))
		case keep != nil:
			keep(b, nil)
		}
		for _, c := range copies {
			used[c.Base] = true
		}
		for _, c := range b.Chunks {
			sizes = append(sizes, len(c.Data))
		}
	}
	compressUnlike()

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
func (w *workspace) patch(b block.Block, raw bool, note func(at, from, n int)) bool {
	mark, plain, done := w.delta.Mark(), max(b.Size(), 1), 0
	long, encoded := b.IsLong() && !w.delta.Scattered, len(b.Encoded)
	if raw {
		encoded /= 2
	}
	// pays reports whether the patch so far takes under so many eighths of what the block does. Literals
	// are expected to compress a little worse than the block did, and steps hardly at all.
	pays := func(eighths int) bool {
		steps, literals := w.delta.Since(mark)
		return steps*3/4+literals*encoded/plain*9/8 < done*encoded/plain*eighths/8
	}
	for _, c := range b.Chunks {
		w.delta.Add(c.Data, note)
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
