package backup

import (
	"fmt"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/deflate"
)

const (
	// leastOpaque is the size from which it is worth telling that a file costs its whole size.
	leastOpaque = 8 << 20
	// maxOpaque is how many such files one backup names.
	maxOpaque = 3
)

// packing is what a file's first chunk tells of how it is compressed.
type packing struct {
	// compressed says that the file is of a kind that sites can open.
	compressed bool
	// opaque names a kind that they can't, and random says that it looks like noise.
	opaque string
	random bool
}

func packingOf(head []byte, size uint64) (p packing) {
	if len(head) < archive.LeastSize {
		return p
	}
	p.compressed = archive.Opens(head)
	if !p.compressed && (size == 0 || size >= leastOpaque) { // A stream's size is not known yet.
		p.opaque, p.random = deflate.Defeats(head), block.LooksRandom(head)
	}
	return p
}

// noteOpaque tells of a large file that neither deduplication nor deltas can make smaller.
func (t *task) noteOpaque(c *content, at *target) {
	if c.size < leastOpaque || c.unrelated < c.size-c.size/4 {
		return
	}
	var why string
	switch {
	case c.opaque != "":
		why = fmt.Sprintf("its format, %s, hides all likeness between versions", c.opaque)
	case c.random && t.stretch.was[at.index] != nil:
		why = "it shares nothing with its last version, and looks compressed or encrypted"
	default:
		return
	}
	if t.opaqueFiles.Add(1) <= maxOpaque {
		t.report(Notice, t.path, at.out.Name, why+", so each version is stored and sent whole; if you make it regularly, leave it plain or use gzip")
	}
}
