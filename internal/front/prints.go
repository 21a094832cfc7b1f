package front

import (
	"encoding/binary"
	"hash/maphash"
	"os"
	"slices"
	"sync"

	"meshvault/internal/format/chunk"
)

const (
	// printsInMemory is how many fingerprints a commit holds, which is 8 MiB for a backup that adds 64 GiB.
	printsInMemory = 1 << 20
	// pagePrints is how many are read from the file to look for one.
	pagePrints = 256
	// printSlices is into how many ranges the fingerprints are cut, to sort one at a time.
	printSlices = 256
)

// printSet is a set of chunks, such as those that a host has receipts for, as sorted
// fingerprints. The seed is secret, so a host can't find a name that passes for another.
//
// A set that outgrows its limit moves to a file with no name, which holds eight
// bytes for each fingerprint, twice:
//
//	| sorted run | sorted run | ... | all of them, sorted, in pages |
//
// Call add, then seal, then has, and at last close. Only has is safe for concurrent use.
type printSet struct {
	seed  maphash.Seed
	dir   string
	limit int
	// count is how many names were added.
	count int
	// prints has those that are not in the file.
	prints []uint64

	file *os.File
	// written is how many fingerprints the file holds.
	written int
	// runs has, for each run, where each of its slices begins and where the last ends.
	runs [][printSlices + 1]int
	// pages is where the pages begin, and fences has the first fingerprint of each.
	pages  int
	fences []uint64
	// mu guards buffer and prints while has reads a page into them.
	mu     sync.Mutex
	buffer []byte
}

// newPrintSet returns a set that keeps its file in dir.
func newPrintSet(dir string) *printSet {
	return &printSet{seed: maphash.MakeSeed(), dir: dir, limit: printsInMemory}
}

func (s *printSet) add(names []chunk.Name) error {
	for _, name := range names {
		s.prints = append(s.prints, maphash.Comparable(s.seed, name))
	}
	if s.count += len(names); len(s.prints) < s.limit {
		return nil
	}
	return s.spill()
}

// spill moves the fingerprints in memory to a new run.
func (s *printSet) spill() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "prints-"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // Now no crash leaves it behind. Nodes run on systems that allow it.
	}
	slices.Sort(s.prints)
	s.prints = slices.Compact(s.prints)
	run := [printSlices + 1]int{printSlices: s.written + len(s.prints)}
	for i := range printSlices {
		before, _ := slices.BinarySearch(s.prints, uint64(i)*(1<<64/printSlices))
		run[i] = s.written + before
	}
	s.runs = append(s.runs, run)
	return s.flush()
}

// flush appends prints to the file, and empties it.
func (s *printSet) flush() error {
	for part := range slices.Chunk(s.prints, 64*pagePrints) {
		s.buffer = s.buffer[:0]
		for _, p := range part {
			s.buffer = binary.LittleEndian.AppendUint64(s.buffer, p)
		}
		if _, err := s.file.Write(s.buffer); err != nil {
			return err
		}
	}
	s.written, s.prints = s.written+len(s.prints), s.prints[:0]
	return nil
}

// load appends a stretch of the file to prints.
func (s *printSet) load(from, to int) error {
	s.buffer = slices.Grow(s.buffer[:0], 8*(to-from))[:8*(to-from)]
	_, err := s.file.ReadAt(s.buffer, 8*int64(from))
	for p := range slices.Chunk(s.buffer, 8) {
		s.prints = append(s.prints, binary.LittleEndian.Uint64(p))
	}
	return err
}

// seal makes the set ready for has. Hashes are spread evenly and no run repeats
// one, so a slice of all the runs is smaller than one run, whatever the names.
func (s *printSet) seal() error {
	if s.file == nil {
		slices.Sort(s.prints)
		return nil
	}
	if err := s.spill(); err != nil {
		return err
	}
	s.pages = s.written
	for i := range printSlices {
		for _, run := range s.runs {
			if err := s.load(run[i], run[i+1]); err != nil {
				return err
			}
		}
		slices.Sort(s.prints)
		for next := s.pages + len(s.fences)*pagePrints; next < s.written+len(s.prints); next += pagePrints {
			s.fences = append(s.fences, s.prints[next-s.written])
		}
		if err := s.flush(); err != nil {
			return err
		}
	}
	return nil
}

func (s *printSet) has(name chunk.Name) (bool, error) {
	wanted := maphash.Comparable(s.seed, name)
	if s.file != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		after, found := slices.BinarySearch(s.fences, wanted)
		if found || after == 0 {
			return found, nil
		}
		s.prints = s.prints[:0]
		if err := s.load(s.pages+(after-1)*pagePrints, min(s.pages+after*pagePrints, s.written)); err != nil {
			return false, err
		}
	}
	_, found := slices.BinarySearch(s.prints, wanted)
	return found, nil
}

func (s *printSet) close() {
	if s.file != nil {
		_ = s.file.Close() // It holds nothing of value.
	}
}
