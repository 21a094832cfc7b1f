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
		part := b.parts[i][:place-n-b.start(i)]
		same := commonSuffix(target[:len(target)-n], part)
		if n += same; same < len(part) {
			break
		}
	}
	return n
}

// commonSuffix returns how many bytes at the ends of a and b are equal.
func commonSuffix(a, b []byte) int {
	size := min(len(a), len(b))
	a, b = a[len(a)-size:], b[len(b)-size:]
	left := size
	for ; left >= 8; left -= 8 {
		if differ := binary.LittleEndian.Uint64(a[left-8:]) ^ binary.LittleEndian.Uint64(b[left-8:]); differ != 0 {
			return size - left + bits.LeadingZeros64(differ)/8
		}
	}
	for left > 0 && a[left-1] == b[left-1] {
		left--
	}
	return size - left
}
