package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
)

const (
	// Unless a read is exact, a spindle reads the whole section of the shard in which it lies.
	// A seek costs as much as 1.6 MB, and a restore wants the rest of the pack next.
	sectionSize = 4 << 20
	// So does an exact read, once a frame has been wanted for every denseStride of the section: a file that is edited
	// throughout needs the rest next. With 1 it never does, which nearly doubles a database's night. See journal/exact-reads.md.
	denseStride = 512 << 10
	// Windows stay in memory for windowLife, as a night needs its bases several times. They go sooner
	// once their memory is taken, or none has been used for windowLull. Those that were only
	// sampled then go to flash. Those that a restore has used up don't.
	windowLife, windowLull = time.Minute, 5 * time.Second
)

// window is part of a shard that a spindle has read, or is reading.
type window struct {
	name    Name
	part    pack.Range
	content content
	// frames is how many ranges it was read for.
	frames int
	// at is where the part starts, and section where its section does.
	at, section place
	// ready is closed once extent and err are set.
	ready chan struct{}
	extent
	err error

	// windows.mu guards the rest.
	readers int
	taken   int64
	used    time.Time
	// guessed is the debt that includes the window, if nobody has asked for it yet.
	guessed *debt
}

type windows struct {
	mu sync.Mutex
	// held has the windows of each section.
	held map[place][]*window
	// size is the memory of those that are ready.
	size int64
	used time.Time
}

func (w *window) span() span { return span{w.at.Offset, w.at.Offset + int64(w.part.Length)} }

func (w *window) has(r pack.Range) bool { return w.part.Offset <= r.Offset && r.End() <= w.part.End() }

// readThroughWindows serves a piece from windows, with at most one read. Those who want the same bytes share it.
func (rd *reader) readThroughWindows(ctx context.Context, d *disk, h header, p piece, exact bool, into *Reading) error {
	sources := rd.openWindows(d, h, p, exact)
	defer rd.release(sources...)
	for first, last := 0, 0; first < len(sources); first = last {
		w := sources[first]
		for last < len(sources) && sources[last] == w {
			last++
		}
		select {
		case <-w.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		if w.err != nil {
			return w.err
		}
		into.copy(w.extent, piece{p.source, p.ranges[first:last]})
	}
	return nil
}

// openWindows returns a window for each range of a piece, and starts to read one for those that none has.
func (rd *reader) openWindows(d *disk, h header, p piece, exact bool) []*window {
	ws, section := &rd.windows, place{Volume: p.volume, Offset: p.start + int64(p.section())*sectionSize}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	sources, fresh := make([]*window, len(p.ranges)), &window{name: h.name, section: section, readers: 1}
	var lacking piece
	for i, r := range p.ranges {
		if at := slices.IndexFunc(ws.held[section], func(w *window) bool { return w.has(r) }); at >= 0 {
			sources[i] = ws.held[section][at]
		} else {
			sources[i], lacking.ranges = fresh, append(lacking.ranges, r)
		}
		if w := sources[i]; w.guessed != nil {
			w.guessed.add(-int64(w.part.Length) - seekBytes)
			w.guessed = nil
		}
		sources[i].readers++
		sources[i].taken += int64(r.Length)
	}
	if len(lacking.ranges) > 0 {
		fresh.frames = len(lacking.ranges)
		frames := fresh.frames
		for _, w := range ws.held[section] {
			frames += w.frames
		}
		fresh.part, fresh.content = windowFor(h, lacking, exact, frames)
		fresh.at, fresh.ready = place{Volume: p.volume, Offset: p.start + int64(fresh.part.Offset)}, make(chan struct{})
		ws.held[section] = append(ws.held[section], fresh)
		go rd.fill(d, fresh, exact)
	}
	return sources
}

// windowFor returns the part of a shard to read for a piece. frames counts those wanted of its section lately.
func windowFor(h header, p piece, exact bool, frames int) (pack.Range, content) {
	from := p.section() * sectionSize
	end := min(from+sectionSize, h.size)
	switch m := h.metadataPart(); {
	case m.Length > 0 && m.Offset <= p.ranges[0].Offset: // Flash is meant to have all metadata.
		from = max(from, m.Offset)
		return pack.Range{Offset: from, Length: end - from}, metadata
	case exact && int64(frames)*denseStride < int64(end-from):
		from, end = uint32(p.span().from), uint32(p.span().to)
	}
	return pack.Range{Offset: from, Length: end - from}, contentOf(end-from, exact)
}

// forget takes a window out of held. The caller holds ws.mu.
func (ws *windows) forget(w *window) {
	ws.held[w.section] = slices.DeleteFunc(ws.held[w.section], func(other *window) bool { return other == w })
	if len(ws.held[w.section]) == 0 {
		delete(ws.held, w.section)
	}
}

// fill reads a window, whether or not its first reader goes on waiting.
func (rd *reader) fill(d *disk, wanted *window, exact bool) {
	run := []*window{wanted}
	if !exact && wanted.content == wasRead {
		run = rd.guessAround(d, wanted)
	}
	defer rd.release(run...)
	x, err := rd.fetchInTurn(context.Background(), d, wanted.at.Volume, span{run[0].span().from, run[len(run)-1].span().to}, false, true)
	if err != nil || len(run) == 1 && cap(x.whole) <= len(x.data)*5/4 {
		for _, w := range run {
			w.extent, w.err = x, err
		}
	} else { // Windows expire one by one, and most of a huge page would stay empty.
		for _, w := range run {
			w.extent = x.copyOf(w.span().pages())
		}
		buffer.Put(x.whole)
	}
	ws := &rd.windows
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range run {
		if w.err != nil || len(w.bad) > 0 {
			ws.forget(w) // The next read tries the disk again.
		} else {
			ws.size += int64(cap(w.whole))
			rd.cfg.Memory.Holds(budget.Windows, ws.size)
		}
		close(w.ready)
	}
}

func (x extent) copyOf(pages span) extent {
	own := buffer.Get(int(pages.size()))
	copy(own, x.cut(pages.from, pages.size()))
	bad := slices.DeleteFunc(slices.Clone(x.bad), func(at int64) bool { return at < pages.from || at >= pages.to })
	return extent{data: own, whole: own, from: pages.from, bad: bad, sought: x.sought}
}

func (rd *reader) release(used ...*window) {
	ws := &rd.windows
	ws.mu.Lock()
	ws.used = time.Now()
	for _, w := range used {
		w.readers--
		w.used = ws.used
	}
	crowded := ws.size > rd.cfg.Memory.Room(budget.Windows)
	ws.mu.Unlock()
	if crowded {
		rd.expireWindows()
	}
}

// expireWindows gives up the windows that have not been used lately, and those that don't fit.
func (rd *reader) expireWindows() {
	ws := &rd.windows
	var idle []*window
	ws.mu.Lock()
	for _, section := range ws.held {
		for _, w := range section {
			if w.readers == 0 {
				idle = append(idle, w)
			}
		}
	}
	slices.SortFunc(idle, func(a, b *window) int { return a.used.Compare(b.used) })
	var expired []*window
	room := rd.cfg.Memory.Room(budget.Windows) * 15 / 16 // The next few reads need not sort them all again.
	for _, w := range idle {
		if ws.size > room || time.Since(w.used) >= windowLife || time.Since(ws.used) >= windowLull {
			ws.forget(w)
			ws.size -= int64(cap(w.whole))
			expired = append(expired, w)
		}
	}
	rd.cfg.Memory.Holds(budget.Windows, ws.size)
	ws.mu.Unlock()
	for _, w := range expired {
		if 2*w.taken < int64(w.part.Length) || w.part.Length < directFrom || w.content == metadata {
			rd.flash.cache(&record{header: header{name: w.name}, part: &w.part}, w.content, w.cut(w.at.Offset, int64(w.part.Length)))
		}
		buffer.Put(w.whole)
	}
}
