package consensus

import (
	"iter"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/site/follow"
)

const (
	hotBytes  = 16 << 20
	hotShards = 64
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
	// On a busy machine a reader may lose its processor while it holds a lock. With one for all rows, the applier waited a fifth of its time.
	shards [hotShards]hotShard
	floors floors
	tables smallTables
}

type hotShard struct {
	mu   sync.Mutex
	rows recent.Map[string, hotRow]
}

func (h *hotRows) shardOf(key string) *hotShard { return &h.shards[xxhash.Sum64String(key)%hotShards] }

// hotRow is a key's value, or its absence, at every position from since on.
type hotRow struct {
	value  []byte
	exists bool
	since  Position
}

// get returns the row of key in the state at a position, if it is known.
func (h *hotRows) get(key string, at Position) (hotRow, bool) {
	if key < h.floors.at(key, at).key {
		return hotRow{}, true
	}
	s := h.shardOf(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	row, ok := s.rows.Get(key)
	return row, ok && row.since <= at
}

func (h *hotRows) put(key string, row hotRow) {
	if len(row.value) > maxHotValue {
		row = hotRow{since: ^Position(0)} // It hides the old value, and matches no position.
	}
	s := h.shardOf(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows.Limit = hotBytes / hotShards
	s.rows.Put(key, row, int64(len(key)+len(row.value)+hotRowCost))
}

// clear must precede any change to the state that is not an entry's.
func (h *hotRows) clear() {
	for i := range h.shards {
		s := &h.shards[i]
		s.mu.Lock()
		s.rows.Clear()
		s.mu.Unlock()
	}
	h.floors.clear()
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
	if row, ok := s.hot.get(string(key), s.at); ok {
		return row.value, row.exists
	}
	return s.reader.Get(key)
}

func (s stateAt) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return s.hot.tables.scan(s.reader, s.hot.floors.at(string(lo), s.at), s.at, lo, hi)
}
