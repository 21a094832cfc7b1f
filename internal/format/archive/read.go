package archive

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Source is where files are read from.
type Source struct{ Nodes, Data chunk.Source }

// extents returns those that hold the bytes from one offset to another. A file with holes there is not opened.
func (s Source) extents(ctx context.Context, f File, from, to int64) (spans []manifest.Span, err error) {
	for span, err := range manifest.Extents(ctx, s.Nodes, f.entry(), uint64(from), uint64(to)) {
		if err != nil {
			return nil, err
		}
		if span.Hole() {
			return nil, ErrMissing
		}
		spans = append(spans, span)
	}
	return spans, nil
}

// join appends the named chunks to data, which may grow to limit bytes.
func join(ctx context.Context, src chunk.Source, data []byte, names []chunk.Name, limit int) ([]byte, error) {
	const batch = 64
	for names := range slices.Chunk(names, batch) {
		found, err := src.Get(ctx, names)
		if err != nil {
			return nil, err
		}
		for _, part := range found {
			if part == nil || len(data)+len(part) > limit {
				return nil, ErrMissing
			}
			data = append(data, part...)
		}
	}
	return data, nil
}

// reader reads a file forwards, and keeps what it has read beyond the place last asked for.
type reader struct {
	Source
	file File
	// data holds the whole of extents.
	extents []manifest.Span
	data    []byte
}

// read returns the file from offset on: at least size bytes, unless it ends sooner. They are valid until the next read.
func (r *reader) read(ctx context.Context, offset int64, size int) ([]byte, error) {
	if offset < 0 || uint64(offset) >= r.file.Size {
		return nil, ErrMissing
	}
	passed := 0
	for len(r.extents) > 0 && (int64(r.extents[0].Offset) > offset || end(r.extents[0]) <= offset) {
		passed, r.extents = passed+int(r.extents[0].Size), r.extents[1:]
	}
	r.data = r.data[:copy(r.data, r.data[passed:])]
	next := offset
	if len(r.extents) > 0 {
		next = end(r.extents[len(r.extents)-1])
	}
	if to := min(offset+int64(size), int64(r.file.Size)); next < to {
		more, err := r.Source.extents(ctx, r.file, next, to)
		if err == nil {
			r.data, err = join(ctx, r.Data, r.data, names(more), size+2*chunk.MaxSize)
		}
		r.extents = append(r.extents, more...)
		if err != nil {
			r.extents, r.data = nil, nil
			return nil, err
		}
	}
	if len(r.extents) == 0 || end(r.extents[len(r.extents)-1])-int64(r.extents[0].Offset) != int64(len(r.data)) {
		r.extents, r.data = nil, nil
		return nil, ErrMissing
	}
	return r.data[offset-int64(r.extents[0].Offset):], nil
}

// holds reports whether read would have to fetch nothing.
func (r *reader) holds(offset int64, size int) bool {
	n := len(r.extents)
	return n > 0 && int64(r.extents[0].Offset) <= offset && min(offset+int64(size), int64(r.file.Size)) <= end(r.extents[n-1])
}

func end(span manifest.Span) int64 { return int64(span.Offset + span.Size) }

func names(spans []manifest.Span) []chunk.Name {
	all := make([]chunk.Name, len(spans))
	for i, span := range spans {
		all[i] = span.Name
	}
	return all
}

// prefetched is a source that has some chunks in memory.
type prefetched struct {
	chunk.Source
	have chunk.Map
}

// prefetch reads, all at once, chunks that would be asked for one by one.
func prefetch(ctx context.Context, src chunk.Source, wanted []chunk.Name) chunk.Source {
	const most = 512
	wanted = wanted[:min(len(wanted), most)]
	p := prefetched{src, chunk.Map{}}
	found, _ := src.Get(ctx, wanted) // Get will meet the error again.
	for i, data := range found {
		p.have[wanted[i]] = data
	}
	return p
}

func (p prefetched) Get(ctx context.Context, wanted []chunk.Name) ([][]byte, error) {
	found, _ := p.have.Get(ctx, wanted)
	if slices.ContainsFunc(found, func(data []byte) bool { return data == nil }) {
		return p.Source.Get(ctx, wanted)
	}
	return found, nil
}
