package links

import (
	"encoding/binary"
	"hash/maphash"
	"os"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// buckets take 8 MiB. A search reads one record for each million in the file.
const buckets = 1 << 20

// spill is a hash table in a temporary file, which nothing else reads. Each record
// leads to the one before it in its bucket, by that one's offset plus one.
type spill struct {
	file *os.File
	size int64
	seed maphash.Seed
	// last leads to each bucket's latest record.
	last []int64
}

// header begins a record. The outcome, a NUL and the path follow it.
type header struct {
	Before int64
	Link   uint64
	Print  [16]byte
	Length uint32
}

const headerSize = 8 + 8 + 16 + 4

func (s *spill) bucket(link uint64) *int64 { return &s.last[maphash.Comparable(s.seed, link)%buckets] }

func (s *spill) put(link uint64, f *First) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "meshvault-links-"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // Windows refuses until it is closed.
		s.seed, s.last = maphash.MakeSeed(), make([]int64, buckets)
	}
	last, text := s.bucket(link), f.outcome+"\x00"+f.Path.String()
	record, _ := binary.Append(nil, binary.LittleEndian, header{*last, link, f.print, uint32(len(text))}) // Its size is fixed.
	n, err := s.file.WriteAt(append(record, text...), s.size)
	if err == nil {
		*last, s.size = s.size+1, s.size+int64(n)
	}
	return err
}

// find returns nil if the link was never put.
func (s *spill) find(link uint64) (*First, error) {
	if s.file == nil {
		return nil, nil
	}
	var h header
	for at, record := *s.bucket(link), make([]byte, headerSize); at != 0; at = h.Before {
		if _, err := s.file.ReadAt(record, at-1); err != nil {
			return nil, err
		}
		if _, err := binary.Decode(record, binary.LittleEndian, &h); err != nil {
			return nil, err
		}
		if h.Link != link {
			continue
		}
		text := make([]byte, h.Length)
		_, err := s.file.ReadAt(text, at-1+headerSize)
		outcome, path, _ := strings.Cut(string(text), "\x00")
		f := &First{Path: manifest.NewPath(path), done: make(chan struct{}), print: h.Print}
		f.Finish(outcome)
		return f, err
	}
	return nil, nil
}

func (s *spill) close() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
	}
}
