package cache

import (
	"cmp"
	"os"
	"slices"
	"sync"
)

// maxHeld bounds the bytes of a draft that stay in memory because its file refused them.
const maxHeld = 64 << 20

// draftStore holds the bytes of a draft. A backup reads them back, so if the file is
// missing or its disk is full, memory takes over.
type draftStore struct {
	// file may be nil.
	file *os.File

	mu sync.Mutex
	// err is the first failure to write.
	err error
	// held has what the file refused, by offset. refused counts those bytes, also beyond maxHeld.
	held    map[int64][]byte
	refused int
}

// write stores whole frames. It is safe for concurrent use, also with ReadAt.
func (s *draftStore) write(frames []byte, offset int64) {
	_, err := s.file.WriteAt(frames, offset)
	if err == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err, s.refused = cmp.Or(s.err, err), s.refused+len(frames)
	if s.refused <= maxHeld {
		s.held[offset] = slices.Clone(frames)
	} else {
		clear(s.held)
	}
}

// ReadAt reads one frame.
func (s *draftStore) ReadAt(frame []byte, offset int64) (int, error) {
	s.mu.Lock()
	for start, frames := range s.held {
		if start <= offset && offset < start+int64(len(frames)) {
			s.mu.Unlock()
			return copy(frame, frames[offset-start:]), nil
		}
	}
	s.mu.Unlock()
	return s.file.ReadAt(frame, offset)
}

// Close does nothing, since the draft owns the file.
func (*draftStore) Close() error { return nil }
