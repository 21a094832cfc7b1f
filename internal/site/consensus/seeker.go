package consensus

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// seeker is a reader for one goroutine that keeps its iterators, and with them its place in each of Pebble's files.
// It may miss whatever is committed after its first read. Unlike Pebble's Get, it uses the filters of the last level, which has most rows.
type seeker struct {
	from   pebble.Reader
	lookup *pebble.Iterator
	// scanners has one for each table that has been scanned, unless that is in use.
	scanners map[tableName]*pebble.Iterator
}

// peek is Get, but the value is valid only until the next call.
func (s *seeker) peek(key []byte) (value []byte, exists bool, err error) {
	if s.lookup == nil {
		if s.lookup, err = s.from.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, false, err
		}
	}
	if !s.lookup.SeekPrefixGE(key) {
		return nil, false, s.lookup.Error()
	}
	value, err = s.lookup.ValueAndErr()
	return value, true, err
}

func (s *seeker) Get(key []byte) ([]byte, bool) {
	value, exists, err := s.peek(key)
	must(err)
	return bytes.Clone(value), exists
}

func (s *seeker) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] { return scan(s, lo, hi, forwards) }

func (s *seeker) ScanBack(lo, hi []byte) iter.Seq2[[]byte, []byte] { return scan(s, lo, hi, backwards) }

func (s *seeker) open(lo, hi []byte) (*pebble.Iterator, func()) {
	name, _ := nameOf(lo)
	it, options := s.scanners[name], &pebble.IterOptions{LowerBound: lo, UpperBound: hi}
	if delete(s.scanners, name); it != nil {
		it.SetOptions(options) // That also shows it what has been added to a batch.
	} else {
		var err error
		it, err = s.from.NewIter(options)
		must(err)
	}
	return it, func() {
		if it.Error() != nil || s.scanners[name] != nil {
			must(it.Close())
			return
		}
		if s.scanners == nil {
			s.scanners = map[tableName]*pebble.Iterator{}
		}
		s.scanners[name] = it
	}
}

// close may be repeated. Each read has reported its own error.
func (s *seeker) close() {
	if s.lookup != nil {
		_ = s.lookup.Close()
	}
	for _, it := range s.scanners {
		_ = it.Close()
	}
	s.lookup, s.scanners = nil, nil
}
