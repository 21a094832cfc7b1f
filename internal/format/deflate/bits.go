package deflate

import "encoding/binary"

// bitReader reads bits, the lowest of each byte first. Past the end it reads zeros.
type bitReader struct {
	data []byte
	// at counts the bits that have been consumed.
	at int
}

// peek returns at least the next 56 bits.
func (r *bitReader) peek() uint64 {
	i := r.at >> 3
	if i+8 <= len(r.data) {
		return binary.LittleEndian.Uint64(r.data[i:]) >> (r.at & 7)
	}
	return r.peekLast()
}

func (r *bitReader) peekLast() uint64 {
	var last [8]byte
	copy(last[:], r.data[min(r.at>>3, len(r.data)):])
	return binary.LittleEndian.Uint64(last[:]) >> (r.at & 7)
}

func (r *bitReader) read(n int) int {
	v := r.peek() & (1<<n - 1)
	r.at += n
	return int(v)
}

// align consumes the rest of a byte, and returns those bits.
func (r *bitReader) align() int { return r.read(-r.at & 7) }

func (r *bitReader) overrun() bool { return r.at > 8*len(r.data) }

// bitWriter is the reverse of bitReader.
type bitWriter struct {
	data []byte
	// pending holds n bits, fewer than 32, that are not yet in data.
	pending uint64
	n       uint
}

// write appends the n low bits of v, at most 32, above which v must be zero.
func (w *bitWriter) write(v uint64, n uint) {
	w.pending |= v << (w.n & 63)
	w.n += n
	if w.n >= 32 {
		w.data = binary.LittleEndian.AppendUint32(w.data, uint32(w.pending))
		w.pending, w.n = w.pending>>32, w.n-32
	}
}

// align fills the last byte with the low bits of padding, and moves all that is pending to data.
func (w *bitWriter) align(padding int) {
	n := -w.n & 7
	w.write(uint64(padding)&(1<<n-1), n)
	for ; w.n > 0; w.n -= 8 {
		w.data = append(w.data, byte(w.pending))
		w.pending >>= 8
	}
}

// bitString is a run of n bits. The rest of its last byte is zero.
type bitString struct {
	data string
	n    int
}

// finish returns all that was written.
func (w *bitWriter) finish() bitString {
	n := 8*len(w.data) + int(w.n)
	w.align(0)
	return bitString{string(w.data), n}
}

// copyBits moves n bits from r to w.
func copyBits(w *bitWriter, r *bitReader, n int) {
	for ; n > 0; n -= 32 {
		w.write(uint64(r.read(min(n, 32))), uint(min(n, 32)))
	}
}
