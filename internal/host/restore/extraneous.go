package restore

import (
	"hash/maphash"
	"slices"

	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// extraneous holds the names in a folder that have not been protected, at nine bytes each.
// Two that hash alike are protected together. A nil one is empty.
type extraneous struct {
	seed maphash.Seed
	// hashes are sorted and distinct, and left counts those that are not protected.
	hashes    []uint64
	protected []bool
	left      int
}

func listExtraneous(dir *dirfs.Dir) (*extraneous, error) {
	s := &extraneous{seed: maphash.MakeSeed()}
	if err := dir.EachName(func(name string) { s.hashes = append(s.hashes, maphash.String(s.seed, name)) }); err != nil {
		return nil, err
	}
	slices.Sort(s.hashes)
	s.hashes = slices.Compact(s.hashes)
	s.protected, s.left = make([]bool, len(s.hashes)), len(s.hashes)
	return s, nil
}

func (s *extraneous) none() bool { return s == nil || s.left == 0 }

func (s *extraneous) find(name string) (i int, found bool) {
	if s.none() {
		return 0, false
	}
	i, found = slices.BinarySearch(s.hashes, maphash.String(s.seed, name))
	return i, found && !s.protected[i]
}

func (s *extraneous) protect(name string) {
	if i, found := s.find(name); found {
		s.protected[i] = true
		s.left--
	}
}

// names reads the folder again, to learn what the remaining entries are called.
func (s *extraneous) names(dir *dirfs.Dir) (names []string, err error) {
	if s.none() {
		return nil, nil
	}
	err = dir.EachName(func(name string) {
		if _, found := s.find(name); found {
			names = append(names, name)
		}
	})
	return names, err
}
