package consensus

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// tx is a kv.Tx over the replicated state. An entry sets many rows again and again, and Pebble
// keeps every version. So a tx gives it only each row's last value, and those in order.
type tx struct {
	disk *disk
	hot  *hotRows
	// before is the position of the state that it started from.
	before  Position
	written map[string]hotRow
	touched touchedTables

	// scanned lays written rows over the state for scans, and is never committed. It lacks
	// the last writes of the keys in unscanned, where they are filed by their first scanGroup bytes.
	scanned   *pebble.Batch
	unscanned map[string][]string
}

// scanGroup is how many bytes of a key name its owner and its table.
const scanGroup = 2

func (d *disk) begin(before Position) tx {
	return tx{
		disk: d, hot: &d.hot, before: before, written: map[string]hotRow{}, touched: touchedTables{map[string]bool{}, map[bounds]bool{}},
		scanned: d.db.NewIndexedBatch(), unscanned: map[string][]string{},
	}
}

// Get implements kv.Reader.
func (t tx) Get(key []byte) ([]byte, bool) {
	row, known := t.written[string(key)]
	if !known {
		row, known = t.hot.get(key, t.before)
	}
	if !known {
		value, exists := reader{t.disk.db}.Get(key)
		row = hotRow{value: slices.Clip(value), exists: exists, since: t.before}
		t.hot.put(string(key), row)
	}
	return row.value, row.exists
}

// Set implements kv.Tx.
func (t tx) Set(key, value []byte) {
	t.write(key, hotRow{value: slices.Clip(bytes.Clone(value)), exists: true})
}

// Delete implements kv.Tx.
func (t tx) Delete(key []byte) { t.write(key, hotRow{}) }

func (t tx) write(key []byte, row hotRow) {
	name := string(stateKey(key))
	group := name[:min(len(name), scanGroup)]
	t.touched.note(key)
	t.written[name], t.unscanned[group] = row, append(t.unscanned[group], name)
}

// Scan implements kv.Reader.
func (t tx) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if len(lo) > 0 && len(lo) <= tableBound && hi != nil && len(hi) <= tableBound && !t.touched.within(bounds{string(lo), string(hi)}) {
			t.hot.tables.scan(reader{t.disk.db}, t.before, lo, hi)(yield)
		} else {
			t.showWrites(lo, hi).Scan(lo, hi)(yield)
		}
	}
}

// ScanBack implements kv.Reader.
func (t tx) ScanBack(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.showWrites(lo, hi).ScanBack(lo, hi)(yield) }
}

// showWrites returns a reader that has all the writes between two bounds.
func (t tx) showWrites(lo, hi []byte) reader {
	for group, keys := range t.unscanned {
		if group >= string(lo[:min(len(lo), scanGroup)]) && (hi == nil || group < string(hi)) {
			t.addTo(t.scanned, keys)
			delete(t.unscanned, group)
		}
	}
	return reader{t.scanned}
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
func (t tx) discard() { must(t.scanned.Close()) }

// commit makes the writes the state at a position.
func (t tx) commit(at Position) {
	defer t.discard()
	keys, batch := slices.Sorted(maps.Keys(t.written)), t.disk.db.NewBatch()
	t.writeDigest(batch, keys, at)
	t.addTo(batch, keys)
	for key, row := range t.written {
		row.since = at
		t.hot.put(key, row)
	}
	t.hot.tables.note(t.written, at)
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
