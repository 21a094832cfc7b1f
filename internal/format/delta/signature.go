package delta

import (
	"encoding/binary"
	"errors"
	"slices"
)

// A signature lets someone who lacks a base make a patch against it, as rsync does. It is the base's length, and then
// a hash of each stretch of signedBytes and of what is left. The hashes are short, so a copy begins only where two in a
// row agree. About one patch in a million copies the wrong bytes, so whoever applies one must check the result.
const (
	signedBytes = 384
	hashBytes   = 3
	// multiplier makes the polynomial hash, which can be rolled along a target.
	multiplier = 0x9e3779b97f4a7c15
)

var errSignature = errors.New("the signature is damaged")

// polynomial takes eight bytes in a step, so that only one multiplication in eight waits for the last.
func polynomial(b []byte) (h uint64) {
	const m1 = multiplier
	const m2, m3, m4 = m1 * m1 % (1 << 64), m1 * m1 * m1 % (1 << 64), m1 * m1 * m1 * m1 % (1 << 64)
	const m5, m6, m7, m8 = m4 * m1 % (1 << 64), m4 * m2 % (1 << 64), m4 * m3 % (1 << 64), m4 * m4 % (1 << 64)
	for ; len(b) >= 8; b = b[8:] {
		rest := uint64(b[1])*m7 + uint64(b[2])*m6 + uint64(b[3])*m5 + uint64(b[4])*m4 + uint64(b[5])*m3 + uint64(b[6])*m2 + uint64(b[7])*m1
		h = (h+uint64(b[0]))*m8 + rest
	}
	for _, c := range b {
		h = (h + uint64(c)) * multiplier
	}
	return h
}

func shorten(h uint64) uint32 { return uint32(h >> (64 - 8*hashBytes)) }

// Sign returns the signature of a base.
func Sign(base []byte) []byte {
	signature := binary.AppendUvarint(make([]byte, 0, 16+len(base)/signedBytes*hashBytes), uint64(len(base)))
	for part := range slices.Chunk(base, signedBytes) {
		signature = binary.LittleEndian.AppendUint32(signature, shorten(polynomial(part)))
		signature = signature[:len(signature)-4+hashBytes]
	}
	return signature
}

// signed is a stretch of the bases that is known by its hash.
type signed struct {
	from, size int
	hash       uint32
}

func (s signed) begins(target []byte) bool {
	return len(target) >= s.size && shorten(polynomial(target[:s.size])) == s.hash
}

// parseSignatures returns the stretches of the bases, laid end to end.
func parseSignatures(signatures [][]byte) (all []signed, err error) {
	start := 0
	for _, signature := range signatures {
		length, n := binary.Uvarint(signature)
		if n <= 0 || length > 1<<30 || uint64(len(signature)-n) != (length+signedBytes-1)/signedBytes*hashBytes {
			return nil, errSignature
		}
		end := start + int(length)
		for h := range slices.Chunk(signature[n:], hashBytes) {
			size := min(signedBytes, end-start)
			all = append(all, signed{start, size, uint32(h[0]) | uint32(h[1])<<8 | uint32(h[2])<<16})
			start += size
		}
	}
	return all, nil
}

// Against returns a patch that makes target from the bases that have these signatures, laid end to end.
func Against(target []byte, signatures [][]byte) (Patch, error) {
	old, err := parseSignatures(signatures)
	if err != nil {
		return Patch{}, err
	}
	byHash := map[uint32]int{}
	var seen [1 << 16]bool // a filter before byHash
	for i, s := range slices.Backward(old) {
		if s.size == signedBytes {
			byHash[s.hash], seen[uint16(s.hash)] = i, true
		}
	}
	leaving := polynomial(append([]byte{1}, make([]byte, signedBytes-1)...))
	// find returns the first place from at on where two of old agree, and the index of the first of those.
	find := func(at int) (_, i int, ok bool) {
		for rolling := polynomial(target[at:min(len(target), at+signedBytes)]); at+signedBytes < len(target); at++ {
			if h := shorten(rolling); seen[uint16(h)] {
				if i, ok := byHash[h]; ok && i+1 < len(old) && old[i+1].begins(target[at+signedBytes:]) {
					return at, i, true
				}
			}
			rolling = (rolling - uint64(target[at])*leaving + uint64(target[at+signedBytes])) * multiplier
		}
		return 0, 0, false
	}

	var w writer
	done := 0
	for at, first, ok := find(0); ok; at, first, ok = find(done) {
		end := at
		for i := first; i < len(old) && old[i].begins(target[end:]); i++ {
			end += old[i].size
		}
		w.copy(target[done:at], old[first].from, end-at)
		done = end
	}
	w.Insert(target[done:])
	return w.patch, nil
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
