package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	kanzi "github.com/flanglet/kanzi-go/v2/io"
	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// The first byte of a compressed stream names its coder.
const (
	zstdCoder = iota
	bwtCoder
)

// The BWT coder is kanzi's, without its header. journal/coders.md compares the choices.
const (
	bwtTransform, bwtEntropy = "BWT+SRT+ZRLT", "FPAQ"
	bwtVersion               = 7
	// bwtBlock bounds its memory, to some 40 MB. Below leastBWT it has too little to learn from.
	bwtBlock, leastBWT = 4 << 20, 8 << 10
)

// stream is a run of bytes that is compressed if that makes it shorter.
type stream struct {
	plain  int
	stored []byte
}

func readStream(r *fields.Reader, limit int) stream {
	plain := r.AtMost(limit)
	s := stream{plain, r.Take(uint64(r.AtMost(plain)))}
	r.Require(plain == 0 || len(s.stored) > 0)
	return s
}

func (w *workspace) appendStream(dst, plain []byte, effort Effort) []byte {
	stored := plain
	if len(plain) > 32 {
		// zstd is quick to tell what does not compress, and beats the BWT on some of what does.
		w.frame = w.compressor().EncodeAll(plain, append(w.frame[:0], zstdCoder))
		if len(w.frame) < len(stored) {
			stored = w.frame
		}
		if effort.Has(Strong) && len(stored) >= leastBWT && len(stored) < len(plain)-len(plain)/16 {
			if packed, err := packBWT(plain); err == nil && len(packed) < len(stored) {
				stored = packed
			}
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(plain)))
	dst = binary.AppendUvarint(dst, uint64(len(stored)))
	return append(dst, stored...)
}

func (w *workspace) compressor() *zstd.Encoder {
	if w.zstd == nil {
		// The options are valid. Chunks are hashed, so a frame needs no checksum.
		w.zstd, _ = zstd.NewWriter(nil, zstd.WithWindowSize(1<<20), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
	}
	return w.zstd
}

// bwtBlockSize divides so many bytes into equal blocks, whose size kanzi wants a multiple of 16.
func bwtBlockSize(plain int) uint {
	blocks := 1 + plain/bwtBlock
	return uint(max(plain/blocks, 1<<10)+16) &^ 15
}

type sink struct{ bytes.Buffer }

func (*sink) Close() error { return nil }

func packBWT(plain []byte) ([]byte, error) {
	var out sink
	out.WriteByte(bwtCoder)
	w, err := kanzi.NewWriter(&out, bwtTransform, bwtEntropy, bwtBlockSize(len(plain)), 1, 0, int64(len(plain)), true)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

func unpackBWT(packed, plain []byte) error {
	r, err := kanzi.NewHeaderlessReader(io.NopCloser(bytes.NewReader(packed)), 1, bwtTransform, bwtEntropy,
		bwtBlockSize(len(plain)), 0, int64(len(plain)), bwtVersion)
	if err != nil {
		return err
	}
	_, err = io.ReadFull(r, plain)
	return errors.Join(err, r.Close())
}

var expanders buffer.Shelf[*zstd.Decoder]

func (s stream) expand(loan *buffer.Loan) (plain []byte, err error) {
	switch {
	case len(s.stored) == s.plain:
		return s.stored, nil
	case s.stored[0] == bwtCoder:
		plain = loan.Get(s.plain)
		err = unpackBWT(s.stored[1:], plain)
	case s.stored[0] == zstdCoder:
		expander, ok := expanders.Take()
		if !ok {
			// The options are valid.
			expander, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
				zstd.WithDecoderMaxMemory(4*MaxPlain), zstd.WithDecodeAllCapLimit(true))
		}
		defer expanders.Put(expander, expanderBytes)
		plain, err = expander.DecodeAll(s.stored[1:], block.Room(s.plain, loan))
	}
	if err != nil || len(plain) != s.plain {
		return nil, fmt.Errorf("%w: a stream does not expand to its stated length", ErrCorrupt)
	}
	return plain, nil
}
