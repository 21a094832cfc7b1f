package delta

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

// minCopy is the shortest copy that is worth remembering. It also bounds their
// memory by the size of the target.
const minCopy = 16

// Bases are the old bytes that a patch applies to: parts, laid end to end.
type Bases struct {
	// A part is nil if it was skipped.
	parts [][]byte
	ends  []int
	// last is the part that was used last.
	last int
}

// Add appends a part. It does not copy it.
func (b *Bases) Add(part []byte) {
	b.ends = append(b.ends, b.start(len(b.ends))+len(part))
	b.parts = append(b.parts, part)
}

// Skip appends a part of that size, from which nothing may be copied.
func (b *Bases) Skip(size int) {
	b.Add(nil)
	b.ends[len(b.ends)-1] += size
}

func (b *Bases) start(part int) int {
	if part == 0 {
		return 0
	}
	return b.ends[part-1]
}

// Size returns the bytes of all parts.
func (b *Bases) Size() int { return b.start(len(b.ends)) }

// partAt returns the part that holds a place, which must lie in one.
func (b *Bases) partAt(place int) int {
	if place >= b.ends[b.last] || place < b.start(b.last) {
		b.last, _ = slices.BinarySearch(b.ends, place+1)
	}
	return b.last
}

// from returns the rest of the part that holds a place, if one does.
func (b *Bases) from(place int) []byte {
	if place < 0 || place >= b.Size() {
		return nil
	}
	i := b.partAt(place)
	return b.parts[i][place-b.start(i):]
}

// copyTo fills out[at:at+n] with the bytes at from, and notes where they came from.
func (b *Bases) copyTo(out []byte, at, from, n int, copies []Copy) (_ []Copy, ok bool) {
	for i := b.partAt(from); n > 0; i++ {
		offset := from - b.start(i)
		step := min(n, b.ends[i]-from)
		if offset+step > len(b.parts[i]) {
			return nil, false
		}
		copy(out[at:], b.parts[i][offset:offset+step])
		if step >= minCopy {
			copies = append(copies, Copy{At: int32(at), N: int32(step), Base: int32(i), From: int32(offset)})
		}
		at, from, n = at+step, from+step, n-step
	}
	return copies, true
}

// Copy says that N bytes at At in a target equal those at From in one of its Bases.
type Copy struct{ At, N, Base, From int32 }

// Holds reports whether c is true of target and base, and long enough to be worth a step.
func (c Copy) Holds(target, base []byte) bool {
	return c.N >= minCopy && int(c.At+c.N) <= len(target) && int(c.From+c.N) <= len(base) &&
		bytes.Equal(target[c.At:][:c.N], base[c.From:][:c.N])
}

// Within yields the parts of ascending copies that lie in n bytes of their
// target, as copies of a target that is only those bytes.
func Within(copies []Copy, at, n int32) iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		first := sort.Search(len(copies), func(i int) bool { return copies[i].At+copies[i].N > at })
		for _, c := range copies[first:] {
			lo, hi := max(c.At, at), min(c.At+c.N, at+n)
			if lo >= hi || !yield(Copy{At: lo - at, N: hi - lo, Base: c.Base, From: c.From + lo - c.At}) {
				return
			}
		}
	}
}

// Make returns the patch that makes target with the given copies, which ascend and hold.
// It takes the memory of reused.
func Make(reused Patch, target []byte, bases *Bases, copies []Copy) Patch {
	w := writer{patch: Patch{reused.Steps[:0], reused.Literals[:0]}}
	done := 0
	for _, c := range copies {
		w.copy(target[done:c.At], bases.start(int(c.Base))+int(c.From), int(c.N))
		done = int(c.At + c.N)
	}
	w.Insert(target[done:])
	return w.patch
}

// writer appends steps to a patch.
type writer struct {
	patch Patch
	// cursor is where the decoder's cursor stands after patch.
	cursor int
}

// Insert appends target to the patch as a literal.
func (w *writer) Insert(target []byte) {
	if len(target) > 0 {
		w.step(target, 0)
	}
}

// copy appends a literal and then a copy.
func (w *writer) copy(literal []byte, from, n int) {
	w.step(literal, n)
	w.patch.Steps = binary.AppendVarint(w.patch.Steps, int64(from-w.cursor))
	w.cursor = from + n
}

func (w *writer) step(literal []byte, copied int) {
	w.patch.Steps = binary.AppendUvarint(w.patch.Steps, uint64(len(literal)))
	w.patch.Steps = binary.AppendUvarint(w.patch.Steps, uint64(copied))
	w.patch.Literals = append(w.patch.Literals, literal...)
	w.cursor += len(literal)
}
