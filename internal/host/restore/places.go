package restore

import (
	"encoding/binary"
	"os"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// spool is a stretch of bytes whose start is in memory, and whose rest is in a temporary file.
// What was never written, or could not be, reads as zeros. No read or write may cross from the one into the other.
type spool struct {
	memory []byte
	file   *os.File
}

func (s *spool) read(p []byte, at uint64) {
	n := 0
	if at < uint64(len(s.memory)) {
		n = copy(p, s.memory[at:])
	} else if s.file != nil {
		n, _ = s.file.ReadAt(p, int64(at))
	}
	clear(p[n:])
}

func (s *spool) write(p []byte, at uint64) {
	if at < uint64(len(s.memory)) {
		copy(s.memory[at:], p)
		return
	}
	if s.file == nil {
		if s.file, _ = os.CreateTemp("", "meshvault-places-"); s.file == nil {
			return
		}
		_ = os.Remove(s.file.Name()) // Windows refuses until it is closed.
	}
	_, _ = s.file.WriteAt(p, int64(at))
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
	}
	*s = spool{}
}

// place is where a chunk was seen. Its user gives file a meaning.
type place struct{ file, offset uint64 }

const (
	// A slot has the start of a chunk's name, and a place.
	slotSize, bucketSize = 24, 512
	// A level is full with bucketLoad chunks for each bucket. About one chunk in 10,000 then finds its bucket full.
	bucketLoad = 10
	// The first level is in memory. With mostFirstBuckets it takes 8 MiB, and holds the chunks of 10 GB.
	mostFirstBuckets = 1 << 14
)

// places is a hash table from chunks to places, in bounded memory. It may forget a chunk, or confuse two, so what is read at
// a place must be hashed. In return a full temporary folder fails no restore. It grows by levels, each four times the last.
type places struct {
	mu     sync.RWMutex
	slots  spool
	levels []level
	// room is how many more chunks the last level takes.
	room uint64
}

type level struct{ start, buckets uint64 }

// newPlaces returns a table that holds so many chunks in memory, if it can.
func newPlaces(chunks uint64) *places {
	buckets := min(chunks/bucketLoad+1, mostFirstBuckets)
	return &places{slots: spool{memory: make([]byte, buckets*bucketSize)}, levels: []level{{0, buckets}}, room: buckets * bucketLoad}
}

// find returns the address of the chunk's slot, or else of a free one in the last level, or else nothing.
func (t *places) find(name chunk.Name) (at place, address uint64, found, free bool) {
	var bucket [bucketSize]byte
	key := binary.LittleEndian.Uint64(name[:]) | 1 // A free slot has zero.
	for _, l := range t.levels {
		address, free = l.start+binary.LittleEndian.Uint64(name[8:])%l.buckets*bucketSize, false
		t.slots.read(bucket[:], address)
		for slot := bucket[:]; len(slot) >= slotSize; slot, address = slot[slotSize:], address+slotSize {
			if has := binary.LittleEndian.Uint64(slot); has == key {
				return place{binary.LittleEndian.Uint64(slot[8:]), binary.LittleEndian.Uint64(slot[16:])}, address, true, false
			} else if free = has == 0; free {
				break
			}
		}
	}
	return place{}, address, false, free
}

func (t *places) get(name chunk.Name) (at place, found bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	at, _, found, _ = t.find(name)
	return at, found
}

func (t *places) put(name chunk.Name, at place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last := t.levels[len(t.levels)-1]; t.room == 0 {
		t.levels, t.room = append(t.levels, level{last.start + last.buckets*bucketSize, 4 * last.buckets}), 4*last.buckets*bucketLoad
	}
	_, address, found, free := t.find(name)
	if !found {
		t.room--
	}
	if found || free {
		var slot [slotSize]byte
		for i, word := range [...]uint64{binary.LittleEndian.Uint64(name[:]) | 1, at.file, at.offset} {
			binary.LittleEndian.PutUint64(slot[8*i:], word)
		}
		t.slots.write(slot[:], address)
	}
}

func (t *places) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slots.close()
}
