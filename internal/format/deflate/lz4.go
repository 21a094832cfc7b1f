package deflate

import (
	"bytes"
	"encoding/binary"

	"github.com/meshvault/meshvault/internal/format/lz4"
)

// The values of Point.Frame in an LZ4 file.
const (
	betweenFrames = iota
	inFrame
	inFrameWithSums // Each block is followed by its checksum.
)

const (
	lz4Magic = "\x04\x22\x4d\x18"
	// lz4Word is the bytes of a block's length, and of a checksum.
	lz4Word = 4
	// MaxMargin is the largest Margin of any Layout.
	MaxMargin = lz4.MaxBlock + 2*lz4Word
)

// Margin returns how many bytes beyond Limits.Until let a Piece finish its last block.
func (l Layout) Margin() int {
	if l == LZ4 {
		return MaxMargin
	}
	return Margin
}

// lz4Header returns the length of the frame header with which b begins, or zero, and the Point.Frame after it.
func lz4Header(b []byte) (size, frame int) {
	const shortest, blockSums, contentSize = 7, 0x10, 0x08
	if len(b) < shortest+8 || string(b[:4]) != lz4Magic {
		return 0, betweenFrames
	}
	size, frame = shortest, inFrame
	if b[4]&contentSize != 0 {
		size += 8
	}
	if b[4]&blockSums != 0 {
		frame = inFrameWithSums
	}
	return size, frame
}

// isFastLZ4 reports whether a file begins with a block that lz4.Compress would have begun alike, and that depends on no other.
func isFastLZ4(head []byte) bool {
	const independent, smallestBlocks, telling = 0x20, 4, 1 << 10
	size, _ := lz4Header(head)
	if size == 0 || len(head) < 2*telling || head[4]&independent == 0 || head[5]>>4 <= smallestBlocks {
		return false
	}
	block := head[size+lz4Word:]
	return bytes.HasPrefix(lz4.Compress(nil, lz4.Expand(nil, block[:min(len(block), probeSize)])), block[:telling])
}

// openLZ4 takes the content of each block that lz4.Compress makes again, and all other bytes as they are.
func (p *Piece) openLZ4(until, most int) {
	var again []byte
	for frame := p.from.Frame; p.at>>3 < until && len(p.content) < most; p.marks[len(p.marks)-1].frame = frame {
		at := p.at >> 3
		rest := p.data[at:]
		if frame == betweenFrames {
			var size int
			if size, frame = lz4Header(rest); size == 0 {
				size = min(until-at, most-len(p.content))
				if next := bytes.Index(rest[1:size], []byte(lz4Magic)); next >= 0 {
					size = 1 + next
				}
			}
			p.between(at + size)
			continue
		}
		size := 0
		if len(rest) >= lz4Word {
			size = int(binary.LittleEndian.Uint32(rest) << 1 >> 1) // The top bit marks a block that is not compressed.
		}
		end := lz4Word + size + (frame-inFrame)*lz4Word
		switch {
		case size == 0 || size > lz4.MaxBlock:
			frame = betweenFrames
			p.between(at + min(lz4Word, len(rest)))
		case end > len(rest):
			frame = betweenFrames
			p.between(len(p.data))
		default:
			block, before := rest[lz4Word:][:size], len(p.content)
			p.content = lz4.Expand(p.content, block)
			if again = appendLZ4(again[:0], p.content[before:]); bytes.Equal(again, rest[:lz4Word+size]) {
				p.parts = append(p.parts, part{kind: lz4Block, size: len(p.content) - before})
				p.at += 8 * len(again)
				p.mark(-1)
			} else {
				p.content = p.content[:before]
			}
			p.between(at + end)
		}
	}
}

// appendLZ4 appends the block that holds content, after its length.
func appendLZ4(dst, content []byte) []byte {
	at := len(dst)
	dst = lz4.Compress(append(dst, 0, 0, 0, 0), content)
	binary.LittleEndian.PutUint32(dst[at:], uint32(len(dst)-at-lz4Word))
	return dst
}
