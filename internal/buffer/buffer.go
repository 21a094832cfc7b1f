// Package buffer lends the large buffers that bulk data passes through. Fresh
// ones must be cleared and collected, and make the heap grow onto new pages.
package buffer

import (
	"math/bits"
)

const (
	// Buffers of up to least bytes, or over most, are not worth keeping.
	least, most = 16 << 10, 64 << 20
	// Each doubling of size has 1<<stepBits classes, so a new buffer wastes under a fifth.
	stepBits = 2
)

// shelves holds only scratch memory, by class.
var shelves [32 << stepBits]Shelf[[]byte]

// classOf returns the smallest class that holds size bytes, and its capacity.
func classOf(size int) (class, capacity int) {
	shift := bits.Len(uint(size-1)) - 1 - stepBits
	steps := (size-1)>>shift + 1
	return shift<<stepBits + steps, steps << shift
}

// Get returns size bytes, which may hold anything. It prefers an idle buffer of twice the size to a new one.
func Get(size int) []byte {
	if size <= least || size > most {
		return make([]byte, size)
	}
	class, capacity := classOf(size)
	for larger := range 1<<stepBits + 1 {
		if b, ok := shelves[class+larger].Take(); ok {
			return b[:size]
		}
	}
	return make([]byte, size, capacity)
}

// Put takes back what Get returned, once nothing refers to it any more. A buffer
// of which that is in doubt is simply not put back.
func Put(b []byte) {
	if cap(b) <= least || cap(b) > most {
		return
	}
	if class, capacity := classOf(cap(b)); capacity == cap(b) {
		shelves[class].Put(b, capacity)
	}
}
