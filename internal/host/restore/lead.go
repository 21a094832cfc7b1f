package restore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

const (
	// The site hears of as many bytes ahead as were fetched in the last leadTime. So all restores together
	// never have it hold more than it reads in that time, and one that finds its files in the target asks for nothing.
	leadTime = 300 * time.Millisecond
	// One call prepares up to callBatches, and mostCalls are on their way at once.
	callBatches, mostCalls = 16, 8
	// Chunks under smallChunk share blocks, so one is named for each sampleBytes of them.
	smallChunk, sampleBytes = chunk.MinCut, 128 << 10

	// Planned batches wait in queueMemory. Each costs at least batchCost, so they cover 256 MiB at most.
	queueMemory, batchCost, itemCost = 8 << 20, 64 << 10, 1 << 10
)

// lead is the queue between the planner and the workers. It tells the site what the batches at its front will read,
// since the workers' own requests are too few to keep a site's spindles busy. See journal/restore-speed.md.
type lead struct {
	prepare func(context.Context, []chunk.Name) fetch.Holders
	// folderCost lets the waiting batches keep an eighth of the descriptors open.
	folderCost uint64
	calls      sync.WaitGroup

	mu           sync.Mutex
	room, filled sync.Cond
	waiting      []*batch
	closed       bool
	cost         uint64
	// told counts the first of waiting, which the site has been told of, and calling the calls that have not ended.
	told, calling int
	// fetches are the latest, the oldest first.
	fetches []fetched
}

type fetched struct {
	at    time.Time
	bytes uint64
}

func newLead(prepare func(context.Context, []chunk.Name) fetch.Holders) *lead {
	l := &lead{prepare: prepare, folderCost: max(itemCost, 8*queueMemory/uint64(max(dirfs.MaxOpen(), 1)))}
	l.room.L, l.filled.L = &l.mu, &l.mu
	return l
}

func (l *lead) costOf(b *batch) uint64 {
	return max(batchCost, b.bytes-b.content+uint64(len(b.pieces))*itemCost+uint64(b.folders)*l.folderCost)
}

// put adds a batch, and returns once there is room for another.
func (l *lead) put(b *batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting, l.cost = append(l.waiting, b), l.cost+l.costOf(b)
	l.filled.Signal()
	for l.cost >= queueMemory {
		l.room.Wait()
	}
}

// close follows the last put.
func (l *lead) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.filled.Broadcast()
}

// take returns the next batch, or nil after the last.
func (l *lead) take() *batch {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) == 0 {
		if l.closed {
			return nil
		}
		l.filled.Wait()
	}
	b := l.waiting[0]
	l.waiting, l.told, l.cost = slices.Delete(l.waiting, 0, 1), max(l.told-1, 0), l.cost-l.costOf(b)
	l.room.Signal()
	return b
}

// advance notes a fetch that has ended, and prepares as far ahead as is now due. Its calls end with ctx.
func (l *lead) advance(ctx context.Context, bytes uint64) {
	if l.prepare == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.fetches = append(slices.DeleteFunc(l.fetches, func(f fetched) bool { return now.Sub(f.at) > leadTime }), fetched{now, bytes})
	var lately uint64
	for _, f := range l.fetches {
		lately += f.bytes
	}
	due := min(int(lately/batchBytes), len(l.waiting))
	// A call costs the site about the same for any number of chunks, so it waits for several batches while there is time.
	if due-l.told < min(l.told/2+1, callBatches) || l.calling == mostCalls {
		return
	}
	var names []chunk.Name
	var batches []*batch
	for _, b := range l.waiting[l.told:min(due, l.told+callBatches)] {
		sample := b.sample()
		if len(names)+len(sample) > api.MaxPrepared {
			break
		}
		names, batches = append(names, sample...), append(batches, b)
	}
	if l.told += len(batches); len(names) == 0 {
		return
	}
	l.calling++
	l.calls.Go(func() {
		holders := l.prepare(ctx, names)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.calling--
		for _, b := range batches {
			b.holders = holders
		}
	})
}

// holdersOf returns what the site has said of a batch so far. No worker waits for that.
func (l *lead) holdersOf(b *batch) fetch.Holders {
	l.mu.Lock()
	defer l.mu.Unlock()
	return b.holders
}

// sample returns enough of a batch's chunks to lead to nearly all of its blocks.
func (b *batch) sample() (names []chunk.Name) {
	var unsampled uint64
	for _, p := range b.pieces {
		for _, x := range p.extents {
			if x.Hole() {
				continue
			}
			if unsampled += x.Size; x.Size >= smallChunk || unsampled >= sampleBytes {
				names, unsampled = append(names, x.Name), 0
			}
		}
	}
	return names
}
