package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/fields"
)

// maxStretchBytes bounds the chunks that are read for one stretch of an old file.
const maxStretchBytes = baseContent + baseContent/64 + 4*chunk.MaxSize + deflate.MaxMargin

type decoder struct {
	*workspace
	src                   chunk.Source
	head, steps, literals fields.Reader
	work                  int
}

// Decode returns the chunks, each named by its hash. It reads the old versions from src.
func (o Opened) Decode(ctx context.Context, src chunk.Source) (chunks []chunk.Chunk, err error) {
	d := decoder{workspace: takeWorkspace(), src: src}
	defer d.release()
	d.head.Rest, d.steps.Rest, d.literals.Rest = o.Head, o.Steps, o.Literals
	var run []byte
	for plain := 0; d.head.More(); {
		if size := d.head.AtMost(pieceBytes + deflate.MaxMargin); size > 0 {
			if run, err = d.addPiece(ctx, run, size); err != nil {
				return nil, err
			}
			d.head.Require(len(run) <= maxPlain+2*pieceBytes)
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
func (d *decoder) addPiece(ctx context.Context, run []byte, size int) ([]byte, error) {
	skip, length := d.head.AtMost(size), d.head.AtMost(maxContent)
	d.base = d.base[:0]
	d.guide.Reset()
	for stretches := 0; ; stretches++ {
		count := d.head.AtMost(len(d.head.Rest) / chunk.NameSize)
		d.head.Require(count == 0 || stretches < maxStretches && len(d.base) < baseContent)
		if count == 0 || d.head.Bad {
			break
		}
		if err := d.addStretch(ctx, count); err != nil {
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
	d.piece.Content = slices.Grow(d.piece.Content[:0], length)[:length]
	copies, err := patch.Apply(d.piece.Content, &base)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	d.guide.Copies = copies
	made, err := d.codec.Bytes(recipe, d.piece.Content, &d.guide, size)
	if err != nil || len(made) != size {
		return nil, fmt.Errorf("%w: a recipe does not fit its content", ErrCorrupt)
	}
	return append(run, made[skip:]...), nil
}

// addStretch appends to d.base the content of a stretch that lies in so many chunks.
func (d *decoder) addStretch(ctx context.Context, count int) (err error) {
	r := &d.head
	names := make([]chunk.Name, count)
	for i := range names {
		names[i] = r.Name()
	}
	skip := r.AtMost(chunk.MaxSize)
	from := deflate.Point{Layout: deflate.Layout(r.AtMost(int(deflate.LZ4)))}
	if inside := r.AtMost(8); inside > 0 {
		from.Inside, from.Bit = true, inside-1
	}
	from.Frame = r.AtMost(1 << 30)
	from.Window = d.literals.Take(uint64(r.AtMost(deflate.WindowSize)))
	limits := deflate.Limits{Until: r.AtMost(maxStretchBytes), Content: r.AtMost(baseContent), Recipe: true}
	if r.Bad {
		return nil
	}
	if d.data, err = join(ctx, d.src, d.data[:0], names, maxStretchBytes); err != nil {
		return err
	}
	d.old.Open(d.data[min(skip, len(d.data)):], from, limits)
	d.guide.Add(&d.old)
	d.base = append(d.base, d.old.Content[len(from.Window):]...)
	return nil
}
