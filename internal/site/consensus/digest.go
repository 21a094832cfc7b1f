package consensus

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// keptDigests is how many of its last digests a member can show to the others.
const keptDigests = 4096

// digest is the sum of the hashes of all rows of the state at a position. Each entry updates it
// in the batch that has the entry's writes. So rows that are later lost, or come back, no longer add up to it.
// See journal/whole-state.md.
type digest struct {
	At  Position
	Sum uint64
}

// digests are those of a member's latest states.
type digests struct {
	mu     sync.Mutex
	last   digest
	recent [keptDigests]digest
}

func (d *digests) add(next digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last, d.recent[next.At%keptDigests] = next, next
}

func (d *digests) latest() digest {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last
}

// at returns the digest at a position, or one at another position if that is not known.
func (d *digests) at(position Position) digest {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.recent[position%keptDigests]
}

func hashRow(key, value []byte) uint64 {
	var hashes [16]byte
	binary.BigEndian.PutUint64(hashes[:], xxhash.Sum64(key))
	binary.BigEndian.PutUint64(hashes[8:], xxhash.Sum64(value))
	return xxhash.Sum64(hashes[:])
}

// digestOf reads a whole state.
func digestOf(state reader) digest {
	d := digest{At: appliedOf(state).Index}
	for key, value := range state.Scan(nil, nil) {
		d.Sum += hashRow(key, value)
	}
	return d
}

// storedDigest returns the digest that was written with a state. A state that has just been
// received has none, nor has one that release 0.4 stored.
func storedDigest(state reader) (digest, bool) {
	d, stored := kv.Load[digest](state, []byte(digestKey))
	return d, stored && d.At == appliedOf(state).Index
}

// matchStored fails if a state, whose rows add up to d, was written with another digest.
func (d digest) matchStored(state reader) error {
	if stored, known := storedDigest(state); known && stored != d {
		return fmt.Errorf("its rows are not those that it had at position %d", d.At)
	}
	return nil
}

// loadDigest takes up the digest of the state on the disk. No entry may be applied meanwhile.
func (d *disk) loadDigest() {
	current, stored := storedDigest(reader{d.db})
	if !stored {
		current = digestOf(reader{d.db})
		must(d.db.Set([]byte(digestKey), kv.Encode(current), pebble.NoSync))
	}
	d.digests.add(current)
}

// writeDigest adds to the batch the digest of the state that it leads to.
func (t tx) writeDigest(at Position) {
	next := digest{At: at, Sum: t.disk.digests.latest().Sum}
	before := stateAt{reader: reader{t.disk.db}, hot: t.hot, at: t.before}
	for key, row := range t.written {
		if old, existed := before.Get([]byte(key)); existed {
			next.Sum -= hashRow([]byte(key), old)
		}
		if row.exists {
			next.Sum += hashRow([]byte(key), row.value)
		}
	}
	must(t.batch.Set([]byte(digestKey), kv.Encode(next), nil))
	t.disk.digests.add(next)
}
