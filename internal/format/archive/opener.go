package archive

import (
	"context"
	"sync"
	"time"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/deflate"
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
	if o.calls++; o.calls > len(o.indexes)/16 {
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
		if total <= indexBudget || life == 0 {
			return
		}
	}
}

// Compressed returns those of the spans whose files can be opened.
func (o *Opener) Compressed(ctx context.Context, src Source, spans []Span) (found []Span) {
	for _, span := range spans {
		x := o.index(span.File, false)
		// Whoever holds the index for long is reading the file, which is done to no other kind.
		if x.weight.Load() > 1<<10 {
			found = append(found, span)
			continue
		}
		if x.lock(ctx) != nil {
			break
		}
		if layout, _ := x.layout(ctx, src); layout != deflate.Plain { // A file that can't be read goes the usual way, and fails there.
			found = append(found, span)
		}
		x.unlock()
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
