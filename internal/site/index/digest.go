package index

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/site/index/partition"
)

const (
	// A filter is built with roomyBits for each name, and again when its names have about doubled.
	// That point differs by partition, or one night would pay for building them all.
	roomyBits = 32
	// Building reads the whole partition, so during a night a filter is widened instead: by
	// mostWidening, whenever it has gained widenLoad names for each block. At mostLoad it is built even then.
	mostWidening, widenLoad, mostLoad = 4, 4, 32
	// leastNames is what the smallest filter is built for.
	leastNames = 1024
	// maxNewcomers bounds the newcomers of all partitions, at 70 to 140 MB.
	maxNewcomers = 890_000
)

// A digest answers from memory what a night mostly asks of a partition: first for
// names that are new, and soon after for the same names again. Neither answer
// costs more in a larger database. It is never stored.
type digest struct {
	mu sync.Mutex
	// filter has every name in the database, or is nil.
	filter filter
	// names counts the entries that filter was given, and sizedFor is what it was built for.
	names, sizedFor int
	// load is how many names each block had taken when the filter got its size, and loaded what names was then.
	load, loaded int
	// widened says that the filter is larger than its names call for.
	widened bool
	// newcomers has names that filter lacked when they arrived, so the place is their
	// only one. A second copy replaces it by the zero Location.
	newcomers recent.Map[chunk.Name, Location]
	// next, while a filter is being built, gets the names that its scan can't see.
	next filter
}

type digests [partition.Count]digest

// size returns the bytes of the filters.
func (ds *digests) size() (bytes int64) {
	for p := range ds {
		ds[p].mu.Lock()
		bytes += int64(len(ds[p].filter)) * blockSize
		ds[p].mu.Unlock()
	}
	return bytes
}

// note must be given each batch before it is committed.
func (ds *digests) note(batch *pebble.Batch) {
	for entries := batch.Reader(); ; {
		kind, key, value, ok, _ := entries.Next() // Commit reports a malformed batch.
		if !ok {
			return
		}
		if kind == pebble.InternalKeyKindSet && key[0] == entryTag {
			name := (*chunk.Name)(key[1:])
			ds[partition.Of(name)].add(name, locationOf(key, value))
		}
	}
}

func (d *digest) add(name *chunk.Name, at Location) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next != nil {
		d.next.add(name)
	}
	if d.filter == nil {
		return
	}
	d.names++
	if d.filter.add(name) {
		d.newcomers.Put(*name, at, 1)
	} else if _, known := d.newcomers.Get(*name); known {
		d.newcomers.Put(*name, Location{}, 1)
	}
}

// recall returns a name's only location, or the zero one if it has none. If sure is
// false, the database must be asked.
func (d *digest) recall(name *chunk.Name) (only Location, sure bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.filter == nil || d.filter.lacks(name) {
		return Location{}, d.filter != nil
	}
	only, _ = d.newcomers.Get(*name)
	return only, only.Pack != 0
}

// forget is for a partition that has lost entries.
func (d *digest) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.filter, d.next = nil, nil
	d.newcomers.Clear()
}

// expect says how many names a partition that has no filter is likely to hold.
func (d *digest) expect(names int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.filter == nil {
		d.names = names
	}
}

// widen makes room in the filter, up to most bytes. It reports whether that puts off building it.
func (d *digest) widen(most int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.filter == nil || len(d.filter)*blockSize > most {
		return false
	}
	gained := (d.names - d.loaded) / len(d.filter)
	load := d.load + gained
	if load >= mostLoad {
		return load < 2*d.names/(most/blockSize) // Unless no filter of that size would do much better.
	}
	if factor := min(most/blockSize/len(d.filter), mostWidening); gained >= widenLoad && factor > 1 {
		d.filter, d.load, d.loaded, d.widened = d.filter.widened(factor), load, d.names, true
	}
	return true
}

// successor returns an empty filter for partition p if it has none, or that is too full or
// too large, and the names that it is for. The partition is one of held that share budget bytes.
func (d *digest) successor(p, held, budget int) (next filter, names int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.newcomers.Limit = int64(maxNewcomers / held)
	size, names, most := len(d.filter)*blockSize, max(d.names, leastNames), max(budget/held, blockSize)
	if size > 0 && size <= most && !d.widened && (d.names <= d.sizedFor*3/2+d.sizedFor*p/partition.Count || size > most*3/4) {
		return nil, 0
	}
	return newFilter(min(names*roomyBits/8, most)), names
}

// renew builds the filters that are due among some partitions from the database. writing is the
// lock under which batches are noted and committed. A busy node has that nearly all the
// time, so it is taken once for them all. Only one call may run at a time.
func (ds *digests) renew(db *pebble.DB, writing sync.Locker, held, budget int, partitions ...int) error {
	type renewal struct {
		p, names int
		next     filter
	}
	var due []renewal
	for _, p := range partitions {
		if next, names := ds[p].successor(p, held, budget); next != nil {
			due = append(due, renewal{p, names, next})
		}
	}
	if len(due) == 0 {
		return nil
	}
	writing.Lock()
	it, err := db.NewIter(nil)
	for i := 0; i < len(due) && err == nil; i++ {
		d := &ds[due[i].p]
		d.mu.Lock()
		d.names, d.next = 0, due[i].next
		d.mu.Unlock()
	}
	writing.Unlock()
	if err != nil {
		return err
	}
	for _, r := range due {
		it.SetBounds(partitionBounds(r.p))
		err = errors.Join(err, ds[r.p].refill(it, r.next, r.names))
	}
	return errors.Join(err, it.Close())
}

// refill gives next all the names of an iterator, and then makes it the filter, built for that many.
func (d *digest) refill(it *pebble.Iterator, next filter, names int) error {
	scanned := make([]chunk.Name, 0, 256)
	for more := it.First(); more; scanned = scanned[:0] {
		for ; more && len(scanned) < cap(scanned); more = it.Next() {
			scanned = append(scanned, chunk.Name(it.Key()[1:]))
		}
		d.mu.Lock()
		for i := range scanned {
			next.add(&scanned[i])
		}
		d.names += len(scanned)
		d.mu.Unlock()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if it.Error() == nil && d.next != nil {
		d.filter, d.sizedFor = next, names
		d.load, d.loaded, d.widened = d.names/len(next), d.names, false
	}
	d.next = nil
	return it.Error()
}
