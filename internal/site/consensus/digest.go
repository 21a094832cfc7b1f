package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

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

// digestOf reads a whole state, on all processors. Nothing may write to it meanwhile.
func digestOf(db *pebble.DB) digest {
	var sum atomic.Uint64
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	cuts := stateCuts(db, 0)
	for i := range len(cuts) - 1 {
		readers.Go(func() error {
			part, err := sumRows(db, cuts[i], cuts[i+1])
			sum.Add(part)
			return err
		})
	}
	must(readers.Wait())
	return digest{At: appliedOf(reader{db}).Index, Sum: sum.Load()}
}

// partBytes is about how much of a state's files each of its Parts has.
const partBytes = 8 << 20

// stateCuts returns ascending keys, from stateStart to stateEnd, that cut the state where its files begin, at least so many bytes apart.
func stateCuts(db *pebble.DB, apart uint64) [][]byte {
	levels, err := db.SSTables()
	must(err)
	files := slices.Concat(levels...)
	slices.SortFunc(files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	cuts, size := [][]byte{[]byte(stateStart)}, uint64(0)
	for _, file := range files {
		if first := file.Smallest.UserKey; size >= apart && bytes.Compare(first, cuts[len(cuts)-1]) > 0 && string(first) < stateEnd {
			cuts, size = append(cuts, first), 0
		}
		size += file.Size
	}
	return append(cuts, []byte(stateEnd))
}

// Parts returns all rows of a state that Look has shown, in ascending parts that can be read at the same time. Each row is valid only until the next.
func (g *Group) Parts(r kv.Reader) (parts []iter.Seq2[[]byte, []byte]) {
	cuts := stateCuts(g.disk.db, partBytes)
	for i := range len(cuts) - 1 {
		parts = append(parts, func(yield func(key, value []byte) bool) { must(lendRows(r.(stateAt).from, cuts[i], cuts[i+1], yield)) })
	}
	return parts
}

func sumRows(db *pebble.DB, lo, hi []byte) (sum uint64, err error) {
	err = lendRows(db, lo, hi, func(key, value []byte) bool {
		sum += hashRow(key, value)
		return true
	})
	return sum, err
}

// lendRows is a scan that copies nothing.
func lendRows(from pebble.Reader, lo, hi []byte, yield func(key, value []byte) bool) error {
	it, err := from.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.NextPrefix() {
		value, err := it.ValueAndErr()
		if err != nil || !yield(it.Key(), value) {
			return errors.Join(err, it.Close())
		}
	}
	return it.Close()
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
		current = digestOf(d.db)
		must(d.db.Set([]byte(digestKey), kv.Encode(current), pebble.NoSync))
	}
	d.digests.add(current)
}
