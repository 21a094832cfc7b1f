package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	// window is how many bytes are hashed to find a match elsewhere in the base.
	window = 16
	// stride is the distance between indexed base positions. Every common run
	// of window+stride bytes can be found.
	stride = 8
	// minResume is the shortest copy worth a step when it needs no jump.
	minResume = 6
	// minJump is the shortest copy worth a step and a jump.
	minJump = 24
	// settled is the length from which a copy is taken without looking for a better one.
	settled = 64
)

// Encoder builds one Patch from a run of targets. The zero value is ready for
// Reset, and reusing an Encoder reuses its memory.
type Encoder struct {
	base []byte
	// The high bits of a hash of window bytes choose a slot, which has a base position
	// and a tag of the hash's other bits. Most probes end at the tags, which fit the
	// processor's cache where the places and the base do not.
	tags   []byte
	places []uint32
	shift  uint
	found  []match
	writer
}

// match says that target[at:at+n] equals base[from:from+n].
type match struct{ at, from, n int }

func (m match) end() int { return m.at + m.n }

// Mark is a point in a patch that an Encoder can return to.
type Mark struct{ steps, literals, cursor int }

// Reset starts an empty patch against base, which must be under 4 GiB.
func (e *Encoder) Reset(base []byte) {
	e.base, e.cursor = base, 0
	e.patch = Patch{e.patch.Steps[:0], e.patch.Literals[:0]}
	width := bits.Len(uint(len(base) / stride))
	e.shift = uint(64 - width)
	if cap(e.tags) < 1<<width {
		e.tags, e.places = make([]byte, 1<<width), make([]uint32, 1<<width)
	}
	e.tags = e.tags[:1<<width]
	clear(e.tags)
	tags, places, shift := e.tags, e.places, e.shift
	for i := 0; i+window <= len(base); i += stride {
		h := hash(base[i:])
		tags[h>>shift], places[h>>shift] = tag(h), uint32(i)
	}
}

// Borrow has an empty patch put its literals in room, and go on elsewhere if that is too small.
func (e *Encoder) Borrow(room []byte) { e.patch.Literals = room[:0] }

// tag is never zero, which marks an empty slot.
func tag(hash uint64) byte { return byte(hash>>24) | 1 }

func hash(b []byte) uint64 {
	hi, lo := bits.Mul64(binary.LittleEndian.Uint64(b)^0x9e3779b97f4a7c15, binary.LittleEndian.Uint64(b[8:])^0xc2b2ae3d27d4eb4f)
	return (hi ^ lo) * 0xff51afd7ed558ccd
}

// Patch returns what was added since Reset. It is valid until the next Reset.
func (e *Encoder) Patch() Patch { return e.patch }

// Mark returns the present point, for Since and Rewind.
func (e *Encoder) Mark() Mark { return Mark{len(e.patch.Steps), len(e.patch.Literals), e.cursor} }

// Since returns the bytes of steps and of literals added after m.
func (e *Encoder) Since(m Mark) (steps, literals int) {
	return len(e.patch.Steps) - m.steps, len(e.patch.Literals) - m.literals
}

// Rewind forgets what was added after m.
func (e *Encoder) Rewind(m Mark) {
	e.patch = Patch{e.patch.Steps[:m.steps], e.patch.Literals[:m.literals]}
	e.cursor = m.cursor
}

// Add appends target to the patch, and calls used for each stretch of the base that it copies.
func (e *Encoder) Add(target []byte, used func(from, n int)) {
	done := 0
	for _, m := range e.search(target) {
		e.copy(target[done:m.at], m.from, m.n)
		done = m.end()
		used(m.from, m.n)
	}
	e.Insert(target[done:])
}

// search returns disjoint matches in target order. It first tries to carry on
// in step with the last long match, which finds in-place edits at the speed of
// a memory comparison, and asks the table only where that fails.
func (e *Encoder) search(target []byte) []match {
	e.found = e.found[:0]
	offset := e.cursor // base position minus target position, as of the last match
	anchor := offset   // the same, as of the last long match
	misses := 0
	for i := 0; i+window <= len(target); {
		best := e.resume(target, i, offset)
		if best.n < settled && anchor != offset {
			if m := e.resume(target, i, anchor); m.n > best.n {
				best = m
			}
		}
		if best.n < settled {
			if m := e.lookup(target, i); m.n >= minJump && m.end() > i+best.n+minResume {
				best = m
			}
		}
		if best.n == 0 {
			i, misses = e.skip(target, i, offset, anchor, misses)
			continue
		}
		e.take(best)
		offset = best.from - best.at
		if best.n >= settled {
			anchor = offset
		}
		i, misses = best.end(), 0
	}
	return e.found
}

// skip returns the next place after i at which a match is possible. It is the hot
// loop, and is short so that the processor overlaps many of its probes.
func (e *Encoder) skip(target []byte, i, offset, anchor, misses int) (int, int) {
	base, tags, shift := e.base, e.tags, e.shift
	for {
		// Hurry through new data. The pace stays odd, so that it meets every phase of stride.
		misses++
		i += 1 + misses>>7<<1
		if i+window > len(target) {
			return i, misses
		}
		here := target[i : i+window]
		word, h := binary.LittleEndian.Uint64(here), hash(here)
		if tags[h>>shift] == tag(h) || resumes(word, base, i+offset) || resumes(word, base, i+anchor) {
			return i, misses
		}
	}
}

// resumes reports whether the base at from starts like word, for long enough to be worth a step.
func resumes(word uint64, base []byte, from int) bool {
	return from >= 0 && from+window <= len(base) && (word^binary.LittleEndian.Uint64(base[from:]))<<(64-8*minResume) == 0
}

// resume returns the match at i that keeps the given offset, if there is one.
func (e *Encoder) resume(target []byte, i, offset int) match {
	from := i + offset
	if !resumes(binary.LittleEndian.Uint64(target[i:]), e.base, from) {
		return match{}
	}
	return match{i, from, commonPrefix(target[i:], e.base[from:])}
}

// lookup returns the match around i that the table knows, grown in both directions.
func (e *Encoder) lookup(target []byte, i int) match {
	h := hash(target[i:])
	if e.tags[h>>e.shift] != tag(h) {
		return match{}
	}
	from := int(e.places[h>>e.shift])
	if binary.LittleEndian.Uint64(target[i:]) != binary.LittleEndian.Uint64(e.base[from:]) {
		return match{}
	}
	m := match{i, from, commonPrefix(target[i:], e.base[from:])}
	// Growing backwards is bounded, or periodic data would take quadratic time.
	for floor := max(0, i-1024); m.at > floor && m.from > 0 && target[m.at-1] == e.base[m.from-1]; {
		m = match{m.at - 1, m.from - 1, m.n + 1}
	}
	return m
}

// take appends m, dropping earlier matches that it covers and yielding to one that it overlaps.
func (e *Encoder) take(m match) {
	for len(e.found) > 0 && e.found[len(e.found)-1].at >= m.at {
		e.found = e.found[:len(e.found)-1]
	}
	if len(e.found) > 0 {
		if over := e.found[len(e.found)-1].end() - m.at; over > 0 {
			m = match{m.at + over, m.from + over, m.n - over}
		}
	}
	e.found = append(e.found, m)
}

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
