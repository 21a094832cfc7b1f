package scan

import "github.com/cespare/xxhash/v2"

// linkSetBits take 2 MB. With a million names in the set, about one in a hundred others seems to be in it too.
const linkSetBits = 1 << 24

// LinkSet is a Bloom filter: it forgets no name, however many it is given. The zero value is empty.
type LinkSet []uint64

// Add puts a name in the set.
func (s *LinkSet) Add(l Link) {
	if *s == nil {
		*s = make(LinkSet, linkSetBits/64)
	}
	for _, bit := range bitsOf(l) {
		(*s)[bit/64] |= 1 << (bit % 64)
	}
}

// MayHave is false only for a name that was never added.
func (s *LinkSet) MayHave(l Link) bool {
	for _, bit := range bitsOf(l) {
		if *s == nil || (*s)[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

func (l Link) hash() uint64 { return hash(l.Folder, xxhash.Sum64String(l.Name)) }

func bitsOf(l Link) [2]uint64 {
	sum := l.hash()
	return [2]uint64{sum % linkSetBits, (sum >> 32) % linkSetBits}
}
