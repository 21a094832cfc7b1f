package restore

import (
	"hash/maphash"
	"slices"

	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// strays are the names in a folder that have not been spared, at nine bytes each.
// Two that hash alike are spared together. A nil one is empty.
type strays struct {
	seed maphash.Seed
	// hashes are sorted and distinct, and left counts those that are not spared.
	hashes []uint64
	spared []bool
	left   int
}

func listStrays(dir *dirfs.Dir) (*strays, error) {
	s := &strays{seed: maphash.MakeSeed()}
	if err := dir.EachName(func(name string) { s.hashes = append(s.hashes, maphash.String(s.seed, name)) }); err != nil {
		return nil, err
	}
	slices.Sort(s.hashes)
	s.hashes = slices.Compact(s.hashes)
	s.spared, s.left = make([]bool, len(s.hashes)), len(s.hashes)
	return s, nil
}

func (s *strays) none() bool { return s == nil || s.left == 0 }

func (s *strays) find(name string) (i int, stray bool) {
	if s.none() {
		return 0, false
	}
	i, found := slices.BinarySearch(s.hashes, maphash.String(s.seed, name))
	return i, found && !s.spared[i]
}

func (s *strays) spare(name string) {
	if i, stray := s.find(name); stray {
		s.spared[i] = true
		s.left--
	}
}

// names reads the folder again, to learn what the strays are called.
func (s *strays) names(dir *dirfs.Dir) (names []string, err error) {
	if s.none() {
		return nil, nil
	}
	err = dir.EachName(func(name string) {
		if _, stray := s.find(name); stray {
			names = append(names, name)
		}
	})
	return names, err
}
