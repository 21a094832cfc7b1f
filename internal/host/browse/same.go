package browse

import (
	"bytes"
	"context"
	"io"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// SameBytes reports whether two files have the same bytes, also where zeros are holes in only one.
// It fetches chunks only where the two are cut differently, and stops at the first difference.
func SameBytes(ctx context.Context, srcA, srcB chunk.Source, fileA, fileB *manifest.Entry) (bool, error) {
	if same := fileA.Equal(fileB.Content); same || fileA.Size != fileB.Size {
		return same, nil
	}
	a, b := &spanReader{src: srcA}, &spanReader{src: srcB}
	var stop func()
	a.next, stop = iter.Pull2(manifest.Extents(ctx, srcA, fileA, 0, fileA.Size))
	defer stop()
	b.next, stop = iter.Pull2(manifest.Extents(ctx, srcB, fileB, 0, fileB.Size))
	defer stop()
	for at := uint64(0); at < fileA.Size; at = min(a.end(), b.end()) {
		for _, r := range []*spanReader{a, b} {
			if err := r.moveTo(at); err != nil {
				return false, err
			}
		}
		if a.Offset == b.Offset && a.Size == b.Size && !a.Hole() && !b.Hole() {
			if a.Name != b.Name {
				return false, nil
			}
			continue
		}
		var data [2][]byte
		for i, r := range []*spanReader{a, b} {
			var err error
			if data[i], err = r.read(ctx, at, min(a.end(), b.end())); err != nil {
				return false, err
			}
		}
		if !bytes.Equal(data[0], data[1]) && (!a.Hole() && !b.Hole() || slices.Max(slices.Concat(data[:]...)) != 0) {
			return false, nil
		}
	}
	return true, nil
}

// spanReader is at one extent of a file.
type spanReader struct {
	manifest.Span
	src  chunk.Source
	next func() (manifest.Span, error, bool)
	// data is that of the chunk fetched. A run of zeros repeats one.
	fetched chunk.Name
	data    []byte
}

func (r *spanReader) end() uint64 { return r.Offset + r.Size }

func (r *spanReader) moveTo(offset uint64) (err error) {
	for err == nil && r.end() <= offset {
		var more bool
		if r.Span, err, more = r.next(); !more {
			return io.ErrUnexpectedEOF
		}
	}
	return err
}

// read returns nil in a hole.
func (r *spanReader) read(ctx context.Context, from, to uint64) ([]byte, error) {
	if r.Hole() {
		return nil, nil
	}
	if r.fetched != r.Name {
		data, err := r.src.Get(ctx, []chunk.Name{r.Name})
		if err != nil {
			return nil, err
		}
		r.fetched, r.data = r.Name, data[0]
	}
	if uint64(len(r.data)) != r.Size {
		return nil, &manifest.MissingError{Name: r.Name}
	}
	return r.data[from-r.Offset : to-r.Offset], nil
}
