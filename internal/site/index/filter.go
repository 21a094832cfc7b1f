package index

import (
	"encoding/binary"
	"math/bits"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// A filter is a Bloom filter of names that touches one block for each. Names are
// hashes already, so their bytes choose the block and a bit in each of its words:
//
//	partition and order 8 | block 8 | bits 8 | unused 8
//
// It is wrong about 1% of absent names at 10 bits a name, 10% at 6 and 33% at 4.
type filter [][8]uint32

const blockSize = 32

func newFilter(bytes int) filter { return make(filter, max(1, bytes/blockSize)) }

func (f filter) block(name *chunk.Name) *[8]uint32 {
	at, _ := bits.Mul64(binary.LittleEndian.Uint64(name[8:]), uint64(len(f)))
	return &f[at]
}

// add reports whether the name is certain to be new.
func (f filter) add(name *chunk.Name) (added bool) {
	block := f.block(name)
	var fresh uint32
	for i, b := range name[16:24] {
		fresh |= 1 << (b % 32) &^ block[i]
		block[i] |= 1 << (b % 32)
	}
	return fresh != 0
}

func (f filter) lacks(name *chunk.Name) bool {
	block := f.block(name)
	var missing uint32
	for i, b := range name[16:24] {
		missing |= 1 << (b % 32) &^ block[i]
	}
	return missing != 0
}

// widened returns a filter that has all of f's names, in factor times the room. Each block becomes
// that many copies of itself, so it is no more selective than f, but fills that much more slowly.
func (f filter) widened(factor int) filter {
	wide := make(filter, len(f)*factor)
	for i := range wide {
		wide[i] = f[i/factor]
	}
	return wide
}
