package patch

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
)

// leastCompressed is the size from which a patch is compressed. Below it zstd spends most of its time on tables, to save little.
const leastCompressed = 2 << 10

// source is a whole chunk, and how many bytes a patch could copy from it.
type source struct {
	*Chunk
	share int
	// id is the Base of those copies until the sources are ranked.
	id int32
}

// workspace is the reusable memory of one Encode. It refers to no chunk.
type workspace struct {
	copies []delta.Copy
	patch  delta.Patch
}

// workspaceBytes is roughly what one takes.
const workspaceBytes = 256 << 10

var workspaces buffer.Shelf[*workspace]

// trace follows the stretch of c at from back to whole chunks. It lies at at in the chunk being traced.
func (c *Chunk) trace(at, from, n int32, found func(*Chunk, delta.Copy)) {
	if c.Bases == nil {
		found(c, delta.Copy{At: at, N: n, From: from})
		return
	}
	for part := range delta.Within(c.Copies, from, n) {
		c.Bases[part.Base].trace(at+part.At, part.From, part.N, found)
	}
}

// sources returns the whole chunks from which c came, and sets w.copies to the ascending
// stretches that did. It compares the bytes, so a patch is right whatever c's Copies say.
func (w *workspace) sources(c *Chunk) (sources []source) {
	w.copies = w.copies[:0]
	ids := map[chunk.Name]int32{}
	var last *Chunk
	var id int32
	c.trace(0, 0, int32(len(c.Data)), func(whole *Chunk, part delta.Copy) {
		if whole == c || len(whole.Data) > MaxBaseSize || !part.Holds(c.Data, whole.Data) {
			return
		}
		if whole != last {
			var known bool
			if id, known = ids[whole.Name]; !known {
				id = int32(len(sources))
				ids[whole.Name] = id
				sources = append(sources, source{Chunk: whole, id: id})
			}
			last = whole
		}
		part.Base = id
		w.copies = append(w.copies, part)
		sources[id].share += int(part.N)
	})
	return sources
}

// keepBest returns the sources that are worth reading, and leaves in w.copies only theirs.
func (w *workspace) keepBest(sources []source, size int) []source {
	sources = slices.DeleteFunc(sources, func(s source) bool { return s.share < size/leastShare })
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(b.share, a.share) })
	sources = sources[:min(len(sources), MaxBases)]
	kept := w.copies[:0]
	for _, part := range w.copies {
		if rank := slices.IndexFunc(sources, func(s source) bool { return s.id == part.Base }); rank >= 0 {
			part.Base = int32(rank)
			kept = append(kept, part)
		}
	}
	w.copies = kept
	return sources
}

// Encode returns c as a patch, unless that would be over half its size before
// compression. The result has a block's shape, but only a pack may be given it.
func (c *Chunk) Encode() (block.Block, bool) {
	w, ok := workspaces.Take()
	if !ok {
		w = new(workspace)
	}
	defer workspaces.Put(w, workspaceBytes)

	sources := w.keepBest(w.sources(c), len(c.Data))
	head := binary.AppendUvarint([]byte{codec}, uint64(len(c.Data)))
	head = binary.AppendUvarint(head, uint64(len(sources)))
	var bases delta.Bases
	literals := len(c.Data)
	for _, s := range sources {
		head = binary.AppendUvarint(append(head, s.Name[:]...), uint64(s.share))
		bases.Add(s.Data)
		literals -= s.share
	}
	if len(sources) == 0 || literals > len(c.Data)/2 {
		return block.Block{}, false
	}
	w.patch = delta.Make(w.patch, c.Data, &bases, w.copies)
	steps := len(w.patch.Steps)
	if steps+literals > len(c.Data)/2 {
		return block.Block{}, false
	}
	w.patch.Steps = append(w.patch.Steps, w.patch.Literals...)
	rest := []chunk.Chunk{{Data: w.patch.Steps}}
	var packed []block.Block
	if len(w.patch.Steps) < leastCompressed {
		packed = block.BuildRaw(rest, nil)
	} else {
		packed = block.BuildQuick(rest)
	}
	return block.Block{Chunks: []chunk.Chunk{c.Chunk}, Encoded: append(binary.AppendUvarint(head, uint64(steps)), packed[0].Encoded...)}, true
}
