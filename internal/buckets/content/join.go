package content

import (
	"context"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Span is a range of an object's bytes.
type Span struct {
	Ref          Ref
	Offset, Size int64
}

// Join returns the bytes of the spans, one after another, and what that has added to the site. It reads their lists of
// extents, and of their data only the chunks that a span cuts in two. Something must keep the spans' Refs until it returns.
func (s *Store) Join(ctx context.Context, owner string, spans ...Span) (held *Held, added uint64, err error) {
	if len(spans) == 1 && spans[0].Offset == 0 && uint64(spans[0].Size) == spans[0].Ref.Size {
		return s.Open(spans[0].Ref), 0, nil
	}
	return s.write(ctx, owner, func(w *writer) (Ref, error) {
		builder := manifest.NewFileBuilder(nil, w.emit)
		for _, span := range spans {
			err := s.eachCut(w.ctx, span, func(c cut) error {
				x, err := w.extentFor(c)
				if err != nil {
					return err
				}
				return builder.Add(x)
			})
			if err != nil {
				return Ref{}, err
			}
		}
		return builder.Finish()
	})
}

// cut is the bytes of an extent from one offset in it up to another.
type cut struct {
	manifest.Extent
	from, to uint64
}

// eachCut visits in order the parts of extents that make up a span.
func (s *Store) eachCut(ctx context.Context, span Span, visit func(cut) error) error {
	from, to := uint64(span.Offset), uint64(span.Offset)+uint64(span.Size)
	if span.Offset < 0 || span.Size < 0 || to > span.Ref.Size {
		return fmt.Errorf("an object of %d bytes has no %d bytes at offset %d", span.Ref.Size, span.Size, span.Offset)
	}
	if from == to {
		return nil
	}
	for x, err := range manifest.Extents(ctx, s.chunks.Lenient.Nodes(), &manifest.Entry{Type: manifest.File, Content: span.Ref}, from, to) {
		if err == nil {
			err = visit(cut{x.Extent, max(from, x.Offset) - x.Offset, min(to-x.Offset, x.Size)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// extentFor returns an extent that has just the bytes of a cut, and stores its chunk if that is a new one.
func (w *writer) extentFor(c cut) (manifest.Extent, error) {
	if c.Hole() || c.to-c.from == c.Size {
		c.Size = c.to - c.from
		return c.Extent, nil
	}
	found, err := w.chunks.Lenient.Get(w.ctx, []chunk.Name{c.Name})
	if err != nil {
		return manifest.Extent{}, err
	}
	data, err := c.of(found[0])
	if err != nil {
		return manifest.Extent{}, err
	}
	part := chunk.New(data)
	return extentOf(part), w.put([]piece{{Chunk: part}}, 0)
}

// of returns the bytes of a cut, given what the store has of its chunk.
func (c cut) of(data []byte) ([]byte, error) {
	if uint64(len(data)) != c.Size {
		return nil, &manifest.MissingError{Name: c.Name}
	}
	return data[c.from:c.to], nil
}
