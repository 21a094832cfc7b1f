// Package nameset holds large sets of chunk names in bounded memory. A site
// checks with them that a host names only chunks which it has sent or may read.
package nameset

import (
	"encoding/binary"
	"hash/maphash"
	"os"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

const (
	// fingerprintsInMemory is how many fingerprints a commit holds, which is 8 MiB for a backup that adds 64 GiB.
	fingerprintsInMemory = 1 << 20
	// fingerprintsPerPage is how many are read from the file to look for one.
	fingerprintsPerPage = 256
	// sortRanges is into how many ranges the fingerprints are cut, to sort one at a time.
	sortRanges = 256
)

// Set is a set of chunks, such as those that a host has receipts for, as sorted
// fingerprints. The seed is secret, so a host can't find a name that passes for another.
//
// A set that outgrows its limit moves to a file with no name, which holds eight
// bytes for each fingerprint, twice:
//
//	| sorted run | sorted run | ... | all of them, sorted, in pages |
//
// Call Add, then Seal, then Has, and at last Close. Only Has is safe for concurrent use.
type Set struct {
	seed  maphash.Seed
	dir   string
	limit int
	// count is how many names were added.
	count int
	// fingerprints has those that are not in the file.
	fingerprints []uint64

	file *os.File
	// written is how many fingerprints the file holds.
	written int
	// runs has, for each run, where each of its slices begins and where the last ends.
	runs [][sortRanges + 1]int
	// pages is where the pages begin, and fences has the first fingerprint of each.
	pages  int
	fences []uint64
	// mu guards buffer and fingerprints while Has reads a page into them.
	mu     sync.Mutex
	buffer []byte
}

// New returns a set that keeps its file in dir.
func New(dir string) *Set {
	return &Set{seed: maphash.MakeSeed(), dir: dir, limit: fingerprintsInMemory}
}

// Added counts the names given to Add, repeats included.
func (s *Set) Added() int { return s.count }

// Add puts names in the set.
func (s *Set) Add(names []chunk.Name) error {
	for _, name := range names {
		s.fingerprints = append(s.fingerprints, maphash.Comparable(s.seed, name))
	}
	s.count += len(names)
	if len(s.fingerprints) < s.limit {
		return nil
	}
	return s.spill()
}

// spill moves the fingerprints in memory to a new run.
func (s *Set) spill() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "fingerprints-"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // Now no crash leaves it behind. Nodes run on systems that allow it.
	}
	slices.Sort(s.fingerprints)
	s.fingerprints = slices.Compact(s.fingerprints)
	run := [sortRanges + 1]int{sortRanges: s.written + len(s.fingerprints)}
	for i := range sortRanges {
		before, _ := slices.BinarySearch(s.fingerprints, uint64(i)*(1<<64/sortRanges))
		run[i] = s.written + before
	}
	s.runs = append(s.runs, run)
	return s.flush()
}

// flush appends fingerprints to the file, and empties it.
func (s *Set) flush() error {
	for part := range slices.Chunk(s.fingerprints, 64*fingerprintsPerPage) {
		s.buffer = s.buffer[:0]
		for _, p := range part {
			s.buffer = binary.LittleEndian.AppendUint64(s.buffer, p)
		}
		if _, err := s.file.Write(s.buffer); err != nil {
			return err
		}
	}
	s.written, s.fingerprints = s.written+len(s.fingerprints), s.fingerprints[:0]
	return nil
}

// load appends a stretch of the file to fingerprints.
func (s *Set) load(from, to int) error {
	s.buffer = slices.Grow(s.buffer[:0], 8*(to-from))[:8*(to-from)]
	_, err := s.file.ReadAt(s.buffer, 8*int64(from))
	for p := range slices.Chunk(s.buffer, 8) {
		s.fingerprints = append(s.fingerprints, binary.LittleEndian.Uint64(p))
	}
	return err
}

// Seal makes the set ready for Has. Hashes are spread evenly and no run repeats
// one, so a slice of all the runs is smaller than one run, whatever the names.
func (s *Set) Seal() error {
	if s.file == nil {
		slices.Sort(s.fingerprints)
		s.fingerprints = slices.Compact(s.fingerprints)
		return nil
	}
	if err := s.spill(); err != nil {
		return err
	}
	s.pages = s.written
	for i := range sortRanges {
		for _, run := range s.runs {
			if err := s.load(run[i], run[i+1]); err != nil {
				return err
			}
		}
		slices.Sort(s.fingerprints)
		s.fingerprints = slices.Compact(s.fingerprints)
		for next := s.pages + len(s.fences)*fingerprintsPerPage; next < s.written+len(s.fingerprints); next += fingerprintsPerPage {
			s.fences = append(s.fences, s.fingerprints[next-s.written])
		}
		if err := s.flush(); err != nil {
			return err
		}
	}
	return nil
}

// Size returns how many different names a sealed set has.
func (s *Set) Size() int {
	if s.file == nil {
		return len(s.fingerprints)
	}
	return s.written - s.pages
}

// Has reports whether a sealed set has the name.
func (s *Set) Has(name chunk.Name) (bool, error) {
	wanted := maphash.Comparable(s.seed, name)
	if s.file != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		after, found := slices.BinarySearch(s.fences, wanted)
		if found || after == 0 {
			return found, nil
		}
		s.fingerprints = s.fingerprints[:0]
		if err := s.load(s.pages+(after-1)*fingerprintsPerPage, min(s.pages+after*fingerprintsPerPage, s.written)); err != nil {
			return false, err
		}
	}
	_, found := slices.BinarySearch(s.fingerprints, wanted)
	return found, nil
}

// Close frees the set's file.
func (s *Set) Close() {
	if s.file != nil {
		_ = s.file.Close() // It holds nothing of value.
	}
}
