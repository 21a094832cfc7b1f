// Package zstandard opens stretches of zstd files (RFC 8878), and runs the encoders that may have written them.
//
// The zstd program cuts its input into jobs of four windows, and compresses each by itself, knowing only the end
// of the one before. So a job can be read, and written again, without the rest of the file. The zstd library on one
// thread and Go's encoder carry their state through a whole frame, which can be opened only from its beginning.
//
// Nothing that is stored depends on this package. docs/formats/deflate.md describes its use between sites.
package zstandard

import (
	"bytes"
	"math/bits"

	"github.com/klauspost/compress/zstd"
)

const (
	magic = "\x28\xb5\x2f\xfd"
	// Frames with a window of over 2^maxWindowLog are not opened. Those are for --long, --ultra and the like.
	minWindowLog, maxWindowLog = 10, 23
	// Only levels up to 16 have a window of at most 2^maxJobWindowLog. The others take too long to repeat.
	maxJobWindowLog = 22
	// maxBlock is the most content of a block, and blockHeader the bytes of its header.
	maxBlock, blockHeader = 128 << 10, 3
	checksumSize          = 4
)

// Frame is what a frame's header says of its blocks.
type Frame struct {
	WindowLog int
	// Checksum says that one follows them.
	Checksum bool
}

// job returns the content of each of the zstd program's jobs.
func (f Frame) job() int { return 1 << max(20, f.WindowLog+2) }

// header is that of a frame, or of a skippable one.
type header struct {
	Frame
	// size is its bytes. Those of a skippable frame are all in it.
	size      int
	skippable bool
	// sized says that the encoder was told the content's size, and single that this made the window smaller.
	sized, single bool
}

// readHeader reports whether b begins with a frame that can be opened, or a skippable one that ends within it.
func readHeader(b []byte) (h header, ok bool) {
	var z zstd.Header
	if z.Decode(b) != nil || z.DictionaryID != 0 {
		return h, false
	}
	if z.Skippable {
		size := uint64(z.HeaderSize) + uint64(z.SkippableSize)
		return header{size: int(size), skippable: true}, size <= uint64(len(b))
	}
	window := z.WindowSize
	if z.SingleSegment {
		window = z.FrameContentSize
	}
	h = header{Frame: Frame{bits.Len64(max(window, 1<<minWindowLog) - 1), z.HasCheckSum}, size: z.HeaderSize, sized: z.HasFCS, single: z.SingleSegment}
	return h, h.WindowLog <= maxWindowLog
}

// Sniff reports whether a file that begins with head is one that may be opened.
func Sniff(head []byte) bool {
	h, ok := readHeader(head)
	if ok && h.skippable { // as pzstd writes one before each frame
		h, ok = readHeader(head[h.size:])
	}
	return ok && !h.skippable
}

// blockEnds returns where each of the whole blocks ends with which b begins, and whether the last of them ends the frame.
func blockEnds(b []byte) (ends []int, last bool) {
	const runLength, reserved = 1, 3
	// Real blocks have far more content on average. This bounds the memory for empty ones.
	most := 1024 + len(b)/8
	for at := 0; at+blockHeader <= len(b) && len(ends) < most && !last; {
		word := int(b[at]) | int(b[at+1])<<8 | int(b[at+2])<<16
		kind, size := word>>1&3, word>>3
		if kind == runLength {
			size = 1
		}
		if at += blockHeader + size; kind == reserved || size > maxBlock || at > len(b) {
			break
		}
		ends, last = append(ends, at), word&1 == 1
	}
	return ends, last
}

// leadIn returns the beginning of a frame that has history as its first content, after which the blocks of another can be decoded.
func leadIn(f Frame, history []byte) []byte {
	b := append([]byte(magic), 0, byte(f.WindowLog-minWindowLog)<<3)
	for rest := bytes.NewBuffer(history); rest.Len() > 0; {
		raw := rest.Next(min(maxBlock, 1<<f.WindowLog))
		word := len(raw) << 3
		b = append(append(b, byte(word), byte(word>>8), byte(word>>16)), raw...)
	}
	return b
}
