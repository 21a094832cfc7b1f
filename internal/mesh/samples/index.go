package samples

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	// A slot of the table has a key and, below it, the low bits of its chunk's serial number. Zero is an empty slot.
	serialBits = 64 - 8*keySize
	serialMask = 1<<serialBits - 1
	// A bucket fills a line of the processor's cache, and has a key at most mostCopies times.
	bucketSlots, mostCopies = 8, 3
	// The table has bucketsPerChunk for each chunk that the ring has room for, which is firstChunks at first.
	bucketsPerChunk, firstChunks = 2, 256

	// leastCells is the anchors that a chunk must have to be worth its room.
	leastCells = 2

	// bytesPerChunk is the memory that an Index takes for each chunk.
	bytesPerChunk = chunk.NameSize + len(record.Key{}) + 8*bucketSlots*bucketsPerChunk
	// maxChunks is the most that an Index can have room for. A slot is overwritten long before its serial number comes again.
	maxChunks = 1 << (serialBits - 3)
)

// Index remembers the latest chunks that it was given. The zero value has no room. It is safe for concurrent use.
type Index struct {
	mu sync.RWMutex
	// room is how long the ring may grow: zero, or a power of two.
	room int
	// ring has each chunk at its serial number. count is the next of those, and kept how many before it the ring has.
	ring        []indexed
	count, kept uint64
	table       []bucket
}

// Limit gives the index at most so much memory, and returns what it takes now. If it must shrink, it keeps the latest chunks.
func (x *Index) Limit(bytes int64) int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.room = 1 << bits.Len64(uint64(min(bytes/int64(bytesPerChunk), maxChunks))) >> 1
	if len(x.ring) > x.room {
		x.resize(x.room)
	}
	return int64(len(x.ring) * bytesPerChunk)
}

type indexed struct {
	name   chunk.Name
	backup record.Key
}

type bucket [bucketSlots]uint64

// Add indexes a chunk that a backup has brought, unless that was done lately.
func (x *Index) Add(c chunk.Chunk, backup record.Key) {
	var room [64]uint64
	keys := keysOf(room[:0], c.Data)
	if len(keys) < leastCells {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	// Beyond half, full buckets begin to drop the oldest chunks' keys.
	if 2*x.kept >= uint64(len(x.ring)) && len(x.ring) < x.room {
		x.resize(min(max(2*len(x.ring), firstChunks), x.room))
	}
	if x.room == 0 || slices.ContainsFunc(keys[:leastCells], func(key uint64) bool { return x.hasLately(key, c.Name) }) {
		return
	}
	serial := x.count
	x.ring[serial%uint64(len(x.ring))] = indexed{c.Name, backup}
	x.count, x.kept = x.count+1, min(x.kept+1, uint64(len(x.ring)))
	for _, key := range keys {
		x.put(key<<serialBits | serial&serialMask)
	}
}

func (x *Index) bucketOf(key uint64) *bucket { return &x.table[key&uint64(len(x.table)-1)] }

// age returns how many chunks have come since that of a slot. It is forgotten once that is kept or more.
func (x *Index) age(slot uint64) uint64 {
	if slot == 0 {
		return serialMask
	}
	return (x.count - 1 - slot) & serialMask
}

func (x *Index) at(age uint64) *indexed { return &x.ring[(x.count-1-age)%uint64(len(x.ring))] }

// hasLately reports whether the chunk is indexed under that key, and is not about to be forgotten.
func (x *Index) hasLately(key uint64, name chunk.Name) bool {
	return slices.ContainsFunc(x.bucketOf(key)[:], func(slot uint64) bool {
		return slot>>serialBits == key && x.age(slot) < min(x.kept, uint64(x.room/2)) && x.at(x.age(slot)).name == name
	})
}

// put replaces the oldest slot of a bucket, or the oldest with the same key if those are enough.
func (x *Index) put(slot uint64) {
	b := x.bucketOf(slot >> serialBits)
	oldest, oldestCopy, copies := 0, 0, 0
	for i, other := range b {
		if other == slot {
			return
		}
		if x.age(other) > x.age(b[oldest]) {
			oldest = i
		}
		if other>>serialBits == slot>>serialBits {
			if copies++; copies == 1 || x.age(other) > x.age(b[oldestCopy]) {
				oldestCopy = i
			}
		}
	}
	if copies >= mostCopies {
		oldest = oldestCopy
	}
	b[oldest] = slot
}

func (x *Index) resize(size int) {
	ring, old := make([]indexed, size), x.table
	x.kept = min(x.kept, uint64(size))
	for age := range x.kept {
		ring[(x.count-1-age)%uint64(size)] = *x.at(age)
	}
	x.ring, x.table = ring, make([]bucket, bucketsPerChunk*size)
	for i := range old {
		for _, slot := range old[i] {
			if x.age(slot) < x.kept {
				x.put(slot)
			}
		}
	}
}

// Match is a chunk that has some of a query's anchors.
type Match struct {
	_      struct{} `cbor:",toarray"`
	Name   chunk.Name
	Backup record.Key
	// Serial is near for chunks that came together, and so lie together.
	Serial uint64
	// Probes are the places of those anchors in the query, in order.
	Probes []int32
}

// Find returns the chunks that have any of the probes.
func (x *Index) Find(probes []byte) (found []Match) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	byAge := map[uint64]int{}
	for i := 0; len(probes) >= keySize && len(x.table) > 0; i, probes = i+1, probes[keySize:] {
		var key uint64
		for j, b := range probes[:keySize] {
			key |= uint64(b) << (8 * j)
		}
		for _, slot := range x.bucketOf(key) {
			if slot>>serialBits != key || x.age(slot) >= x.kept {
				continue
			}
			age := x.age(slot)
			at, known := byAge[age]
			if !known {
				at, byAge[age] = len(found), len(found)
				found = append(found, Match{Name: x.at(age).name, Backup: x.at(age).backup, Serial: x.count - 1 - age})
			}
			found[at].Probes = append(found[at].Probes, int32(i))
		}
	}
	return found
}
