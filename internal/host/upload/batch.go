package upload

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

const slabSize = 128 << 10

// slabs hold the bytes of batches. Those that a busy moment has left over go at a collection.
var slabs = sync.Pool{New: func() any { return new([slabSize]byte) }}

// batch is an upload that is being filled.
type batch struct {
	api.UploadRequest
	plain, encoded int
	// hinted counts the chunks that have a hint.
	hinted int
	// alike has the indexes of the chunks that share a boundary with their bases, which take about alikeBytes.
	alike      []int
	alikeBytes int
	timer      *time.Timer
}

func (b *batch) add(block hinted) {
	for _, i := range block.alike {
		b.alike = append(b.alike, len(b.Names)+i)
		b.alikeBytes += len(block.Encoded) / len(block.Chunks)
	}
	for _, i := range block.compressed {
		b.Compressed = append(b.Compressed, len(b.Names)+i)
	}
	for _, c := range block.Chunks {
		b.Names = append(b.Names, c.Name)
		b.plain += len(c.Data)
	}
	for _, like := range block.like {
		b.hinted += min(len(like), 1)
	}
	b.Like = append(b.Like, block.like...)
	b.write(block.Encoded)
	b.encoded += len(block.Encoded)
	if block.edit.Path != nil {
		b.addEdit(block.edit)
	}
}

// write copies bytes to the end of Parts. Slabs of one size serve any data, so none lies idle while others are made.
func (b *batch) write(data []byte) {
	for len(data) > 0 {
		if len(b.Parts) == 0 || len(b.Parts[len(b.Parts)-1]) == slabSize {
			slab := slabs.Get().(*[slabSize]byte)
			b.Parts = append(b.Parts, slab[:0])
		}
		last := &b.Parts[len(b.Parts)-1]
		n := min(len(data), slabSize-len(*last))
		*last = append(*last, data[:n]...)
		data = data[n:]
	}
}

func (b *batch) free() {
	for _, slab := range b.Parts {
		slabs.Put((*[slabSize]byte)(slab[:slabSize]))
	}
}

// addEdit joins a stretch to one that is near, if there is any.
func (b *batch) addEdit(s api.Stretch) {
	const near = 2 << 20
	for i, e := range slices.Backward(b.Edits) {
		from, to := min(e.Offset, s.Offset), max(e.Offset+e.Length, s.Offset+s.Length)
		if to-from <= min(e.Length+s.Length+near, api.MaxEditLength) && bytes.Equal(e.Path, s.Path) {
			b.Edits[i].Offset, b.Edits[i].Length = from, to-from
			return
		}
	}
	b.Edits = append(b.Edits, s)
}
