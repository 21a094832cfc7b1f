package scan

import "github.com/cespare/xxhash/v2"

// linkSetBits take 2 MB. With a million names in the set, about one in a hundred others seems to be in it too.
const linkSetBits = 1 << 24

// linkSet is a Bloom filter: it forgets no name, however many it is given. The zero value is empty.
type linkSet []uint64

func (s *linkSet) add(l Link) {
	if *s == nil {
		*s = make(linkSet, linkSetBits/64)
	}
	for _, bit := range bitsOf(l) {
		(*s)[bit/64] |= 1 << (bit % 64)
	}
}

func (s *linkSet) mayHave(l Link) bool {
	for _, bit := range bitsOf(l) {
		if *s == nil || (*s)[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

func bitsOf(l Link) [2]uint64 {
	sum := hash(l.Folder, xxhash.Sum64String(l.Name))
	return [2]uint64{sum % linkSetBits, (sum >> 32) % linkSetBits}
}
