package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

func commonPrefix(a, b []byte) int {
	const leap = 256
	limit, n := min(len(a), len(b)), 0
	for ; n+8 <= limit; n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
		if n == settled {
			for n+8+leap <= limit && bytes.Equal(a[n+8:n+8+leap], b[n+8:n+8+leap]) {
				n += leap
			}
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// commonPrefix returns how many bytes target begins with that lie at a place.
func (b *Bases) commonPrefix(target []byte, place int) (n int) {
	for {
		part := b.from(place + n)
		step := commonPrefix(target[n:], part)
		if n += step; step < len(part) || step == 0 {
			return n
		}
	}
}

// commonSuffix returns how many bytes target ends with that lie before a place.
func (b *Bases) commonSuffix(target []byte, place int) (n int) {
	for n < min(len(target), place) {
		i := b.partAt(place - n - 1)
		part := b.parts[i]
		for j := place - n - 1 - b.start(i); j >= 0; j-- {
			if n == len(target) || part[j] != target[len(target)-1-n] {
				return n
			}
			n++
		}
	}
	return n
}
