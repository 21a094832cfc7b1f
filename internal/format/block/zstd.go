package block

import (
	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/miniature"
)

// The shelves hold scratch state only. An encoder costs ten times more to make
// than to use, and a shelf hands back the one that is still in the CPU's cache.
var (
	thorough = effort{level: zstd.SpeedDefault}
	quick    = effort{level: zstd.SpeedFastest}
	decoders buffer.Shelf[*zstd.Decoder]
)

// What a compressor and a decoder take, roughly.
const compressorBytes, decoderBytes = 3 << 20, 256 << 10

// effort is a compression level and its idle compressors.
type effort struct {
	level zstd.EncoderLevel
	idle  buffer.Shelf[*compressor]
}

// compressor is a zstd encoder with its buffers.
type compressor struct {
	encoder       *zstd.Encoder
	joined, frame []byte
}

func (e *effort) compressor() *compressor {
	if c, ok := e.idle.Take(); ok {
		return c
	}
	// Chunks are hashed, so a frame needs no checksum. The options are valid. The window comes before the level,
	// or the fastest would halve zstd's blocks, and copy every chunk that needs two into a history buffer.
	encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(chunk.MaxSize), zstd.WithEncoderLevel(e.level), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
	return &compressor{encoder: encoder}
}

// join returns the chunks back to back. The result is valid until c is used again.
func (c *compressor) join(group []chunk.Chunk) []byte {
	if len(group) == 1 {
		return group[0].Data
	}
	c.joined = c.joined[:0]
	for _, ch := range group {
		c.joined = append(c.joined, ch.Data...)
	}
	return c.joined
}

// compress returns plain as a zstd frame, if that saves more than 1/64 of it.
// The result is valid until c is used again.
func (c *compressor) compress(plain []byte) ([]byte, bool) {
	if LooksRandom(plain) || miniature.StandsForLarge(len(plain)) {
		return nil, false
	}
	c.frame = c.encoder.EncodeAll(plain, c.frame[:0])
	return c.frame, len(c.frame)+len(plain)/64+4 < len(plain)
}

// LooksRandom reports whether 2 KiB sampled from all over data have the byte
// frequencies of noise, which makes compressing it a waste of time. It says
// false for data that is too short to judge.
func LooksRandom(data []byte) bool {
	const (
		samples, width = 32, 64
		n              = samples * width
		// For noise the sum of squared counts has this mean, and a standard
		// deviation of 181. A sum far below it means a counter, not noise.
		mean = n + n*(n-1)/256
	)
	if len(data) < 2*n {
		return false
	}
	var counts [256]int32
	stride := len(data) / samples
	for i := range samples {
		for _, b := range data[i*stride:][:width] {
			counts[b]++
		}
	}
	var sum int32
	for _, c := range counts {
		sum += c * c
	}
	return mean-900 < sum && sum < mean+900
}

// Room returns an empty buffer into which zstd may expand size bytes. Its spare
// capacity lets the decoder take its overlapping copies, which save a quarter of its time.
func Room(size int, loan *buffer.Loan) []byte {
	const slack = 128 // more than it asks for, which has grown between versions
	return loan.Get(size + slack)[: 0 : size+slack]
}

// decompress expands frame, which must hold exactly size bytes.
func decompress(frame []byte, size int, loan *buffer.Loan) ([]byte, error) {
	decoder, ok := decoders.Take()
	if !ok {
		// The options are valid.
		decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
			zstd.WithDecoderMaxMemory(8*chunk.MaxSize), zstd.WithDecodeAllCapLimit(true))
	}
	defer decoders.Put(decoder, decoderBytes)
	plain, err := decoder.DecodeAll(frame, Room(size, loan))
	if err != nil {
		return nil, corrupt("zstd: %v", err)
	}
	if len(plain) != size {
		return nil, corrupt("it expands to %d bytes, not %d", len(plain), size)
	}
	return plain, nil
}
