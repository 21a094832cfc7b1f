package checksum

import "encoding/binary"

// crcRing does arithmetic on polynomials over GF(2), modulo a CRC's. The highest bit of a value is the coefficient of x⁰.
type crcRing struct {
	polynomial uint64
	bytes      int
}

func (r crcRing) one() uint64 { return 1 << (8*r.bytes - 1) }

func (r crcRing) multiply(a, b uint64) (product uint64) {
	for term := r.one(); term != 0; term >>= 1 {
		if a&term != 0 {
			product ^= b
		}
		b = b>>1 ^ (b&1)*r.polynomial
	}
	return product
}

// join uses crc(AB) = crc(A)·x^(8·len(B)) + crc(B), which holds for a CRC whose initial value equals its final mask.
func (r crcRing) join(parts []Part) string {
	var crc uint64
	for _, p := range parts {
		power := r.one() >> 8
		for n := p.Size; n > 0; n >>= 1 {
			if n&1 != 0 {
				crc = r.multiply(crc, power)
			}
			power = r.multiply(power, power)
		}
		var digest [8]byte
		copy(digest[8-r.bytes:], p.Digest)
		crc ^= binary.BigEndian.Uint64(digest[:])
	}
	return string(binary.BigEndian.AppendUint64(nil, crc)[8-r.bytes:])
}
