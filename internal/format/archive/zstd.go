package archive

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/zstandard"
)

// zstdCodec has the real encoder write a piece again. A recipe names the encoder and its setting, and
// has a patch from what that writes to the piece. So headers and checksums need no care, nor a few blocks that differ.
type zstdCodec struct {
	zstandard.Piece
	written []byte
}

// A point's Frame is zero between frames, lostFrame where no more can be opened, and else twice the window's logarithm, plus one for a checksum.
const lostFrame = 1

func isLost(p deflate.Point) bool { return p.Layout == Zstd && p.Frame == lostFrame }

func (c *zstdCodec) open(data []byte, from deflate.Point, limits deflate.Limits, why purpose) {
	c.Open(data, zstandard.Point{
		Offset: from.Offset, Content: from.Content, Inside: from.Inside, History: from.Window, Lost: isLost(from),
		Frame: zstandard.Frame{WindowLog: from.Frame / 2, Checksum: from.Frame%2 == 1},
	}, zstandard.Limits{
		Until: limits.Until, Content: limits.Content,
		Purpose: [...]zstandard.Purpose{toIndex: zstandard.ToSeek, asBase: zstandard.ToRead, toSend: zstandard.ToRemake}[why],
	})
}

func (c *zstdCodec) margin(_ deflate.Layout, why purpose) int {
	if why == toIndex {
		return zstandard.PointMargin
	}
	return zstandard.BlockMargin
}

func (c *zstdCodec) end() deflate.Point {
	p := deflate.Point{Layout: Zstd, Offset: c.End.Offset, Content: c.End.Content, Inside: c.End.Inside, Window: c.End.History, Frame: 2 * c.End.WindowLog}
	if c.End.Checksum || c.End.Lost {
		p.Frame++
	}
	return p
}

func (c *zstdCodec) opened() ([]byte, int) { return c.Content, c.Size }
func (c *zstdCodec) needed() []byte        { return c.History() }
func (c *zstdCodec) weight() int           { return c.Weight() + cap(c.written) }

// startCost is the content that could be compressed in the time that it takes to start a program.
const startCost = 1 << 20

func (c *zstdCodec) recipe(ctx context.Context, k *kitchen, data []byte) (best []byte, err error) {
	// Guesses that pass the same trials mostly differ in their jobs, and there are two kinds of those.
	const mostMisses, headers = 4, 64
	guesses, misses := c.Guesses(k.encoders), 0
	zstandard.Prefer(guesses, k.right)
	for _, g := range guesses {
		if err := k.spend(ctx, startCost+c.Trial()); err != nil {
			return nil, err
		}
		if !c.Begins(ctx, g, data) {
			continue
		}
		if err := k.spend(ctx, len(c.Content)); err != nil {
			return nil, err
		}
		if c.written, err = g.Encoder.Run(ctx, c.written[:0], g.Setting, c.Content); err != nil {
			continue
		}
		recipe := patchFrom(&k.delta, g, c.written, data[:c.Size])
		if len(recipe) < c.Size/2 && (best == nil || len(recipe) < len(best)) {
			best, k.right = recipe, g
		}
		if len(c.Content) > zstandard.LongestTrial {
			misses++
		}
		if len(recipe) <= headers+c.Size/256 || misses == mostMisses {
			break
		}
		c.Missed(c.written, data)
	}
	if best == nil {
		return nil, errUnlike
	}
	return best, nil
}

func patchFrom(e *delta.Encoder, g zstandard.Guess, written, piece []byte) []byte {
	var base delta.Bases
	base.Add(written)
	e.Reset(&base)
	defer e.Release()
	e.Add(piece, func(_, _, _ int) {})
	recipe := append(binary.LittleEndian.AppendUint64(nil, uint64(g.Encoder.ID)), byte(g.Level), byte(g.Mode))
	return slices.Concat(binary.AppendUvarint(recipe, uint64(len(e.Patch().Steps))), e.Patch().Steps, e.Patch().Literals)
}

func (c *zstdCodec) remake(ctx context.Context, k *kitchen, recipe, content []byte, size int) (made []byte, err error) {
	r := fields.Reader{Rest: recipe}
	var id [8]byte
	r.Fill(id[:])
	setting := zstandard.Setting{Level: int(r.Byte()), Mode: zstandard.Mode(r.Byte())}
	patch := delta.Patch{Steps: r.Counted(), Literals: r.Rest}
	i := slices.IndexFunc(k.encoders, func(e zstandard.Encoder) bool { return uint64(e.ID) == binary.LittleEndian.Uint64(id[:]) })
	if r.Bad || i < 0 {
		return nil, errNoEncoder
	}
	if err := k.spend(ctx, startCost); err != nil {
		return nil, err
	}
	if c.written, err = k.encoders[i].Run(ctx, c.written[:0], setting, content); err != nil {
		return nil, err
	}
	var base delta.Bases
	base.Add(c.written)
	made = make([]byte, size)
	_, err = patch.Apply(made, &base)
	return made, err
}
