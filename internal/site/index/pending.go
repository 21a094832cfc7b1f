package index

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// mostPending entries are a small part of a memtable, which ends when a batch may not fit.
const mostPending = 1 << 14

// pending holds the newest entries until there are enough to go to the database together, in
// order. One at a time, each would take a search of the memtable that misses the processor's caches.
// Index.writing guards changes, and mu guards them against lookups.
type pending struct {
	mu      sync.RWMutex
	entries []pendingEntry
	// newest finds the last entry whose name starts with a key.
	newest map[uint64]int32
}

type pendingEntry struct {
	name chunk.Name
	Location
	// before is the previous entry with the same key. Like those of newest, it counts from one.
	before int32
}

func keyOf(name *chunk.Name) uint64 { return binary.BigEndian.Uint64(name[:]) }

// add takes the entries of an update that fall in the wanted partitions.
func (p *pending) add(number packtable.Number, entries []byte, want *partition.Set) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newest == nil {
		p.newest = map[uint64]int32{}
	}
	for name, place := range entriesIn(entries, want) {
		p.entries = append(p.entries, pendingEntry{*name, Location{number, place}, p.newest[keyOf(name)]})
		p.newest[keyOf(name)] = int32(len(p.entries))
	}
}

// pendingCopy is a copy of the name at some place in a lookup.
type pendingCopy struct {
	place int
	Location
}

// find returns the copies of names, which lie back to back, in their order.
func (p *pending) find(names []byte) (copies []pendingCopy) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for place := range len(names) / chunk.NameSize {
		name := (*chunk.Name)(names[place*chunk.NameSize:])
		for i := p.newest[keyOf(name)]; i > 0; i = p.entries[i-1].before {
			if e := &p.entries[i-1]; e.name == *name {
				copies = append(copies, pendingCopy{place, e.Location})
			}
		}
	}
	return copies
}

// writeTo adds all entries to a batch. Call clear once that is committed.
func (p *pending) writeTo(batch *pebble.Batch) {
	type ranked struct {
		key   uint64
		entry *pendingEntry
	}
	order := make([]ranked, len(p.entries))
	for i := range p.entries {
		order[i] = ranked{keyOf(&p.entries[i].name), &p.entries[i]}
	}
	slices.SortFunc(order, func(a, b ranked) int { return cmp.Compare(a.key, b.key) })
	for _, r := range order {
		setEntry(batch, &r.entry.name, r.entry.Location)
	}
}

func (p *pending) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.entries = p.entries[:0]
	clear(p.newest)
}
