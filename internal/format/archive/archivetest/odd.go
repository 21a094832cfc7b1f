// Package archivetest makes gzip and LZ4 files that no careful program would write.
package archivetest

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/meshvault/meshvault/internal/format/lz4"
	"github.com/meshvault/meshvault/internal/sample"
)

const lz4Magic, gzipMagic = "\x04\x22\x4d\x18", "\x1f\x8b\x08"

// Odd returns one night's version of a file. It begins well, so that sites open it, and goes on with frames
// that are empty, huge, cut short, damaged or mere headers. Those, and a few bytes of the content, differ each night.
func Odd(seed, night uint64) []byte {
	always, tonight := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1+night))
	frame := []func(*rand.Rand, []byte) []byte{lz4Frame, gzipFrame}[seed%2]
	text := func() []byte {
		content := sample.Text(always.Uint64(), 100<<10+always.IntN(400<<10))
		for range 20 {
			content[tonight.IntN(len(content))]++
		}
		return content
	}
	file := frame(always, text())
	for range 1 + always.IntN(5) {
		content := [][]byte{nil, {'x'}, make([]byte, 9<<20), sample.Noise(always.Uint64(), 200<<10), file, text(), text(), text()}[always.IntN(8)]
		file = append(file, spoil(tonight, frame(always, content))...)
	}
	return file
}

func spoil(rng *rand.Rand, frame []byte) []byte {
	at := rng.IntN(min(len(frame), 1<<(2+2*rng.IntN(10))))
	switch rng.IntN(8) {
	case 0:
		return frame[:at]
	case 1:
		return frame[:len(frame)-at]
	case 2:
		frame[at] ^= 1 << rng.IntN(8)
	case 3:
		return slices.Insert(frame, at, bytes.Repeat([]byte{0xff}, rng.IntN(20_000))...)
	case 4:
		return append(bytes.Repeat(frame[:min(len(frame), 3+rng.IntN(20))], rng.IntN(20_000)), frame...)
	case 5: // A frame for other programs to skip.
		return slices.Concat([]byte("\x50\x2a\x4d\x18\x07\x00\x00\x00"+lz4Magic+gzipMagic), frame)
	}
	return frame
}

// lz4Frame has any of the optional fields, with wrong values.
func lz4Frame(rng *rand.Rand, content []byte) []byte {
	const independent, blockSums, contentSize, contentSum = 0x60, 0x10, 0x08, 0x04
	flags, code := independent|rng.IntN(8)<<2, 5+rng.IntN(3)
	b := append([]byte(lz4Magic), byte(flags), byte(code<<4))
	b = append(b, make([]byte, 1+flags&contentSize)...)
	for part := range slices.Chunk(content, 1<<(8+2*code)) {
		block, stored := lz4.Compress(nil, part), uint32(0)
		if len(block) >= len(part) {
			block, stored = part, 1<<31
		}
		b = append(binary.LittleEndian.AppendUint32(b, stored|uint32(len(block))), block...)
		b = append(b, make([]byte, flags&blockSums/4)...)
	}
	return append(b, make([]byte, 4+flags&contentSum)...)
}

func gzipFrame(rng *rand.Rand, content []byte) []byte {
	var b bytes.Buffer
	w, _ := gzip.NewWriterLevel(&b, []int{gzip.HuffmanOnly, 1, 6, 6}[rng.IntN(4)]) // They are valid, and a buffer takes every write.
	w.Extra = bytes.Repeat([]byte(gzipMagic), rng.IntN(2)*1000)
	for part := range slices.Chunk(content, 1<<(12+4*rng.IntN(4))) {
		_, _ = w.Write(part)
		_ = w.Flush()
	}
	_ = w.Close()
	return b.Bytes()
}
