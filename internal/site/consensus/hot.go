package consensus

import (
	"bytes"
	"iter"
	"sync"

	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/site/follow"
)

const (
	hotBytes = 16 << 20
	// maxHotValue keeps one large value from pushing out many small ones.
	maxHotValue = 16 << 10
	hotRowCost  = 128
)

// hotRows holds the rows that entries have lately read or written. Most reads
// of the state are of those, and a map is many times quicker than Pebble.
//
// Only the applier adds to it, and it notes an entry's writes before it commits
// them. So no snapshot holds a later write to a row than the one noted here.
type hotRows struct {
	mu   sync.Mutex
	rows recent.Map[string, hotRow]

	tables smallTables
}

// hotRow is a key's value, or its absence, at every position from since on.
type hotRow struct {
	value  []byte
	exists bool
	since  Position
}

// get returns the row of key in the state at a position, if it is known.
func (h *hotRows) get(key []byte, at Position) (hotRow, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	row, ok := h.rows.Get(string(key))
	return row, ok && row.since <= at
}

func (h *hotRows) put(key string, row hotRow) {
	if len(row.value) > maxHotValue {
		row = hotRow{since: ^Position(0)} // It hides the old value, and matches no position.
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rows.Put(key, row, int64(len(key)+len(row.value)+hotRowCost))
}

// clear must precede any change to the state that is not an entry's.
func (h *hotRows) clear() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rows.Clear()
	h.tables.clear()
}

// stateAt reads a snapshot of the state at a known position.
type stateAt struct {
	reader
	hot  *hotRows
	at   Position
	feed *follow.Feed
}

// Feed implements follow.Reader.
func (s stateAt) Feed() (*follow.Feed, uint64) { return s.feed, s.at }

func (s stateAt) Get(key []byte) ([]byte, bool) {
	if row, ok := s.hot.get(key, s.at); ok {
		return row.value, row.exists
	}
	return s.reader.Get(key)
}

func (s stateAt) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return s.hot.tables.scan(s.reader, s.at, lo, hi)
}

// Scan implements kv.Reader.
func (t tx) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		rows := t.hot.tables.scan(t.reader, t.before, lo, hi)
		if len(lo) <= tableBound && len(hi) <= tableBound && t.touched.within(bounds{string(lo), string(hi)}) {
			rows = t.reader.Scan(lo, hi)
		}
		rows(yield)
	}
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

// Get implements kv.Reader.
func (t tx) Get(key []byte) ([]byte, bool) {
	row, known := t.written[string(key)]
	if !known {
		row, known = t.hot.get(key, t.before)
	}
	if !known {
		value, exists := reader{t.disk.db}.Get(key) // The batch has nothing of it.
		row = hotRow{value: value[:len(value):len(value)], exists: exists, since: t.before}
		t.hot.put(string(key), row)
	}
	return row.value, row.exists
}

// Set implements kv.Tx.
func (t tx) Set(key, value []byte) {
	must(t.batch.Set(stateKey(key), value, nil))
	t.touched.note(key)
	t.written[string(key)] = hotRow{value: bytes.Clone(value)[:len(value):len(value)], exists: true}
}

// Delete implements kv.Tx.
func (t tx) Delete(key []byte) {
	must(t.batch.Delete(stateKey(key), nil))
	t.touched.note(key)
	t.written[string(key)] = hotRow{}
}
