package replicate

import (
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/miniature"
)

const (
	// segmentSize is the bytes on the wire at which a segment is cut. It is small beside a link's
	// window, so that a relay can start early, and large beside the cost of scheduling it.
	segmentSize = 1 << 20
	// deltaDiscount is how much smaller a chunk is expected to travel when it has a base.
	deltaDiscount = 4
	// leastLater is the bytes of an upload for which it is worth waiting until the commit.
	leastLater = 64 << 10
)

// expectedSize guesses what a chunk of that size takes on the wire.
func expectedSize(size int, like []chunk.Name) int {
	if len(like) > 0 {
		size /= deltaDiscount
	}
	return max(size, 1)
}

// nearlyAll reports whether part is so much of whole that the difference is not worth a segment of its own.
func nearlyAll(part, whole int) bool { return part*8 >= whole*7 }

// uploadPart is one segment of an upload, with its blocks.
type uploadPart struct {
	want
	blocks []block.Block
	later  bool
}

// cutUpload cuts an upload's new blocks into segments. like gives each chunk's delta bases.
// Blocks that are mostly of later chunks get segments of their own. Those of noise may have up to largest bytes.
func cutUpload(blocks []block.Block, like map[chunk.Name][]chunk.Name, later []chunk.Name, largest int) []uploadPart {
	isLater := map[chunk.Name]bool{}
	for _, name := range later {
		isLater[name] = true
	}
	var now, deferrable []block.Block
	total := 0
	for _, b := range blocks {
		size := 0
		for _, c := range b.Chunks {
			if isLater[c.Name] {
				size += len(c.Data)
			}
		}
		if size > b.Size()/2 {
			deferrable = append(deferrable, b)
			total += len(b.Encoded)
		} else {
			now = append(now, b)
		}
	}
	if total < leastLater {
		return cutBlocks(blocks, like, false, largest)
	}
	return append(cutBlocks(now, like, false, largest), cutBlocks(deferrable, like, true, segmentSize)...)
}

func cutBlocks(blocks []block.Block, like map[chunk.Name][]chunk.Name, later bool, largest int) (parts []uploadPart) {
	expected := func(b block.Block) int {
		if b.Uncompressed {
			return expectedSize(b.Size()/2, like[b.Chunks[0].Name])
		}
		if b.IsLong() { // It is unlike its bases. Those that a search may find must fit into one body.
			return max(len(b.Encoded), b.Size()/deltaDiscount)
		}
		if len(b.Encoded) >= b.Size() {
			return len(b.Encoded) // what doesn't compress seldom resembles its base
		}
		return expectedSize(len(b.Encoded), like[b.Chunks[0].Name])
	}
	left, noise := 0, 0
	for _, b := range blocks {
		left += expected(b)
		if !b.Uncompressed && len(b.Encoded) >= b.Size() && len(like[b.Chunks[0].Name]) == 0 {
			noise += len(b.Encoded)
		}
	}
	if !nearlyAll(noise, left) {
		largest = segmentSize
	}

	var cut segment.Builder
	first, size := 0, 0
	for i, b := range blocks {
		for _, c := range b.Chunks {
			cut.Add(c.Name, len(c.Data), like[c.Name])
		}
		size += expected(b)
		if size >= nextCut(left, largest) || miniature.FillsSegment(cut.Len()) || i == len(blocks)-1 {
			parts = append(parts, uploadPart{want{cut.Take(), size}, blocks[first : i+1], later})
			first, size, left = i+1, 0, left-size
		}
	}
	return parts
}

// diffCutter cuts a diff into segments. The cuts depend on the snapshot and its base,
// not on what this site holds, so sites that lack the same stretch ask for the
// same segment, which is then encoded once and relayed.
type diffCutter struct {
	all, missing segment.Builder
	// borrowed says that the bases are of another dataset.
	borrowed bool
	// trust is the bytes of chunks that are still taken for edits, since one has ended as an old one did.
	trust int
	// strideOf, unless nil, gives the stride of a file: the bytes of it that go into one segment, if it will be opened. It also tells files of zstd.
	strideOf func(*manifest.Versions) (int, bool)
	// file is that of the latest chunk, and passed how much of it the segment has.
	file           *manifest.Versions
	stride, passed int
	zstd           bool
}

// expected guesses what an item takes on the wire. Large chunks are edits only if the files share
// boundaries. Otherwise the old file is a mere namesake, as with media.
func (c *diffCutter) expected(item manifest.Item) int {
	const large, trustFor = 32 << 10, 1 << 20
	size := int(item.Size)
	c.trust = max(c.trust-size, 0)
	if item.Edited && len(item.Like) > 0 {
		c.trust = trustFor
	}
	switch {
	case item.Node: // one that could be read, but is not safely stored
		return expectedSize(16<<10, item.Like)
	case size < large || len(item.Like) == 0:
		return expectedSize(size, item.Like)
	case c.trust > 0: // Uploads are cut by their compressed size, which is about half.
		return expectedSize(size/2, item.Like)
	}
	return size
}

// add takes the diff's next item, and returns the segments that this completes.
func (c *diffCutter) add(item manifest.Item, held bool) []want {
	if item.Absent || item.Node && held {
		return nil
	}
	var ended []want
	if !item.Node && item.File != c.file && c.strideOf != nil {
		stride, zstd := c.strideOf(item.File)
		if stride > 0 || c.stride > 0 {
			ended = c.end()
		}
		c.file, c.stride, c.zstd = item.File, stride, zstd
	}
	if c.stride > 0 && !item.Node && !item.Edited && c.trust == 0 {
		item.Like = nil // Compressed bytes are unlike their old ones.
	}
	size := c.expected(item)
	add := func(b *segment.Builder) {
		b.Add(item.Name, size, item.Like)
		if !item.Node && archive.MayOpen(item.File.Entry) {
			b.Place(item, c.stride > 0, c.zstd)
		}
	}
	add(&c.all)
	if !held {
		add(&c.missing)
	}
	if !item.Node {
		c.passed += int(item.Size)
	}
	if c.stride == 0 && isCut(&c.all) || c.stride > 0 && (c.passed >= c.stride || isFull(&c.all)) {
		return append(ended, c.end()...)
	}
	return ended
}

// isCut reports whether a segment of a diff is large enough to end.
func isCut(b *segment.Builder) bool {
	return b.Size >= segmentSize || isFull(b)
}

func isFull(b *segment.Builder) bool {
	return b.Len() >= segment.MaxNames/2 || miniature.FillsSegment(b.Len())
}

// end returns the segment that is being gathered, unless the site lacks none of it.
func (c *diffCutter) end() []want {
	chosen := c.missing
	if nearlyAll(c.missing.Len(), c.all.Len()) {
		chosen = c.all
	}
	c.all, c.missing, c.passed = segment.Builder{}, segment.Builder{}, 0
	if size := chosen.Size; size > 0 {
		s := chosen.Take()
		s.Borrowed = c.borrowed
		return []want{{s, size}}
	}
	return nil
}
