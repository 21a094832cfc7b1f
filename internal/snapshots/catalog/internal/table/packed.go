package table

import (
	"cmp"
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
		p = p.add(log, v[log])
	}
	return p
}

// add leaves out a position of zero, which says nothing.
func (p Packed) add(log record.Log, seq uint64) Packed {
	if seq == 0 {
		return p
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(p, uint64(log)), seq)
}

func (p Packed) entry(i int) (record.Log, uint64) {
	return record.Log(binary.BigEndian.Uint64(p[i*packedEntry:])), binary.BigEndian.Uint64(p[i*packedEntry+8:])
}

// find returns the index that a log has or would have, and its position or zero.
func (p Packed) find(log record.Log) (i int, seq uint64) {
	i, found := sort.Find(len(p)/packedEntry, func(i int) int {
		other, _ := p.entry(i)
		return cmp.Compare(log, other)
	})
	if found {
		_, seq = p.entry(i)
	}
	return i, seq
}

// Has is record.Vector.Has.
func (p Packed) Has(d record.Dot) bool {
	_, seq := p.find(d.Log)
	return seq >= d.Seq
}

// Raised returns a copy that also covers a short vector.
func (p Packed) Raised(by record.Vector) Packed {
	raised := make(Packed, 0, len(p)+packedEntry*len(by))
	for log, seq := range Pack(by).All() {
		i, had := p.find(log)
		raised, p = append(raised, p[:i*packedEntry]...), p[i*packedEntry:]
		if had > 0 {
			p = p[packedEntry:]
		}
		raised = raised.add(log, max(seq, had))
	}
	return append(raised, p...)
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
