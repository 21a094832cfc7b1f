package consensus

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// tx is a kv.Tx over the replicated state. An entry sets many rows again and again, and Pebble
// keeps every version. So a tx gives it only each row's last value, and those in order.
type tx struct {
	disk *disk
	hot  *hotRows
	// before is the position of the state that it started from.
	before  Position
	written map[string]hotRow
	// read has the rows of that state that Get has returned. Some are read for each record, and many are then written.
	read    map[string]hotRow
	touched touchedTables
	// least has the least key that has been set in each table.
	least map[string]string
	// old has the hashes that some of the written rows had before, or zero if they are new. The digest need not read those again.
	old map[string]uint64
	// yielded is the last row of a scan.
	yielded *row

	// scanned lays written rows over the state for scans, and is never committed. It lacks
	// the last writes of the keys in unscanned, where they are filed by their first scanGroup bytes.
	scanned   *pebble.Batch
	unscanned map[string][]string
	// stored reads the state, overlaid reads scanned, and own reads only the writes in that.
	stored, overlaid, own *seeker
	// ahead has the goroutines that read ahead, and empty the bounds between which they have found no row.
	ahead *sync.WaitGroup
	empty *sync.Map
}

// scanGroup is how many bytes of a key name its owner and its table.
const scanGroup = 2

func (d *disk) begin(before Position) tx {
	scanned := d.db.NewIndexedBatch()
	return tx{
		disk: d, hot: &d.hot, before: before, written: map[string]hotRow{}, touched: touchedTables{map[string]bool{}, map[bounds]bool{}},
		least: map[string]string{}, scanned: scanned, unscanned: map[string][]string{}, stored: &seeker{from: d.db}, overlaid: &seeker{from: scanned},
		own: &seeker{from: batchOnly{scanned}}, ahead: new(sync.WaitGroup), empty: new(sync.Map), old: map[string]uint64{}, yielded: new(row),
		read: map[string]hotRow{},
	}
}

// Get implements kv.Reader.
func (t tx) Get(key []byte) ([]byte, bool) {
	row, known := t.written[string(key)]
	if !known {
		row, known = t.read[string(key)]
	}
	if !known {
		name := string(key)
		row = t.readBefore(name, key)
		t.read[name] = row
	}
	return row.value, row.exists
}

// readBefore returns a row of the state that the tx began with. name is the key.
func (t tx) readBefore(name string, key []byte) hotRow {
	if row, known := t.hot.get(name, t.before); known {
		return row
	}
	if name < t.findFloor(name).key {
		return hotRow{}
	}
	value, exists := t.stored.Get(key)
	row := hotRow{value: slices.Clip(value), exists: exists, since: t.before}
	t.hot.put(name, row)
	return row
}

// Set implements kv.Tx.
func (t tx) Set(key, value []byte) {
	t.write(key, hotRow{value: slices.Clip(bytes.Clone(value)), exists: true})
}

// Insert implements kv.Inserter.
func (t tx) Insert(key, value []byte) {
	if _, again := t.written[string(key)]; !again {
		t.old[string(key)] = 0
	}
	t.Set(key, value)
}

// Delete implements kv.Tx.
func (t tx) Delete(key []byte) { t.write(key, hotRow{}) }

func (t tx) write(key []byte, row hotRow) {
	name := string(stateKey(key))
	group := name[:min(len(name), scanGroup)]
	t.touched.note(key)
	if least, has := t.least[group]; row.exists && (!has || name < least) {
		t.least[group] = name
	}
	if _, again := t.written[name]; !again && bytes.Equal(key, t.yielded.key) {
		t.old[name] = hashRow(key, t.yielded.value)
	}
	t.written[name], t.unscanned[group] = row, append(t.unscanned[group], name)
}

// Scan implements kv.Reader.
func (t tx) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(show func(key, value []byte) bool) {
		yield := func(key, value []byte) bool {
			*t.yielded = row{key, value}
			return show(key, value)
		}
		if isTable(lo, hi) && !t.touched.within(bounds{string(lo), string(hi)}) {
			t.hot.tables.scan(t.stored, t.findFloor(string(lo)), t.before, lo, hi)(yield)
		} else {
			t.showWrites(lo, hi).Scan(t.firstKey(lo), hi)(yield)
		}
	}
}

// firstKey returns a key from lo on, before which the tx has no row that is not also before lo.
func (t tx) firstKey(lo []byte) []byte {
	f := t.findFloor(string(lo))
	if least, has := t.least[string(lo[:min(len(lo), scanGroup)])]; has {
		f.key = min(f.key, least)
	}
	return f.above(lo)
}

// ScanBack implements kv.Reader.
func (t tx) ScanBack(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.showWrites(lo, hi).ScanBack(t.firstKey(lo), hi)(yield) }
}

// showWrites returns a reader that has all the writes between two bounds.
func (t tx) showWrites(lo, hi []byte) *seeker {
	for group, keys := range t.unscanned {
		if group >= string(lo[:min(len(lo), scanGroup)]) && (hi == nil || group < string(hi)) {
			t.addTo(t.scanned, keys)
			delete(t.unscanned, group)
		}
	}
	if _, empty := t.empty.Load(bounds{string(lo), string(hi)}); empty {
		return t.own
	}
	return t.overlaid
}

func (t tx) addTo(batch *pebble.Batch, keys []string) {
	for _, key := range keys {
		if row := t.written[key]; row.exists {
			must(batch.Set([]byte(key), row.value, nil))
		} else {
			must(batch.Delete([]byte(key), nil))
		}
	}
}

// discard ends a tx without its writes.
func (t tx) discard() {
	t.endReads()
	must(t.scanned.Close())
}

// endReads lets go of Pebble's files. It may be repeated.
func (t tx) endReads() {
	t.ahead.Wait()
	t.stored.close()
	t.overlaid.close()
	t.own.close()
}

// commit makes the writes the state at a position.
func (t tx) commit(at Position) {
	defer t.discard()
	t.ahead.Wait() // It would put old rows in place of the new.
	keys, batch := slices.Sorted(maps.Keys(t.written)), t.disk.db.NewBatch()
	next := digest{At: at, Sum: t.disk.digests.latest().Sum + t.settleRows(keys, at, func() { t.addTo(batch, keys) })}
	must(batch.Set([]byte(digestKey), kv.Encode(next), nil))
	t.disk.digests.add(next)
	t.hot.tables.note(keys, t.written, at)
	commit(batch, pebble.NoSync)
}

// touchedTables knows which tables an entry has written to. An entry may write and scan thousands of times.
type touchedTables struct {
	// starts has the first tableBound bytes of each key, which decide whether a table holds it.
	starts map[string]bool
	// asked has the answer for each table that has been scanned.
	asked map[bounds]bool
}

func (t touchedTables) note(key []byte) {
	start := key[:min(len(key), tableBound)]
	if t.starts[string(start)] {
		return
	}
	t.starts[string(start)] = true
	for b, touched := range t.asked {
		if !touched && b.holds(string(start)) {
			t.asked[b] = true
		}
	}
}

func (t touchedTables) within(b bounds) bool {
	touched, asked := t.asked[b]
	if !asked {
		for start := range t.starts {
			touched = touched || b.holds(start)
		}
		t.asked[b] = touched
	}
	return touched
}
