package upload

import (
	"encoding/binary"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// maxSlots bounds a nameSet to 32 MiB, or 3 million names: about 200 GB of large files.
const maxSlots = 1 << 22

// nameSet remembers names by their first eight bytes, in an open-addressed table.
// It may be wrong both ways. Once it is full, a chunk may be sent twice. And if
// two names collide, the commit reports one as missing and the backup sends it then.
type nameSet struct {
	// slots has a power of two of elements, at most three quarters of them not zero.
	slots []uint64
	count int
}

// add reports whether name is new.
func (s *nameSet) add(name chunk.Name) bool {
	if s.full() && len(s.slots) < maxSlots {
		old := s.slots
		s.slots = make([]uint64, max(1<<10, 4*len(old)))
		for _, key := range old {
			if key != 0 {
				*s.slot(key) = key
			}
		}
	}
	key := max(1, binary.LittleEndian.Uint64(name[:]))
	slot := s.slot(key)
	if *slot == key {
		return false
	}
	if !s.full() {
		*slot = key
		s.count++
	}
	return true
}

func (s *nameSet) full() bool { return 4*s.count >= 3*len(s.slots) }

// slot returns where key is, or where it belongs.
func (s *nameSet) slot(key uint64) *uint64 {
	for i := key; ; i++ {
		if slot := &s.slots[i&uint64(len(s.slots)-1)]; *slot == key || *slot == 0 {
			return slot
		}
	}
}
