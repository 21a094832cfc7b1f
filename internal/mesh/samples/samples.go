// Package samples finds stored chunks that share stretches with new bytes, whatever their files are called.
//
// An anchor is a place that the 32 bytes before it choose, about one in 256. Its key is a hash of the bytes before it.
// A chunk is indexed by one anchor in each cell of 4 KiB, which takes a look at a sixteenth of its bytes. New bytes are probed
// at all their anchors. So every node can afford to index what it takes in, and only a search reads all of its input.
//
// Each node keeps an Index in memory. Nothing depends on it but the size of what crosses a link.
// journal/bases-by-content.md has the measurements.
package samples

import (
	"encoding/binary"
	"math/bits"
)

const (
	// cellSize is the stretch of a chunk that one anchor stands for: half a database's page.
	cellSize = 4 << 10
	// keySpan is the bytes before an anchor that make its key.
	keySpan = 64
	// window is the bytes that choose an anchor, and anchorBits how many of their hash's are zero there.
	window, anchorBits = 32, 8
	// reach is how far into a cell an anchor is sought.
	reach = 1 << 10
	// keySize is the bytes of a key.
	keySize = 5
	// mostRepeats is how often a key may come in one query. One that is commoner is a phrase, and says nothing of a base.
	mostRepeats = 4
)

// gear gives each byte a random number. Changing it only makes the nodes of two releases miss each other's chunks.
var gear = func() (table [256]uint64) {
	var x uint64
	for i := range table {
		x += 0x9e3779b97f4a7c15
		table[i] = mix(x, 0xbf58476d1ce4e5b9)
	}
	return table
}()

func mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	return hi ^ lo
}

// nextAnchor returns the first anchor from one place on, or to if there is none before that. from is at least window.
func nextAnchor(data []byte, from, to int) int {
	var hash uint64
	for _, b := range data[from-window : from-1] {
		hash = hash<<2 + gear[b]
	}
	for i, b := range data[from-1 : to-1] {
		if hash = hash<<2 + gear[b]; hash>>(64-anchorBits) == 0 {
			return from + i
		}
	}
	return to
}

// keyAt returns the key of an anchor, which is at least keySpan bytes into data.
func keyAt(data []byte, anchor int) uint64 {
	var hash uint64
	for i := anchor - keySpan; i < anchor; i += 8 {
		hash = mix(hash^binary.LittleEndian.Uint64(data[i:])^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	}
	return hash >> (64 - 8*keySize)
}

// keysOf appends the keys by which a chunk is indexed.
func keysOf(keys []uint64, data []byte) []uint64 {
	for from := cellSize / 2; from < len(data); from += cellSize {
		to := min(from+reach, len(data))
		if at := nextAnchor(data, from, to); at < to {
			keys = append(keys, keyAt(data, at))
		}
	}
	return keys
}

// Query is the anchors of some new bytes. The zero value is empty.
type Query struct {
	keys []uint64
	// cells says in which cell of the bytes each lies.
	cells []int32
	size  int
}

// Add takes more bytes.
func (q *Query) Add(data []byte) {
	var hash uint64
	// Whatever the bytes, their anchors are few.
	most := len(q.keys) + 2*len(data)>>anchorBits + 16
	for i, b := range data {
		if hash = hash<<2 + gear[b]; hash>>(64-anchorBits) == 0 && i >= keySpan {
			if key := keyAt(data, i+1); len(q.keys) < most && (len(q.keys) == 0 || key != q.keys[len(q.keys)-1]) {
				q.keys, q.cells = append(q.keys, key), append(q.cells, int32((q.size+i)/cellSize))
			}
		}
	}
	q.size += len(data)
}

// Size returns the bytes that were added.
func (q *Query) Size() int { return q.size }

// Probes ends the query, and returns what to ask an Index.
func (q *Query) Probes() []byte {
	counts := make(map[uint64]int, len(q.keys))
	for _, key := range q.keys {
		counts[key]++
	}
	probes, cells := make([]byte, 0, keySize*len(q.keys)+8), q.cells[:0]
	for i, key := range q.keys {
		if counts[key] <= mostRepeats {
			probes, cells = binary.LittleEndian.AppendUint64(probes, key)[:len(probes)+keySize], append(cells, q.cells[i])
		}
	}
	q.keys, q.cells = nil, cells
	return probes
}
