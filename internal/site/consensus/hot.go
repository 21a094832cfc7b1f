package consensus

import (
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
	mu     sync.Mutex
	rows   recent.Map[string, hotRow]
	floors map[tableName]floor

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
	if string(key) < h.floorOf(key, at).key {
		return hotRow{}, true
	}
	row, ok := h.rows.Get(string(key))
	return row, ok && row.since <= at
}

func (h *hotRows) put(key string, row hotRow) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.keep(key, row)
}

// note takes the writes of the entry at a position.
func (h *hotRows) note(written map[string]hotRow, at Position) {
	for key, row := range written {
		row.since = at
		h.mu.Lock()
		h.keep(key, row)
		h.lowerFloor(key, row.exists)
		h.mu.Unlock()
	}
}

// keep needs the mutex.
func (h *hotRows) keep(key string, row hotRow) {
	if len(row.value) > maxHotValue {
		row = hotRow{since: ^Position(0)} // It hides the old value, and matches no position.
	}
	h.rows.Put(key, row, int64(len(key)+len(row.value)+hotRowCost))
}

// clear must precede any change to the state that is not an entry's.
func (h *hotRows) clear() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rows.Clear()
	h.floors = nil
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
	return s.hot.tables.scan(s.reader, s.hot.floorAt(lo, s.at), s.at, lo, hi)
}
