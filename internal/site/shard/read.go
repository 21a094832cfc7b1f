package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
)

const (
	// readers is how many shards of one call are read at once, for the queues to sort.
	readers = 32
	// Reads from directFrom bytes pass the kernel's cache by. Shards below it are kept on flash.
	directFrom = 1 << 20
)

// Want names ascending ranges of a shard of a known size.
type Want struct {
	_      struct{} `cbor:",toarray"`
	Name   Name
	Size   uint32
	Ranges []pack.Range
}

func (w Want) whole() bool { return len(w.Ranges) == 1 && w.Ranges[0].Length == w.Size }

func (w Want) check() error {
	var previous uint32
	for _, r := range w.Ranges {
		if r.Offset < previous || r.Length == 0 || r.Offset > w.Size || r.Length > w.Size-r.Offset {
			return fmt.Errorf("shard %s: ranges must ascend and lie within its %d bytes", w.Name, w.Size)
		}
		previous = r.End()
	}
	return nil
}

// Reading is the outcome of reading a shard.
//
// Only a read of a whole shard checks its pages' sums, which would cost any other
// a second seek. The reader authenticates what it gets, and reads the whole shard
// to learn where the fault is.
type Reading struct {
	// Parts are the bytes of the ranges, back to back, unless the shard is Gone.
	Parts [][]byte `cbor:"-"`
	// Buffers hold the Parts, and may go back to package buffer after them.
	Buffers [][]byte `cbor:"-"`
	// Gone says that there is no such shard.
	Gone bool
	// Rotten lists pages that failed their check, or that the disk can't read. Their bytes are in
	// Parts all the same, or else zeros. They may be right, since it may be their sums that have rotted.
	Rotten []uint32
	// Err says why nothing is certain.
	Err error `cbor:"-"`
}

// Good reports whether no fault was found.
func (r Reading) Good() bool { return r.Err == nil && !r.Gone && len(r.Rotten) == 0 }

// priority says who waits for a read, and what for.
type priority struct {
	background, exact bool
	// checking says that it must come from the shard's Home, and past the kernel's cache.
	checking bool
}

// reader reads shards from wherever that is cheapest: memory, flash or a disk.
type reader struct {
	*env
	volumes *volumeSet
	flash   *flashTier
	legacy  *legacyShards
	windows windows
	traffic trafficMeter
}

// Read reads parts of shards. A background read gives way to others, and is not cached.
// For any other, a spindle also reads what lies around them.
func (s *Store) Read(ctx context.Context, wants []Want, background bool) []Reading {
	return s.reader.readAll(ctx, wants, priority{background: background})
}

// ReadExactly is Read for one who waits, and will not want what lies around the parts.
func (s *Store) ReadExactly(ctx context.Context, wants []Want) []Reading {
	return s.reader.readAll(ctx, wants, priority{exact: true})
}

func (rd *reader) readAll(ctx context.Context, wants []Want, p priority) []Reading {
	readings := make([]Reading, len(wants))
	rd.readEach(ctx, wants, p, readers, func(i int, r Reading) { readings[i] = r })
	return readings
}

// readEach reads some shards at a time, in the order in which they lie.
func (rd *reader) readEach(ctx context.Context, wants []Want, p priority, limit int, done func(int, Reading)) {
	entries, order := make([]*entry, len(wants)), make([]int, 0, len(wants))
	for i, w := range wants {
		err := errors.Join(w.check(), rd.awaitLoad(ctx))
		if err == nil {
			entries[i], err = rd.volumes.locations.find(w.Name)
		}
		if err != nil {
			done(i, Reading{Err: err})
		} else {
			order = append(order, i)
		}
		if !p.checking {
			rd.traffic.count(w, entries[i], p.background)
		}
	}
	home := func(i int) place {
		if entries[i] == nil {
			return place{}
		}
		return entries[i].Home
	}
	slices.SortStableFunc(order, func(a, b int) int { return comparePlaces(home(a), home(b)) })
	var reads errgroup.Group
	reads.SetLimit(limit)
	for n, i := range order {
		read := func() error { done(i, rd.follow(ctx, wants[i], entries[i], p)); return nil }
		if n == len(order)-1 {
			_ = read()
		} else {
			reads.Go(read)
		}
	}
	_ = reads.Wait()
}

// follow reads a shard, and again if it has moved meanwhile, since its old place may be a hole by now.
func (rd *reader) follow(ctx context.Context, w Want, found *entry, p priority) Reading {
	for {
		var reading Reading
		switch {
		case found == nil && p.checking:
			reading = rd.legacy.read(ctx, Want{Name: w.Name, Size: w.Size, Ranges: []pack.Range{{Length: w.Size}}}, p)
		case found == nil:
			reading = rd.legacy.read(ctx, w, p)
		case found.Size != w.Size:
			return Reading{Gone: true}
		case w.whole():
			reading = rd.readWhole(ctx, w, found, p)
		case p.checking && len(w.Ranges) > 0:
			reading = rd.checkPages(ctx, w, found.Home, p)
		default:
			reading = rd.readParts(ctx, w, found, p)
		}
		now, err := rd.volumes.locations.find(w.Name)
		if err != nil {
			return Reading{Err: err}
		}
		if now == nil && found == nil || now != nil && found != nil && now.Home == found.Home {
			return reading
		}
		found = now
	}
}

// extent is bytes of a volume, in whole pages.
type extent struct {
	// data starts at the offset from. It lies in whole, which goes back to package buffer.
	data, whole []byte
	from        int64
	bad         []int64
	// sought says that a spindle had to move for it.
	sought bool
}

func (x extent) cut(from, size int64) []byte { return x.data[from-x.from:][:size:size] }

// span is offsets in a volume.
type span struct{ from, to int64 }

func (s span) pages() span { return span{s.from / PageSize * PageSize, roundUp(s.to)} }

func (s span) size() int64 { return s.to - s.from }

// fetchCheaply reads pages if they are on flash or in memory, and reports whether they were.
func (rd *reader) fetchCheaply(d *disk, volume uint64, need span) (x extent, ok bool, err error) {
	if d.reads.hangs() {
		return x, true, errHung
	}
	f, err := rd.fs.Open(d.volumePath(volume))
	if err != nil {
		return x, errors.Is(err, fs.ErrNotExist), err // Any other fault is judged when it is met in turn.
	}
	defer f.Close()
	if need = need.pages(); !d.flash && !inCache(f, need.from, need.size()) {
		return x, false, nil
	}
	x.data, x.whole = alignedBuffer(need.size())
	x.from = need.from
	x.bad, err = readAt(f, x.data, x.from, false)
	return x, true, err
}

// fetchInTurn reads pages through the disk's queue.
func (rd *reader) fetchInTurn(ctx context.Context, d *disk, volume uint64, need span, background, direct bool) (x extent, err error) {
	need, x.sought = need.pages(), d.queue.slow()
	x.data, x.whole = bufferFor(rd.native && direct && x.sought, need.size())
	r := &request{at: place{Volume: volume, Offset: need.from}, buf: x.data, direct: direct, background: background}
	if err := d.queue.do(ctx, r); err != nil {
		return extent{}, err
	}
	x.from, x.bad = need.from, r.bad
	return x, nil
}

// fetch reads pages, and no others.
func (rd *reader) fetch(ctx context.Context, volume uint64, need span, p priority) (extent, error) {
	d := rd.volumes.diskOf(place{Volume: volume})
	if d == nil {
		return extent{}, fs.ErrNotExist
	}
	if !p.checking {
		if x, ok, err := rd.fetchCheaply(d, volume, need); ok {
			return x, err
		}
	}
	return rd.fetchInTurn(ctx, d, volume, need, p.background, p.checking || p.background || need.size() >= directFrom)
}

func failed(err error) Reading {
	if errors.Is(err, fs.ErrNotExist) {
		return Reading{Gone: true}
	}
	return Reading{Err: err}
}

// readWhole reads and checks a shard, from its copy on flash if that is good.
func (rd *reader) readWhole(ctx context.Context, w Want, found *entry, p priority) Reading {
	live := rd.volumes.liveCopies(found)
	if live.Copy != nil && !p.checking {
		if reading, _ := rd.readRecord(ctx, w, *live.Copy, p); reading.Good() {
			return reading
		}
		rd.volumes.forgetCopies(w.Name, true)
	}
	reading, x := rd.readRecord(ctx, w, found.Home, p)
	if reading.Good() && len(live.Excerpts) > 0 && !rd.excerptsMatch(ctx, live, reading.Parts[0]) {
		rd.volumes.forgetCopies(w.Name, false) // That may be why the reader wants it all.
	}
	if x.sought && reading.Good() && !p.background && !p.checking && w.Size < directFrom {
		rd.flash.cache(&record{header: found.header(w.Name), cacheOnly: true}, contentOf(w.Size, p.exact), x.data)
	}
	return reading
}

func (rd *reader) readRecord(ctx context.Context, w Want, at place, p priority) (Reading, extent) {
	all := span{at.Offset, at.Offset + FileSize(w.Size)}
	x, err := rd.fetch(ctx, at.Volume, all, p)
	if err != nil {
		return failed(err), x
	}
	start := at.Offset + dataOffset(w.Size)
	data := x.cut(start, int64(w.Size))
	reading := Reading{Parts: [][]byte{data}, Buffers: [][]byte{x.whole}}
	reading.Rotten = w.Name.rottenPages(x.data[headerSize:], data)
	if h, ok := decodeHeader(x.data, at); len(reading.Rotten) == 0 && (!ok || h.name != w.Name) {
		reading.Rotten = []uint32{0} // Without its header, the record would be lost with the map.
	}
	return reading, x
}

// checkPages is readRecord for only the pages around some ranges, and returns no bytes.
func (rd *reader) checkPages(ctx context.Context, w Want, at place, p priority) (reading Reading) {
	wanted, start := piece{ranges: w.Ranges}.span().pages(), at.Offset+dataOffset(w.Size)
	wanted.to = min(wanted.to, int64(w.Size))
	need := span{start + wanted.from, start + wanted.to}
	front := span{at.Offset, start}
	if wanted.from < directFrom { // It is quicker to read what lies between than to seek.
		front.to = need.to
	}
	sums, err := rd.fetch(ctx, at.Volume, front, p)
	x := sums
	if err == nil && front.to < need.to {
		defer buffer.Put(sums.whole)
		x, err = rd.fetch(ctx, at.Volume, need, p)
	}
	if err != nil {
		return failed(err)
	}
	defer buffer.Put(x.whole)
	return Reading{Rotten: w.Name.rottenPagesFrom(int(wanted.from/PageSize), sums.data[headerSize:], x.cut(need.from, need.size()))}
}

// badPages returns the pages in a range of a shard that lie on bad pages of its
// volume, where the shard's first byte is or would be at start.
func badPages(bad []int64, start int64, r pack.Range) (rotten []uint32) {
	for _, at := range bad {
		if from, to := max(at-start, int64(r.Offset)), min(at+PageSize-start, int64(r.End())); from < to {
			rotten = append(rotten, uint32(from/PageSize), uint32((to-1)/PageSize))
		}
	}
	return slices.Compact(rotten)
}
