package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
)

const (
	// A spindle reads windowSize of a shard around whatever is wanted. A seek costs as
	// much as 1.6 MB, and the rest of a pack is likely to be wanted next.
	windowSize = 4 << 20
	// Windows stay in memory for windowLife, as a night needs its bases several times. They go sooner
	// once windowMemory is taken, or none has been used for windowLull. All but those that a
	// restore has used up then go to flash.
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
	// unwanted says that it has only been announced so far.
	unwanted atomic.Bool

	// windows.mu guards the rest.
	readers int
	taken   int64
	used    time.Time
	// ahead says that a restore has announced it.
	ahead bool
}

type windows struct {
	mu   sync.Mutex
	held map[place]*window
	// size is the memory of those that are ready.
	size int64
	used time.Time
}

// mayReadAhead reports whether the windows that nobody has used yet leave room for another. Those
// of many restores at once would push each other out, and the disks have enough queued then anyway.
func (ws *windows) mayReadAhead() bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	var unused int64
	for _, w := range ws.held {
		if w.taken == 0 {
			unused += int64(w.part.Length)
		}
	}
	return unused < buffer.Budget[int64](windowMemory)/2
}

// usedUp reports whether a restore has taken most of a window, and so won't be back.
func (w *window) usedUp(eighths int64) bool {
	return w.ahead && 8*w.taken >= eighths*int64(w.part.Length)
}

// rank orders the windows that must make room: first those that are used up, and last those that await their reader.
func (w *window) rank() int {
	switch {
	case w.usedUp(7):
		return 0
	case w.taken > 0:
		return 1
	}
	return 2
}

// readAround serves a piece from its window, or with a nil into only fills that. Those who want the same one share one read.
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
		own.unwanted.Store(into == nil)
		go s.fill(d, own) //nolint:gosec // Other readers may come to wait for it.
	}
	own.readers++
	if into != nil {
		own.taken += p.bytes()
		own.unwanted.Store(false)
	} else {
		own.ahead = true
	}
	ws.mu.Unlock()
	defer s.release(own)
	select {
	case <-own.ready:
	case <-ctx.Done():
		return ctx.Err()
	}
	if own.err == nil && into != nil {
		into.copy(own.extent, p)
	}
	return own.err
}

// fill reads a window, whether or not its first reader goes on waiting.
func (s *Store) fill(d *disk, w *window) {
	defer s.release(w)
	defer close(w.ready)
	all := span{w.at.Offset, w.at.Offset + int64(w.part.Length)}
	w.extent, w.err = s.fetchInTurn(context.Background(), d, w.at.Volume, all, &request{direct: true, unwanted: &w.unwanted})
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
	slices.SortFunc(idle, func(a, b *window) int { return cmp.Or(a.rank()-b.rank(), a.used.Compare(b.used)) })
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
		if !w.usedUp(4) || w.part.Length < directFrom || w.content == metadata {
			s.cacheOnFlash(&record{header: header{name: w.name}, part: &w.part}, w.content, w.cut(w.at.Offset, int64(w.part.Length)))
		}
		buffer.Put(w.whole)
	}
}
