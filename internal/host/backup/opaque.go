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

// packing is what a file's first chunks tell of how it is compressed.
type packing struct {
	// compressed says that the file is of a kind that sites can open.
	compressed bool
	// tar says that any of its chunks may be of such a file.
	tar bool
	// opaque names a kind that they can't, and random says that it looks like noise.
	opaque string
	random bool
	// head gathers the beginning of a file whose first chunk does not tell.
	head []byte
}

func packingOf(head []byte, size uint64) (p packing) {
	if deflate.HeadSize(head) > 0 {
		return packing{head: make([]byte, 0, deflate.HeadSize(head))}
	}
	if len(head) < archive.LeastSize {
		return p
	}
	p.compressed, p.tar = archive.Opens(head), deflate.IsTar(head)
	if !p.compressed && (size == 0 || size >= leastOpaque) { // A stream's size is not known yet.
		p.opaque, p.random = deflate.Defeats(head), block.LooksRandom(head)
	}
	return p
}

// see takes the file's bytes at an offset, while its head is gathered.
func (p *packing) see(offset uint64, data []byte) {
	if p.head == nil {
		return
	}
	whole := p.head[:cap(p.head)] // Holes stay zeros.
	if copy(whole[min(offset, uint64(len(whole))):], data); offset+uint64(len(data)) >= uint64(len(whole)) {
		p.compressed, p.head = archive.Opens(whole), nil
	}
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
