package archive

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

const (
	// indexBudget is the memory that an Opener gives to indexes, and indexLife how long it keeps one that is not used.
	indexBudget = 96 << 20
	indexLife   = 5 * time.Minute
)

// Opener opens files for sending. It remembers how far it has read each, so all the
// spans of one file should go to the same Opener. The zero value is ready, and safe for concurrent use.
type Opener struct {
	mu      sync.Mutex
	indexes map[indexKey]*keptIndex
	// calls counts those since the last Trim.
	calls int
}

type indexKey struct {
	file chunk.Name
	old  bool
}

type keptIndex struct {
	*index
	used time.Time
}

// index returns a file's index, as an old version or as a new one.
func (o *Opener) index(f File, old bool) *index {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.calls++
	if o.calls > len(o.indexes)/16 {
		o.trim(time.Now())
	}
	key := indexKey{f.Key(), old}
	kept := o.indexes[key]
	if kept == nil {
		kept = &keptIndex{index: &index{file: f, turn: make(chan struct{}, 1)}}
		if old {
			kept.anchors = &anchors{places: map[uint64]int64{}}
		}
		if o.indexes == nil {
			o.indexes = map[indexKey]*keptIndex{}
		}
		o.indexes[key] = kept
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
	for life := indexLife; ; life /= 2 {
		total := int64(0)
		for key, kept := range o.indexes {
			if now.Sub(kept.used) >= life {
				delete(o.indexes, key)
			} else {
				total += kept.weight.Load()
			}
		}
		if total <= buffer.Budget(int64(indexBudget)) || life == 0 {
			return
		}
	}
}

// Compressed returns those of the spans whose files can be opened. One that can't be read is not among them.
func (o *Opener) Compressed(ctx context.Context, src Source, spans []Span) (found []Span) {
	const readers = 8
	indexes := make([]*index, len(spans))
	var sniffing errgroup.Group
	sniffing.SetLimit(readers)
	for i, span := range spans {
		x := o.index(span.File, false)
		indexes[i] = x
		if x.compressed.Load() { // Its lock may be held for long.
			continue
		}
		sniffing.Go(func() error {
			if err := x.lock(ctx); err != nil {
				return err
			}
			defer x.unlock()
			return x.begin(ctx, src)
		})
	}
	_ = sniffing.Wait()
	for i, x := range indexes {
		if x.compressed.Load() {
			found = append(found, spans[i])
		}
	}
	return found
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
