package delta

import (
	"encoding/binary"
	"errors"
)

// A signature lets someone who lacks a base make a patch against it, as rsync does. It is the
// base's length, and then a hash of each whole stretch of signedBytes. About one patch in a
// million copies the wrong bytes, so whoever applies one must check the result.
const (
	signedBytes = 384
	hashBytes   = 5
	// multiplier makes the polynomial hash, which can be rolled along a target.
	multiplier = 0x9e3779b97f4a7c15
)

var errSignature = errors.New("the signature is damaged")

func polynomial(b []byte) (h uint64) {
	for _, c := range b {
		h = (h + uint64(c)) * multiplier
	}
	return h
}

func shorten(h uint64) uint64 { return h >> (64 - 8*hashBytes) }

// Sign returns the signature of a base.
func Sign(base []byte) []byte {
	signature := binary.AppendUvarint(make([]byte, 0, 16+len(base)/signedBytes*hashBytes), uint64(len(base)))
	for ; len(base) >= signedBytes; base = base[signedBytes:] {
		signature = binary.LittleEndian.AppendUint64(signature, shorten(polynomial(base[:signedBytes])))
		signature = signature[:len(signature)-8+hashBytes]
	}
	return signature
}

// Against returns a patch that makes target from the bases that have these signatures, laid end to end.
func Against(target []byte, signatures [][]byte) (Patch, error) {
	places, size := map[uint64]int{}, 0
	var seen [1 << 10]uint64 // a filter before places
	for _, signature := range signatures {
		length, n := binary.Uvarint(signature)
		if n <= 0 || uint64(len(signature)-n) != length/signedBytes*hashBytes {
			return Patch{}, errSignature
		}
		for i := range int(length / signedBytes) {
			h := hashAt(signature[n:], i)
			places[h], seen[h>>6%uint64(len(seen))] = size+i*signedBytes, seen[h>>6%uint64(len(seen))]|1<<(h&63)
		}
		size += int(length)
	}
	leaving := polynomial(append([]byte{1}, make([]byte, signedBytes-1)...))

	var w writer
	// The copy that is growing has n bytes from from, and follows the literal target[done:end-n].
	done, end, from, n := 0, 0, 0, 0
	flush := func() {
		if n > 0 {
			w.copy(target[done:end-n], from, n)
			done = end
		}
	}
	for at := 0; at+signedBytes <= len(target); at += signedBytes {
		rolling := polynomial(target[at:][:signedBytes])
		for ; ; at++ {
			if h := shorten(rolling); seen[h>>6%uint64(len(seen))]>>(h&63)&1 != 0 {
				if place, ok := places[h]; ok {
					if at != end || place != from+n {
						flush()
						from, n = place, 0
					}
					end, n = at+signedBytes, n+signedBytes
					break
				}
			}
			if at+signedBytes == len(target) {
				break
			}
			rolling = (rolling - uint64(target[at])*leaving + uint64(target[at+signedBytes])) * multiplier
		}
	}
	flush()
	w.Insert(target[done:])
	return w.patch, nil
}

func hashAt(hashes []byte, i int) uint64 {
	var h [8]byte
	copy(h[:hashBytes], hashes[i*hashBytes:])
	return binary.LittleEndian.Uint64(h[:])
}

// Marshal returns the patch as one run of bytes.
func (p Patch) Marshal() []byte {
	return append(append(binary.AppendUvarint(nil, uint64(len(p.Steps))), p.Steps...), p.Literals...)
}

// Unmarshal reverses Marshal.
func Unmarshal(data []byte) (Patch, error) {
	steps, n := binary.Uvarint(data)
	if n <= 0 || steps > uint64(len(data)-n) {
		return Patch{}, ErrCorrupt
	}
	return Patch{Steps: data[n:][:steps], Literals: data[n:][steps:]}, nil
}
