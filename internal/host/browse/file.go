package browse

import (
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// File reads parts of one file. A read fetches only the chunks that it touches,
// until reads follow one another: then the File fetches ahead by as much as has
// been read in a row, within its share of a Window.
// It is safe for concurrent use.
type File struct {
	src   chunk.Source
	entry *manifest.Entry
	// ahead ends the reading ahead.
	ahead  context.Context
	window *Window

	mu sync.Mutex
	// The current run of reads covers the bytes from start up to end, and
	// those up to asked have been asked for.
	start, end, asked uint64
}

// OpenFile returns a reader of the file e, which reads ahead until ctx ends.
// src must cache, since that is where the chunks wait.
func OpenFile(ctx context.Context, src chunk.Source, e *manifest.Entry, window *Window) *File {
	return &File{src: src, entry: e, ahead: ctx, window: window}
}

// ReadAt fills p from offset on, and returns how much of that the file has.
func (f *File) ReadAt(ctx context.Context, p []byte, offset uint64) (int, error) {
	if offset >= f.entry.Size {
		return 0, nil
	}
	p = p[:min(uint64(len(p)), f.entry.Size-offset)]
	end := offset + uint64(len(p))
	f.readAhead(offset, end)
	spans, data, err := f.chunks(ctx, offset, end)
	if err != nil {
		return 0, err
	}
	clear(p)
	for i, s := range spans {
		if uint64(len(data[i])) != s.Size {
			return 0, &manifest.MissingError{Name: s.Name}
		}
		from := max(s.Offset, offset)
		copy(p[from-offset:], data[i][from-s.Offset:])
	}
	return len(p), nil
}

// chunks fetches the extents between two offsets that are no holes.
func (f *File) chunks(ctx context.Context, from, to uint64) (spans []manifest.Span, data [][]byte, err error) {
	var names []chunk.Name
	for s, err := range manifest.Extents(ctx, f.src, f.entry, from, to) {
		if err != nil {
			return nil, nil, err
		}
		if !s.Hole() {
			spans = append(spans, s)
			names = append(names, s.Name)
		}
	}
	data, err = f.src.Get(ctx, names)
	return spans, data, err
}

func (f *File) readAhead(offset, end uint64) {
	// The kernel sends neighbouring reads together, and they arrive in any order.
	const disorder = 1 << 20
	f.mu.Lock()
	defer f.mu.Unlock()
	if offset > f.end+disorder || offset+disorder < f.end {
		f.start, f.end, f.asked = offset, end, end
	}
	f.end = max(f.end, end)
	f.asked = max(f.asked, f.end)
	if f.end == f.entry.Size {
		f.window.leave(f)
	}
	if f.end == f.entry.Size || f.end-f.start < batchBytes/2 {
		return
	}
	goal := f.end + min(f.end-f.start, uint64(f.window.share(f)))
	for ; f.asked+batchBytes/2 <= goal && f.asked < f.entry.Size; f.asked += batchBytes / 2 {
		go f.chunks(f.ahead, f.asked, f.asked+batchBytes/2) //nolint:errcheck // the read that needs them will try again
	}
}
