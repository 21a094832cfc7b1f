// Package fields reads the fields of a byte layout that may be malformed.
package fields

import (
	"encoding/binary"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Reader takes fields off the front of Rest. After the first fault it has
// nothing left and yields zeros, so a decoder checks Bad once, at its end.
type Reader struct {
	Rest []byte
	Bad  bool
}

// More reports whether any bytes are left.
func (r *Reader) More() bool { return len(r.Rest) > 0 }

// Require makes it a fault if ok is false.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.Rest, r.Bad = nil, true
	}
}

// Take returns the next n bytes without copying them, or nil if there are fewer.
func (r *Reader) Take(n uint64) []byte {
	r.Require(n <= uint64(len(r.Rest)))
	if r.Bad {
		return nil
	}
	taken := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return taken
}

// Fill copies the next bytes into all of field, or else leaves that as it is.
func (r *Reader) Fill(field []byte) { copy(field, r.Take(uint64(len(field)))) }

// Uvarint reads a number in the shortest form, which binary.AppendUvarint writes.
func (r *Reader) Uvarint() uint64 {
	if len(r.Rest) > 0 && r.Rest[0] < 0x80 {
		v := r.Rest[0]
		r.Rest = r.Rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.Rest)
	r.Require(n == 1 || n > 1 && r.Rest[n-1] != 0)
	if r.Bad {
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// AtMost reads a Uvarint that may not exceed limit.
func (r *Reader) AtMost(limit int) int {
	v := r.Uvarint()
	r.Require(v <= uint64(max(limit, 0)))
	if r.Bad {
		return 0
	}
	return int(v)
}

// Uvarint32 reads a Uvarint that must fit in 32 bits.
func (r *Reader) Uvarint32() uint32 {
	v := r.Uvarint()
	r.Require(v>>32 == 0)
	if r.Bad {
		return 0
	}
	return uint32(v)
}

// Counted reads a Uvarint, and takes that many bytes.
func (r *Reader) Counted() []byte { return r.Take(r.Uvarint()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Uint32 reads four bytes, the lowest first.
func (r *Reader) Uint32() uint32 {
	var b [4]byte
	r.Fill(b[:])
	return binary.LittleEndian.Uint32(b[:])
}

// Uint64 reads eight bytes, the lowest first.
func (r *Reader) Uint64() uint64 {
	var b [8]byte
	r.Fill(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// Name reads a chunk's name.
func (r *Reader) Name() (name chunk.Name) {
	r.Fill(name[:])
	return name
}
