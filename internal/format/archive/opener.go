package archive

import (
	"cmp"
	"context"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// An Opener keeps the index of a short file for indexLife after its use, while the budget has room.
	indexLife = 5 * time.Minute
	// The indexes of long files share their part of the budget, but each has room for leastRoom, and at most for mostRoom.
	// One is kept unused for as long as its file would take at keptRate, since losing it means reading the file again.
	leastRoom, mostRoom = 4 << 20, 32 << 20
	keptRate            = 40e6
)

// Opener surveys files for sending. It remembers how far it has read each.
// The zero value is ready, and safe for concurrent use.
type Opener struct {
	// Memory, if set, is what the indexes reserve from. Call Trim when it is short.
	Memory *budget.Budget

	mu      sync.Mutex
	indexes map[chunk.Name]*keptIndex
	readers *budget.Line
	// room, unless zero, takes the place of mostRoom.
	room int64
	// calls counts those since the last Trim.
	calls int
}

type keptIndex struct {
	*index
	used time.Time
}

func (o *Opener) index(f File) *index {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.calls++
	if o.calls > len(o.indexes)/16 {
		o.trim(time.Now())
	}
	if o.indexes == nil {
		o.indexes, o.readers = map[chunk.Name]*keptIndex{}, o.Memory.Line(budget.Surveying)
	}
	kept := o.indexes[f.Key()]
	if kept == nil {
		kept = &keptIndex{index: &index{file: f, turn: make(chan struct{}, 1), readers: o.readers}}
		kept.room.Store(cmp.Or(o.room, mostRoom))
		o.indexes[f.Key()] = kept
	}
	kept.used = time.Now()
	return kept.index
}

// Trim forgets the files that have not been asked for lately.
func (o *Opener) Trim(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.trim(now)
}

func (o *Opener) trim(now time.Time) {
	o.calls = 0
	var long []*keptIndex
	for key, kept := range o.indexes {
		switch life := max(indexLife, time.Duration(kept.file.Size/keptRate)*time.Second); {
		case now.Sub(kept.used) >= life:
			delete(o.indexes, key)
		case kept.isDear():
			long = append(long, kept)
		}
	}
	weight := int64(0)
	for _, kept := range long {
		kept.fit(min(max(o.Memory.Room(budget.LongIndexes)/int64(len(long)), leastRoom), cmp.Or(o.room, mostRoom)))
		weight += kept.weight.Load()
	}
	o.Memory.Holds(budget.LongIndexes, weight)
	for life := indexLife; ; life /= 2 {
		total := int64(0)
		for key, kept := range o.indexes {
			switch {
			case kept.isDear():
			case now.Sub(kept.used) >= life:
				delete(o.indexes, key)
			default:
				total += kept.weight.Load()
			}
		}
		if total <= o.Memory.Room(budget.ShortIndexes) || life == 0 {
			o.Memory.Holds(budget.ShortIndexes, total)
			return
		}
	}
}

// isDear reports whether the index is of a long file, and has been read into.
func (x *index) isDear() bool { return x.file.Long() && x.weight.Load() > 0 }

// fit gives the index so much room. One that is in use shrinks when its turn ends.
func (x *index) fit(room int64) {
	if x.room.Swap(room) <= room {
		return
	}
	select {
	case x.turn <- struct{}{}:
		x.unlock()
	default:
	}
}

// Compressed returns those of the spans whose files can be opened, and have an old version. One that can't be read is not among them.
func (o *Opener) Compressed(ctx context.Context, src Source, spans []Span) (found []Span) {
	const readers = 8
	layouts := make([]deflate.Layout, len(spans))
	var sniffing errgroup.Group
	sniffing.SetLimit(readers)
	for i, span := range spans {
		if len(span.Old) > 0 {
			sniffing.Go(func() (err error) {
				x := o.index(span.File)
				if layouts[i], err = x.sniff(ctx, src); err == nil && x.mixed.Load() && !isPacked(ctx, src, span) {
					layouts[i] = deflate.Plain
				}
				return err
			})
		}
	}
	_ = sniffing.Wait()
	for i, span := range spans {
		if layouts[i] != deflate.Plain {
			found = append(found, span)
		}
	}
	return found
}

// isPacked reports whether the chunk in the middle of a span looks compressed.
func isPacked(ctx context.Context, src Source, span Span) bool {
	r := reader{Source: src, file: span.File}
	_, err := r.read(ctx, int64(span.Offset+span.Size/2), 1)
	return err == nil && LooksPacked(r.data)
}

// Stride returns how many bytes of a file one segment should have, or zero for as many as of any other, and whether it seems to be of zstd.
// Each segment of an opened file costs some content before it in both versions, so fewer are better, while there are enough for all processors.
func (o *Opener) Stride(ctx context.Context, src Source, file *manifest.Entry, old File) (stride int, zstd bool) {
	const leastSegments, zstdStride = 16, maxPlain - 2*chunk.MaxSize
	extension := strings.ToLower(path.Ext(file.Name))
	layout := deflate.Plain
	switch {
	case extension == ".zst" || extension == ".tzst":
		layout = Zstd
	case file.Size >= 1<<20 && extension == "" || (File{Size: file.Size}).Long(): // A look costs a disk's seek.
		x := o.index(old)
		if layout, _ = x.sniff(ctx, src); x.mixed.Load() {
			layout = deflate.Plain
		}
	}
	switch {
	case layout == Zstd && file.Size < 256<<10:
		return 0, true
	case layout == Zstd:
		return int(file.Size/(file.Size/zstdStride+1) + 1), true
	case layout == deflate.Plain:
		return 0, false
	}
	return int(min(max(file.Size/leastSegments, 1<<20), uint64(deflateBounds.pieceBytes*7/8))), false
}

// Prefetch returns src with the small files of the spans in memory, and their old versions.
func Prefetch(ctx context.Context, src Source, spans []Span) Source {
	var wanted []chunk.Name
	for _, span := range spans {
		wanted = append(wanted, span.File.Chunks...)
		if len(span.Old) > 0 {
			wanted = append(wanted, span.Old[0].Chunks...)
		}
	}
	return Source{src.Nodes, prefetch(ctx, src.Data, wanted)}
}
