package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/zstandard"
)

// These stand where a piece's size would, and are past any of package deflate. The piece's layout follows.
const otherCodec, nestedCodec = 1 << 24, 1<<24 + 1

type decoder struct {
	*workspace
	src                   chunk.Source
	head, steps, literals fields.Reader
}

// Decode returns the chunks, each named by its hash. It reads the old versions from src, and asks for the encoders of zstd if it needs them.
func (o Opened) Decode(ctx context.Context, src chunk.Source, encoders func() []zstandard.Encoder) (chunks []chunk.Chunk, err error) {
	d := decoder{workspace: takeWorkspace(nil), src: src}
	defer d.release()
	d.head.Rest, d.steps.Rest, d.literals.Rest = o.Head, o.Steps, o.Literals
	var run []byte
	for plain := 0; d.head.More(); {
		layout, size := deflate.Scattered, d.head.AtMost(nestedCodec)
		nested := size == nestedCodec
		if size >= otherCodec {
			layout, size = deflate.Layout(d.head.AtMost(int(deflate.Clustered))), d.head.AtMost(zstdBounds.maxBytes)
		}
		if layout == Zstd {
			d.encoders = encoders()
		}
		if d.head.Require(size <= boundsOf(layout).maxBytes); size > 0 && !d.head.Bad {
			if run, err = d.addPiece(ctx, run, layout, nested, size); err != nil {
				return nil, err
			}
			d.head.Require(len(run) <= maxPlain+deflateBounds.maxBytes)
			continue
		}
		for range d.head.AtMost(len(run)) {
			size := d.head.AtMost(min(chunk.MaxSize, len(run), maxPlain-plain))
			d.head.Require(size > 0)
			if d.head.Bad {
				break
			}
			chunks = append(chunks, chunk.New(slices.Clone(run[:size])))
			run = run[size:]
			plain += size
		}
		run = run[:0]
	}
	if d.head.Bad || d.steps.More() || d.literals.More() {
		return nil, fmt.Errorf("%w: it is cut short or past a limit", ErrCorrupt)
	}
	return chunks, nil
}

// addPiece appends the bytes of the next piece, which has that size, to run.
func (d *decoder) addPiece(ctx context.Context, run []byte, layout deflate.Layout, nested bool, size int) ([]byte, error) {
	bounds := boundsOf(layout)
	if nested {
		bounds = bounds.nested()
	}
	skip, length := d.head.AtMost(size), d.head.AtMost(bounds.maxContent)
	d.base = d.base[:0]
	d.guide.Reset()
	for stretches := 0; ; stretches++ {
		count := d.head.AtMost(len(d.head.Rest) / chunk.NameSize)
		d.head.Require(count == 0 || stretches < maxStretches && len(d.base) < bounds.baseContent)
		if count == 0 || d.head.Bad {
			break
		}
		if err := d.addStretch(ctx, count, bounds.baseContent, nested); err != nil {
			return nil, err
		}
	}
	patch := delta.Patch{Steps: d.steps.Take(d.head.Uvarint()), Literals: d.literals.Take(d.head.Uvarint())}
	recipe := d.head.Counted()
	d.work += length + len(d.base)
	if d.head.Bad || d.steps.Bad || d.literals.Bad || d.work > maxWork {
		return nil, fmt.Errorf("%w: a piece is cut short or past a limit", ErrCorrupt)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var base delta.Bases
	base.Add(d.base)
	d.content = slices.Grow(d.content[:0], length)[:length]
	copies, err := patch.Apply(d.content, &base)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	d.guide.Copies = copies
	var made []byte
	if nested {
		made, err = d.remakeNested(ctx, d.piece.of(layout), boundsOf(layout), recipe, d.content, size)
	} else {
		made, err = d.piece.of(layout).remake(ctx, &d.kitchen, recipe, d.content, size)
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case len(made) != size:
		return nil, fmt.Errorf("%w: a recipe does not fit its content", ErrCorrupt)
	}
	return append(run, made[skip:]...), nil
}

// addStretch appends to d.base the content of a stretch that lies in so many chunks, and has at most that much content.
func (d *decoder) addStretch(ctx context.Context, count, most int, nested bool) (err error) {
	maxStretchBytes := most + most/64 + 4*chunk.MaxSize + deflate.MaxMargin
	r := &d.head
	extents := make([]manifest.Span, count)
	for i := range extents {
		if extents[i].Name = r.Name(); extents[i].Hole() {
			extents[i].Size = uint64(r.AtMost(chunk.MaxSize))
		}
	}
	skip := r.AtMost(chunk.MaxSize)
	from := deflate.Point{Layout: deflate.Layout(r.AtMost(int(deflate.Clustered)))}
	if inside := r.AtMost(8); inside > 0 {
		from.Inside, from.Bit = true, inside-1
	}
	from.Frame = r.AtMost(1 << 30)
	from.Window = d.literals.Take(uint64(r.AtMost(boundsOf(from.Layout).window)))
	limits := deflate.Limits{Until: r.AtMost(maxStretchBytes), Content: r.AtMost(most)}
	if r.Bad {
		return nil
	}
	if d.data, err = join(ctx, d.src, d.data[:0], extents, maxStretchBytes); err != nil {
		return err
	}
	d.extendBase(d.data[min(skip, len(d.data)):], from, limits, nested, most)
	return nil
}
