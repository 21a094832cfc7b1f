// Package followtest has a state in memory that can be followed, and that counts the rows which are read.
package followtest

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// State is a kv.Tx and a follow.Reader. All that is written between two calls of Feed counts as one entry.
type State struct {
	// Plain is the same state without a feed, so that a table reads all of it.
	Plain *kv.Memory
	Reads atomic.Int64

	feed    *follow.Feed
	at      uint64
	written []string
}

// New returns an empty state.
func New() *State { return &State{Plain: kv.NewMemory(), feed: follow.NewFeed(0)} }

// Feed implements follow.Reader.
func (s *State) Feed() (*follow.Feed, uint64) {
	if len(s.written) > 0 {
		s.at++
		s.feed.Note(s.Plain, slices.Values(s.written), s.at)
		s.written = nil
	}
	return s.feed, s.at
}

// Set implements kv.Tx.
func (s *State) Set(key, value []byte) {
	s.written = append(s.written, string(key))
	s.Plain.Set(key, value)
}

// Delete implements kv.Tx.
func (s *State) Delete(key []byte) {
	s.written = append(s.written, string(key))
	s.Plain.Delete(key)
}

// Get implements kv.Reader.
func (s *State) Get(key []byte) ([]byte, bool) {
	s.Reads.Add(1)
	return s.Plain.Get(key)
}

// Scan implements kv.Reader.
func (s *State) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] { return s.count(s.Plain.Scan(lo, hi)) }

// ScanBack implements kv.Reader.
func (s *State) ScanBack(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return s.count(s.Plain.ScanBack(lo, hi))
}

func (s *State) count(rows iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range rows {
			if s.Reads.Add(1); !yield(key, value) {
				return
			}
		}
	}
}
