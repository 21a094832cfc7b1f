package archive

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/zstandard"
)

// A codec opens the files of some layouts, and makes their bytes again. Surveys, bases and deltas are the same for all.
//
// Any bytes at all must open without harm, within the bounds. What a codec makes is checked by the chunks' hashes.
type codec interface {
	// open takes a file's bytes from a point on. It has margin of them beyond Until, unless the file ends.
	open(data []byte, from deflate.Point, limits deflate.Limits, why purpose)
	margin(l deflate.Layout, why purpose) int
	// opened returns the content, which begins with the point's window, and how many bytes of the file it stands for.
	opened() (content []byte, size int)
	// end returns the point at which the next piece begins.
	end() deflate.Point
	// needed returns the window, with zeros for bytes that are known to make no difference.
	needed() []byte

	// recipe returns what remake needs besides the content of a piece that was opened toSend from data. It may return errUnlike.
	recipe(ctx context.Context, k *kitchen, data []byte) ([]byte, error)
	// remake returns the size bytes that a recipe makes of content.
	remake(ctx context.Context, k *kitchen, recipe, content []byte, size int) ([]byte, error)
	// weight is about the memory that it holds.
	weight() int
}

// A purpose is why a piece is opened.
type purpose int

const (
	toIndex purpose = iota
	asBase
	toSend
)

// kitchen is what recipes are written and followed with.
type kitchen struct {
	deflate deflate.Codec
	// guide has the tokens of the base, and the copies that the piece's patch makes from it.
	guide deflate.Guide
	delta delta.Encoder
	// encoders are those of zstd that both ends have, and right is the last that wrote a piece again.
	encoders []zstandard.Encoder
	right    zstandard.Guess
	// work is the content that has been opened or made for one segment.
	work int
}

// spend counts work. All of a segment's is bounded, whatever the files.
func (k *kitchen) spend(ctx context.Context, content int) error {
	if k.work += content; k.work > maxWork {
		return errFull
	}
	return ctx.Err()
}

// bounds are the sizes that suit a codec.
type bounds struct {
	// A piece ends after so many bytes of the file, or of content. It then has at most maxBytes and maxContent.
	pieceBytes, pieceContent, maxBytes, maxContent int
	// baseContent bounds the old content for one piece. mergeGap is what is cheaper to open than to skip between two stretches.
	baseContent, mergeGap int
	// window bounds a point's.
	window int
	// stepMemory is what reading one step of an index may take.
	stepMemory int64
}

var (
	deflateBounds = bounds{
		pieceBytes: 4 << 20, pieceContent: 8 << 20, maxBytes: 4<<20 + deflate.MaxMargin, maxContent: 8<<20 + deflate.MaxExcess,
		baseContent: 24 << 20, mergeGap: 1 << 20, window: deflate.WindowSize, stepMemory: 32 << 20,
	}
	// A piece of zstd begins with its job, and each stretch costs a long window. So one piece should be a whole segment.
	zstdBounds = bounds{
		pieceBytes: 32 << 20, pieceContent: 56 << 20, maxBytes: 32<<20 + zstandard.BlockMargin, maxContent: zstandard.MaxContent,
		baseContent: 96 << 20, mergeGap: 8 << 20, window: zstandard.MaxHistory, stepMemory: zstandard.MaxContent + 32<<20,
	}
)

func boundsOf(l deflate.Layout) bounds {
	if l == Zstd {
		return zstdBounds
	}
	return deflateBounds
}

// Zstd is the layout of zstd files.
const Zstd = deflate.Zstd

// Sniff returns the layout of a file that begins with head.
func Sniff(head []byte) deflate.Layout {
	if zstandard.Sniff(head) {
		return Zstd
	}
	return deflate.Sniff(head)
}

// Opens reports whether a file that begins with head is of a kind that can be opened.
func Opens(head []byte) bool { return Sniff(head) != deflate.Plain }

// LooksPacked reports whether a chunk's bytes are spread as evenly as compressed ones. In a tar archive only such chunks are worth opening.
func LooksPacked(data []byte) bool {
	const sample = 8 << 10
	if len(data) < sample {
		return false
	}
	var counts [256]int
	for _, b := range data[len(data)/2-sample/2:][:sample] {
		counts[b]++
	}
	sum := 0
	for _, n := range counts {
		sum += n * n
	}
	return sum < 4*sample*sample/256 // Noise has a quarter of that, and a jar with its names about half.
}

// codecs has one of each kind, which reuses its memory from piece to piece.
type codecs struct {
	deflate deflateCodec
	zstd    zstdCodec
	// inner has the streams within the content of either.
	inner deflate.Piece
}

func (c *codecs) of(l deflate.Layout) codec {
	if l == Zstd {
		return &c.zstd
	}
	return &c.deflate
}

func (c *codecs) weight() int { return c.deflate.weight() + c.zstd.weight() + 2*cap(c.inner.Content) }

// deflateCodec also has plain files and LZ4. Its recipes depend on no encoder.
type deflateCodec struct{ deflate.Piece }

func (c *deflateCodec) open(data []byte, from deflate.Point, limits deflate.Limits, why purpose) {
	limits.Recipe = why != toIndex
	c.Open(data, from, limits)
}

func (c *deflateCodec) margin(l deflate.Layout, _ purpose) int { return l.Margin() }
func (c *deflateCodec) opened() ([]byte, int)                  { return c.Content, c.Size }
func (c *deflateCodec) end() deflate.Point                     { return c.End() }
func (c *deflateCodec) needed() []byte                         { return c.Needed() }
func (c *deflateCodec) weight() int                            { return 2 * cap(c.Content) }

func (c *deflateCodec) recipe(_ context.Context, k *kitchen, _ []byte) ([]byte, error) {
	return k.deflate.Recipe(&c.Piece, &k.guide), nil
}

func (c *deflateCodec) remake(_ context.Context, k *kitchen, recipe, content []byte, size int) ([]byte, error) {
	return k.deflate.Bytes(recipe, content, &k.guide, size)
}
