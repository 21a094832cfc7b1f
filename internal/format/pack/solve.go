package pack

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// A frame with n ambiguous pages has 2^n mixtures, which is too many to try. But GCM's tag is linear in
// the bytes: a version changes the tag by the same amount whatever the other pages are. So the
// mixture with the right tag is the solution of 128 equations in bits.
const (
	// mostUnknowns leaves half of the tag's bits to prove a solution.
	mostUnknowns = 64
	// draws is how many sets of unknowns are tried if there are more.
	draws = 4096
)

// MaxVersions is the most Versions that an Ambiguity may have.
const MaxVersions = 16

// bitset is a difference between two tags.
type bitset [2]uint64

func (a bitset) xor(b bitset) bitset { return bitset{a[0] ^ b[0], a[1] ^ b[1]} }

// shift is an unknown: whether the ambiguities from one on switch between their first version and another.
// Damage comes in runs, so few are set even where many pages are wrong.
type shift struct {
	from, version int
	effect        bitset
}

// solve looks for the versions with which the frame opens. The ambiguities are at their first, and stay so if it fails.
func (s *settler) solve(ambiguities []Ambiguity) bool {
	if len(ambiguities) == 0 {
		return false
	}
	mismatch := s.mismatcher()
	wrong := mismatch()
	var shifts []shift
	var effects [MaxVersions]bitset
	for i, d := range slices.Backward(ambiguities) {
		for version := 1; version < len(d.Versions); version++ {
			s.take(d, version)
			effects[version] = effects[version].xor(mismatch().xor(wrong))
			shifts = append(shifts, shift{from: i, version: version, effect: effects[version]})
		}
		s.take(d, 0)
	}
	random := rand.New(rand.NewPCG(0, 0))
	for range draws {
		// The first draw has the shifts of the first ambiguity, as suits a shard that is wrong throughout.
		drawn := shifts[max(len(shifts)-mostUnknowns, 0):]
		if set := combination(drawn, wrong); set != 0 {
			if s.apply(ambiguities, drawn, set); s.opens() {
				return true
			}
			s.apply(ambiguities, drawn, set)
		}
		if len(drawn) == len(shifts) {
			break
		}
		random.Shuffle(len(shifts), func(i, j int) { shifts[i], shifts[j] = shifts[j], shifts[i] })
	}
	return false
}

// mismatcher returns what tells how far the frame's tag is from that of its other bytes.
// What it seals on the way repeats a nonce, and so must never leave it.
func (s *settler) mismatcher() func() bitset {
	frame := s.buf[s.offset:][:s.length]
	size := s.length - overhead
	stream := s.aead.Seal(nil, nonce(&s.scratch, s.offset), make([]byte, size), nil)[:size]
	work := make([]byte, size, s.length)
	return func() bitset {
		subtle.XORBytes(work, frame[headerSize:][:size], stream)
		tag := s.aead.Seal(work[:0], nonce(&s.scratch, s.offset), work, frame[:headerSize])[size:]
		subtle.XORBytes(tag, tag, frame[headerSize+size:])
		return bitset{binary.BigEndian.Uint64(tag), binary.BigEndian.Uint64(tag[8:])}
	}
}

// apply makes the shifts whose bits are set, or undoes them.
func (s *settler) apply(ambiguities []Ambiguity, shifts []shift, set uint64) {
	for ; set != 0; set &= set - 1 {
		next := shifts[bits.TrailingZeros64(set)]
		for _, d := range ambiguities[next.from:] {
			if next.version < len(d.Versions) {
				bytes := s.buf[d.Offset:d.end()]
				subtle.XORBytes(bytes, bytes, d.Versions[0])
				subtle.XORBytes(bytes, bytes, d.Versions[next.version])
			}
		}
	}
}

// combination returns a bit for each of the shifts whose effects add up to goal, or zero if none do. It is Gaussian elimination.
func combination(shifts []shift, goal bitset) uint64 {
	type row struct {
		sum bitset
		set uint64
	}
	// rows has at i a sum whose lowest bit is i.
	var rows [128]row
	reduce := func(r row) (row, int) {
		for r.sum != (bitset{}) {
			low := bits.TrailingZeros64(r.sum[0])
			if low == 64 {
				low += bits.TrailingZeros64(r.sum[1])
			}
			if rows[low].set == 0 {
				return r, low
			}
			r = row{r.sum.xor(rows[low].sum), r.set ^ rows[low].set}
		}
		return r, -1
	}
	for i, s := range shifts {
		if r, low := reduce(row{s.effect, 1 << i}); low >= 0 {
			rows[low] = r
		}
	}
	if r, low := reduce(row{sum: goal}); low < 0 {
		return r.set
	}
	return 0
}
