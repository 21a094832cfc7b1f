package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
)

const (
	// A spindle reads windowSize of a shard around whatever is wanted. A seek costs as
	// much as 1.6 MB, and the rest of a pack is likely to be wanted next.
	windowSize = 4 << 20
	// Windows stay in memory for windowLife, as a night needs its bases several times. They go sooner
	// once windowMemory is taken, or none has been used for windowLull. Those that were only
	// sampled then go to flash. Those that a restore has used up don't.
	windowLife, windowLull, windowMemory = time.Minute, 5 * time.Second, 256 << 20
)

// window is part of a shard that a spindle has read, or is reading.
type window struct {
	name    Name
	part    pack.Range
	content content
	// at is where the part starts.
	at place
	// ready is closed once extent and err are set.
	ready chan struct{}
	extent
	err error

	// windows.mu guards the rest.
	readers int
	taken   int64
	used    time.Time
}

type windows struct {
	mu   sync.Mutex
	held map[place]*window
	// size is the memory of those that are ready.
	size int64
	used time.Time
}

// readAround serves a piece from its window. Those who want the same one share one read.
func (s *Store) readAround(ctx context.Context, d *disk, h header, p piece, into *Reading) error {
	from, content := p.window()*windowSize, wasRead
	end := min(from+windowSize, h.size)
	// Whoever walks manifests or reads a trailer wants none of the data before them.
	if m := h.metadataPart(); m.Length > 0 && m.Offset <= p.ranges[0].Offset {
		from, content = max(from, m.Offset), metadata
	}
	at, ws := place{Volume: p.volume, Offset: p.start + int64(from)}, &s.windows
	ws.mu.Lock()
	own := ws.held[at]
	if own == nil {
		own = &window{name: h.name, content: content, part: pack.Range{Offset: from, Length: end - from}, at: at, ready: make(chan struct{})}
		ws.held[at], own.readers = own, 1
		go s.fill(d, own) //nolint:gosec // Other readers may come to wait for it.
	}
	own.readers++
	own.taken += p.bytes()
	ws.mu.Unlock()
	defer s.release(own)
	select {
	case <-own.ready:
	case <-ctx.Done():
		return ctx.Err()
	}
	if own.err == nil {
		into.copy(own.extent, p)
	}
	return own.err
}

// fill reads a window, whether or not its first reader goes on waiting.
func (s *Store) fill(d *disk, w *window) {
	defer s.release(w)
	defer close(w.ready)
	w.extent, w.err = s.fetchInTurn(context.Background(), d, w.at.Volume, span{w.at.Offset, w.at.Offset + int64(w.part.Length)}, false, true)
	if w.err == nil && cap(w.whole) > len(w.data)*5/4 { // It was read onto huge pages, most of which would stay empty.
		tight := buffer.Get(len(w.data))
		copy(tight, w.data)
		buffer.Put(w.whole)
		w.data, w.whole = tight, tight
	}
	ws := &s.windows
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.err != nil || len(w.bad) > 0 {
		delete(ws.held, w.at) // The next read tries the disk again.
	} else {
		ws.size += int64(cap(w.whole))
	}
}

func (s *Store) release(w *window) {
	ws := &s.windows
	ws.mu.Lock()
	w.readers--
	w.used, ws.used = time.Now(), time.Now()
	crowded := ws.size > buffer.Budget[int64](windowMemory)
	ws.mu.Unlock()
	if crowded {
		s.expireWindows()
	}
}

// expireWindows gives up the windows that have not been used lately, and those that don't fit.
func (s *Store) expireWindows() {
	ws := &s.windows
	var idle []*window
	ws.mu.Lock()
	for _, w := range ws.held {
		if w.readers == 0 {
			idle = append(idle, w)
		}
	}
	slices.SortFunc(idle, func(a, b *window) int { return a.used.Compare(b.used) })
	var expired []*window
	for _, w := range idle {
		if ws.size > buffer.Budget[int64](windowMemory) || time.Since(w.used) >= windowLife || time.Since(ws.used) >= windowLull {
			delete(ws.held, w.at)
			ws.size -= int64(cap(w.whole))
			expired = append(expired, w)
		}
	}
	ws.mu.Unlock()
	for _, w := range expired {
		if 2*w.taken < int64(w.part.Length) || w.part.Length < directFrom || w.content == metadata {
			s.cacheOnFlash(&record{header: header{name: w.name}, part: &w.part}, w.content, w.cut(w.at.Offset, int64(w.part.Length)))
		}
		buffer.Put(w.whole)
	}
}
