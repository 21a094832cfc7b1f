package consensus

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// A row that is not in memory takes longer to read than the rules take to change it. So a large entry has its rows read ahead, on another core.

// Ahead is for kv.Ahead.
func (t tx) Ahead(read func(kv.Scout)) {
	t.ahead.Go(func() {
		rows := &scout{hot: t.hot, at: t.before, empty: t.empty, stored: seeker{from: t.disk.db}}
		defer rows.stored.close()
		defer func() { _ = recover() }() // A row that does not decode stops the applier itself, with the entry's position.
		read(rows)
	})
}

// scout reads rows of the state at a position into memory. The state must stay there meanwhile.
type scout struct {
	hot    *hotRows
	at     Position
	stored seeker
	empty  *sync.Map
}

// Get calls a row absent if it can't be read. The tx meets that error itself, if it needs the row.
func (s *scout) Get(key []byte) ([]byte, bool) {
	row, known := s.hot.get(string(key), s.at)
	if !known {
		value, exists, err := s.stored.peek(key)
		if err != nil {
			return nil, false
		}
		row = hotRow{value: slices.Clip(bytes.Clone(value)), exists: exists, since: s.at}
		s.hot.put(string(key), row)
	}
	return row.value, row.exists
}

// Probe notes a range in which the state has no row. The tx then scans only its own writes there.
func (s *scout) Probe(lo, hi []byte) {
	for range s.stored.Scan(s.hot.floors.at(string(lo), s.at).above(lo), hi) {
		return
	}
	if len(hi) > 0 {
		s.empty.Store(bounds{string(lo), string(hi)}, true)
	}
}

// batchOnly reads a batch without the state under it.
type batchOnly struct{ *pebble.Batch }

func (b batchOnly) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	return b.NewBatchOnlyIter(context.Background(), o)
}
