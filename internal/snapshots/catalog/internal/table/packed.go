package table

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/meshvault/meshvault/internal/format/record"
)

// Packed is a vector that is read without decoding: each log and its position, big-endian, in the order of the logs.
// A vector has an entry for every leader that any site has had, and most questions are about one of them.
type Packed []byte

const packedEntry = 16

// Pack returns a vector as Packed.
func Pack(v record.Vector) Packed {
	p := make(Packed, 0, packedEntry*len(v))
	for _, log := range slices.Sorted(maps.Keys(v)) {
		p = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(p, uint64(log)), v[log])
	}
	return p
}

func (p Packed) entry(i int) (record.Log, uint64) {
	return record.Log(binary.BigEndian.Uint64(p[i*packedEntry:])), binary.BigEndian.Uint64(p[i*packedEntry+8:])
}

// Has is record.Vector.Has.
func (p Packed) Has(d record.Dot) bool {
	i := sort.Search(len(p)/packedEntry, func(i int) bool {
		log, _ := p.entry(i)
		return log >= d.Log
	})
	if i == len(p)/packedEntry {
		return d.Seq == 0
	}
	log, seq := p.entry(i)
	return d.Seq == 0 || log == d.Log && seq >= d.Seq
}

// All yields each log and its position.
func (p Packed) All() iter.Seq2[record.Log, uint64] {
	return func(yield func(record.Log, uint64) bool) {
		for i := range len(p) / packedEntry {
			if !yield(p.entry(i)) {
				return
			}
		}
	}
}

// Vector reverses Pack.
func (p Packed) Vector() record.Vector { return maps.Collect(p.All()) }
