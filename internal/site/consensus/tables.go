package consensus

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/site/kv"
)

const (
	// A table is all keys between two bounds of up to tableBound bytes, so there are only as many as the code names.
	tableBound = 3
	// maxTableRows is the most rows of a table that is kept in memory.
	maxTableRows = 512
)

// smallTables holds the short tables that have been scanned, such as the pins and the sites. They are
// scanned after almost every entry, and Pebble steps over every row that they have had since its last flush.
//
// As with hotRows, the applier notes an entry's writes before it commits them.
type smallTables struct {
	mu     sync.Mutex
	tables map[bounds]table
	// noted is the last position whose writes have been.
	noted Position
}

type bounds struct{ lo, hi string }

func (b bounds) holds(key string) bool { return b.lo <= key && key < b.hi }

// table is the rows between two bounds, at every position from since on.
type table struct {
	rows  []row
	since Position
	// lent says that a reader may have the rows, so that a change needs a copy.
	lent bool
}

type row struct{ key, value []byte }

func isTable(lo, hi []byte) bool {
	return len(lo) > 0 && len(lo) <= tableBound && hi != nil && len(hi) <= tableBound
}

// scan is from.Scan, where from is the state at a position, and f is the floor of lo in that.
func (s *smallTables) scan(from kv.Reader, f floor, at Position, lo, hi []byte) iter.Seq2[[]byte, []byte] {
	if !isTable(lo, hi) {
		return from.Scan(f.above(lo), hi)
	}
	b := bounds{string(lo), string(hi)}
	return func(yield func(key, value []byte) bool) {
		if t, known := s.get(b); known && t.since <= at {
			for _, r := range t.rows {
				if !yield(r.key, r.value) {
					return
				}
			}
			return
		}
		found, small := table{since: at}, true
		for key, value := range from.Scan(f.above(lo), hi) {
			small = small && len(found.rows) < maxTableRows && len(value) <= maxHotValue
			if small {
				found.rows = append(found.rows, row{slices.Clip(key), slices.Clip(value)})
			}
			if !yield(key, value) {
				return
			}
		}
		if small {
			s.add(b, found)
		}
	}
}

func (s *smallTables) get(b bounds) (table, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, known := s.tables[b]
	if known && !t.lent {
		t.lent = true
		s.tables[b] = t
	}
	return t, known
}

// add keeps a table, unless an entry may have changed it since it was read.
func (s *smallTables) add(b bounds, t table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.noted > t.since {
		return
	}
	if s.tables == nil {
		s.tables = map[bounds]table{}
	}
	s.tables[b] = t
}

// note brings the tables up to date with the writes of the entry at a position. keys are those of written, in order.
func (s *smallTables) note(keys []string, written map[string]hotRow, at Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noted = at
	for b, t := range s.tables {
		small := true
		first, _ := slices.BinarySearch(keys, b.lo)
		for _, key := range keys[first:] {
			if !b.holds(key) || !small {
				break
			}
			w := written[key]
			if t.lent {
				t.rows = slices.Clone(t.rows)
			}
			t = table{rows: withWrite(t.rows, []byte(key), w), since: at}
			small = small && len(w.value) <= maxHotValue
		}
		if small && len(t.rows) <= maxTableRows {
			s.tables[b] = t
		} else {
			delete(s.tables, b)
		}
	}
}

func withWrite(rows []row, key []byte, w hotRow) []row {
	i, found := slices.BinarySearchFunc(rows, key, func(r row, key []byte) int { return bytes.Compare(r.key, key) })
	if found {
		rows = slices.Delete(rows, i, i+1)
	}
	if w.exists {
		rows = slices.Insert(rows, i, row{slices.Clip(key), w.value})
	}
	return rows
}

// clear must precede any change to the state that is not an entry's. No table is kept until the next entry.
func (s *smallTables) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tables, s.noted = nil, math.MaxUint64
}
