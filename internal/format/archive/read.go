package archive

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Source is where files are read from.
type Source struct{ Nodes, Data chunk.Source }

// extents returns those that hold the bytes from one offset to another. A hole comes in parts, none longer than a chunk.
func (s Source) extents(ctx context.Context, f File, from, to int64) (spans []manifest.Span, err error) {
	for span, err := range manifest.Extents(ctx, s.Nodes, f.entry(), uint64(from), uint64(to)) {
		if err != nil {
			return nil, err
		}
		if !span.Hole() {
			spans = append(spans, span)
			continue
		}
		for at := max(from, int64(span.Offset)); at < min(to, end(span)); at += chunk.MaxSize {
			spans = append(spans, manifest.Span{Offset: uint64(at), Extent: manifest.Extent{Size: uint64(min(chunk.MaxSize, end(span)-at))}})
		}
	}
	return spans, nil
}

// join appends the chunks and holes to data, which may grow to limit bytes. Only a hole needs its Size.
func join(ctx context.Context, src chunk.Source, data []byte, extents []manifest.Span, limit int) ([]byte, error) {
	const batch = 64
	for extents := range slices.Chunk(extents, batch) {
		found, err := src.Get(ctx, names(extents))
		if err != nil {
			return nil, err
		}
		for _, x := range extents {
			var part []byte
			if x.Hole() {
				part = zeros[:min(x.Size, chunk.MaxSize)]
			} else {
				part, found = found[0], found[1:]
			}
			if part == nil || len(data)+len(part) > limit {
				return nil, ErrMissing
			}
			data = append(buffer.Grow(data, len(part)), part...)
		}
	}
	return data, nil
}

var zeros [chunk.MaxSize]byte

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
			r.data, err = join(ctx, r.Data, r.data, more, size+2*chunk.MaxSize)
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

func names(spans []manifest.Span) (all []chunk.Name) {
	for _, span := range spans {
		if !span.Hole() {
			all = append(all, span.Name)
		}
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
