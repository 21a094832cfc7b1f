package browse

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// MaxStretch is the most bytes of a file to ask Spans about at once.
	MaxStretch = 64 << 20
	// aheadStep is the least that one request fetches ahead, and how much a run must have read to earn that.
	aheadStep = batchBytes / 2
	// aheadRequests is how many requests a long lead is cut into. Each costs a site calls to nearly all its nodes.
	aheadRequests = 8
	// maxRuns is how many readers of one file are told apart, such as a guest and the job that copies its disk.
	maxRuns = 16
)

// File reads parts of one file. A read fetches only the chunks that it touches,
// until reads follow one another: then the File fetches ahead by as much as has
// been read in a row, within its share of a Window. Each request tells the site
// its place, so it costs the same anywhere in the file, and at any node.
// It is safe for concurrent use.
type File struct {
	src   chunk.Source
	path  string
	entry *manifest.Entry
	// ahead ends the reading ahead.
	ahead  context.Context
	window *Window

	mu sync.Mutex
	// runs are in the order of their last use.
	runs []*run
}

// run is reads that have followed one another.
type run struct {
	// It has come as far as end, and the bytes up to asked have been asked for.
	end, asked uint64
	bytes      uint64
	used       time.Time
	// found has the extents of each request that is ahead of it, so that its reads decode no nodes.
	found [][]manifest.Span
}

// OpenFile returns a reader of the file e, which is at path in its snapshot. It reads ahead until ctx ends.
// src must cache, since that is where the chunks wait.
func OpenFile(ctx context.Context, src chunk.Source, path string, e *manifest.Entry, window *Window) *File {
	return &File{src: src, path: path, entry: e, ahead: ctx, window: window}
}

// Size returns the file's length.
func (f *File) Size() uint64 { return f.entry.Size }

// ReadAt fills p from offset on, and returns how much of that the file has.
func (f *File) ReadAt(ctx context.Context, p []byte, offset uint64) (int, error) {
	if offset >= f.entry.Size {
		return 0, nil
	}
	p = p[:min(uint64(len(p)), f.entry.Size-offset)]
	end := offset + uint64(len(p))
	var err error
	spans := f.readAhead(offset, end)
	if spans == nil {
		spans, err = f.Spans(ctx, offset, end)
	}
	if err == nil {
		err = f.Fill(ctx, p, offset, spans)
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// Spans returns the extents that hold any of the bytes between two offsets.
func (f *File) Spans(ctx context.Context, from, to uint64) (spans []manifest.Span, err error) {
	for s, err := range manifest.Extents(client.At(ctx, f.path, from, to), f.src, f.entry, from, to) {
		if err != nil {
			return nil, err
		}
		spans = append(spans, s)
	}
	return spans, nil
}

// Fill copies spans into p, which stands for the file from offset on, and leaves the rest of it alone. Each must reach into p.
func (f *File) Fill(ctx context.Context, p []byte, offset uint64, spans []manifest.Span) error {
	end := offset + uint64(len(p))
	data, err := f.chunks(ctx, offset, end, spans)
	if err != nil {
		return err
	}
	for _, s := range spans {
		from := max(s.Offset, offset)
		part := p[from-offset : min(s.Offset+s.Size, end)-offset]
		switch {
		case s.Hole():
			clear(part)
		case uint64(len(data[0])) != s.Size:
			return &manifest.MissingError{Name: s.Name}
		default:
			copy(part, data[0][from-s.Offset:])
			data = data[1:]
		}
	}
	return nil
}

// chunks fetches those of spans that are no holes.
func (f *File) chunks(ctx context.Context, from, to uint64, spans []manifest.Span) ([][]byte, error) {
	var names []chunk.Name
	for _, s := range spans {
		if !s.Hole() {
			names = append(names, s.Name)
		}
	}
	return f.src.Get(client.At(ctx, f.path, from, to), names)
}

// readAhead notes a read, and returns its extents if fetching ahead has found them.
func (f *File) readAhead(offset, end uint64) (spans []manifest.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.runAt(offset, end-offset)
	r.end, r.bytes, r.used = max(r.end, end), r.bytes+end-offset, time.Now()
	r.asked = max(r.asked, r.end)
	spans = r.known(offset, end)
	if r.end == f.entry.Size {
		r.found = nil
		f.window.leave(r)
	}
	if r.end == f.entry.Size || r.bytes < aheadStep {
		return spans
	}
	lead := min(r.bytes, uint64(f.window.share(r)))
	step := max(aheadStep, lead/aheadRequests)
	for ; r.asked+step <= r.end+lead && r.asked < f.entry.Size; r.asked += step {
		go f.fetch(r, r.asked, r.asked+step)
	}
	return spans
}

// known returns the extents between two offsets, or nil. It forgets those that the run has passed.
func (r *run) known(from, to uint64) []manifest.Span {
	endOf := func(s manifest.Span) uint64 { return s.Offset + s.Size }
	r.found = slices.DeleteFunc(r.found, func(spans []manifest.Span) bool { return endOf(spans[len(spans)-1])+r.disorder(to-from) <= from })
	for _, spans := range r.found {
		if spans[0].Offset <= from && to <= endOf(spans[len(spans)-1]) {
			spans = spans[sort.Search(len(spans), func(i int) bool { return endOf(spans[i]) > from }):]
			return spans[:sort.Search(len(spans), func(i int) bool { return spans[i].Offset >= to })]
		}
	}
	return nil
}

// fetch brings chunks into the cache. If it fails, the read that needs them tries again.
func (f *File) fetch(r *run, from, to uint64) {
	if spans, err := f.Spans(f.ahead, from, to); err == nil && len(spans) > 0 {
		f.mu.Lock()
		r.found = append(r.found, spans)
		f.mu.Unlock()
		_, _ = f.chunks(f.ahead, from, to, spans)
	}
}

// disorder is how far from the run's end a read of that size may lie. Neighbouring
// reads are sent together, up to 64 by a program that copies a disk, and arrive in any order.
func (r *run) disorder(size uint64) uint64 {
	return max(1<<20, 8*size, min(64*size, r.bytes, maxAhead))
}

// runAt returns the run that a read continues, or a new one. Scattered reads push out no run that is being fetched ahead of.
func (f *File) runAt(offset, size uint64) *run {
	i := -1 // The longest takes it, so that runs which one reader began at once become one.
	for j, r := range f.runs {
		if max(offset, r.end)-min(offset, r.end) <= r.disorder(size) && (i < 0 || r.bytes > f.runs[i].bytes) {
			i = j
		}
	}
	r := &run{}
	if i >= 0 {
		r = f.runs[i]
	} else if len(f.runs) == maxRuns {
		i = max(0, slices.IndexFunc(f.runs, func(r *run) bool { return r.bytes < aheadStep || time.Since(r.used) > readerIdle }))
		f.window.leave(f.runs[i])
	}
	if i >= 0 {
		f.runs = slices.Delete(f.runs, i, i+1)
	}
	f.runs = append(f.runs, r)
	return r
}
