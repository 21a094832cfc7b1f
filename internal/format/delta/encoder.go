package delta

import (
	"encoding/binary"
)

// journal/delta-search.md has the measurements behind these.
const (
	// minResume is the shortest copy worth a step when it needs no jump, and minJump when it does.
	minResume, minJump = 6, 24
	// minScatteredJump takes the place of minJump among scattered bases, which have many more phrases in common with anything.
	minScatteredJump = 64
	// settled is the length from which a copy is taken without looking for a better one.
	settled = 64
	// Matches are more than common phrases once they have covered certain bytes with jumps of at most nearJump.
	certain, nearJump = 384, 48
	// A shorter match is most likely a phrase, and following it would lose the target's place in the bases. It is taken if it lies
	// from gapBefore before the gap to gapAfter beyond it, for up to mostJumps long jumps. Elsewhere it is taken only after patience misses.
	gapBefore, gapAfter, mostJumps, patience = 512, 4096, 16, 128

	// The strides are the distances between the places in the two tables. Every common run of window+stride bytes can be found.
	nearStride, farStride = 8, 64
	nearSlots             = 1<<14 - 1
	// strip is how much of the bases is entered in the near table at a time.
	strip = 256
	// After firstLook misses, and each time that they have doubled, the near table
	// takes in reachPerMiss bytes for each, up to maxReach, around the expected place.
	firstLook, reachPerMiss, maxReach = 16, 16, 8 << 10
	// From lostAfter misses on the search is in new data, and passes over phrases outside the gap. It starts afresh after restartAfter.
	lostAfter, restartAfter = 256, 4096
)

// Encoder builds one Patch from a run of targets. The zero value is ready for
// Reset, and reusing an Encoder reuses its memory.
//
// Most of a target lies in step with its bases, and is found by comparing the two. Only where that
// fails are the bytes around the expected place indexed. A sparse index of all the rest finds what has moved.
type Encoder struct {
	// Scattered says that the bases are from many places, each for a small part of the targets. Reset clears it.
	Scattered bool

	bases     *Bases
	near, far table
	// indexed says which strips have been entered in near.
	indexed []bool
	found   []match
	writer
}

// match says that target[at:at+n] equals base[from:from+n].
type match struct{ at, from, n int }

func (m match) end() int { return m.at + m.n }

// A gap begins where the target was last in step with the bases. jumps counts the long ones since.
type gap struct{ at, from, jumps int }

// mayEndAt reports whether an insertion, a deletion or a replacement would explain a match at i that comes from there.
func (g gap) mayEndAt(i, from int) bool {
	return g.jumps < mostJumps && from >= g.from-gapBefore && from <= g.from+i-g.at+gapAfter
}

// Mark is a point in a patch that an Encoder can return to.
type Mark struct{ steps, literals, cursor int }

// Reset starts an empty patch against bases, which must be under 4 GiB and have no skipped part.
func (e *Encoder) Reset(bases *Bases) {
	e.bases, e.cursor, e.Scattered = bases, 0, false
	e.patch = Patch{e.patch.Steps[:0], e.patch.Literals[:0]}
	size := bases.Size()
	e.indexed = append(e.indexed[:0], make([]bool, size/strip+1)...)
	e.near.reset(min(size/nearStride, nearSlots))
	e.far.reset(size / farStride)
	for i, part := range bases.parts {
		e.far.add(part, bases.start(i), farStride)
	}
}

// Borrow has an empty patch put its literals in room, and go on elsewhere if that is too small.
func (e *Encoder) Borrow(room []byte) { e.patch.Literals = room[:0] }

// Release lets go of the bases, and of the room that was borrowed.
func (e *Encoder) Release() { e.bases, e.patch.Literals = nil, nil }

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

// Add appends target to the patch, and calls used for each stretch that it copies from the base.
func (e *Encoder) Add(target []byte, used func(at, from, n int)) {
	done := 0
	for _, m := range e.search(target) {
		e.copy(target[done:m.at], m.from, m.n)
		done = m.end()
		used(m.at, m.from, m.n)
	}
	e.Insert(target[done:])
}

// search returns disjoint matches in target order.
func (e *Encoder) search(target []byte) []match {
	e.found = e.found[:0]
	offset := e.cursor // base position minus target position, as of the last match
	anchor := offset   // the same, as of the last long match
	// misses counts the places tried since a match that was more than a common phrase, and inStep the bytes matched since a long jump.
	misses, widenAt, inStep := 0, firstLook, 0
	open := gap{from: e.cursor}
	for i := 0; i+window <= len(target); {
		best := e.resume(target, i, offset)
		if best.n < settled && anchor != offset {
			if m := e.resume(target, i, anchor); m.n > best.n {
				best = m
			}
		}
		if best.n < settled {
			m := e.lookup(target, i)
			if m.end() > i+best.n+minResume && m.n >= e.leastJump(open.mayEndAt(i, m.from), misses) {
				best = m
			}
		}
		if best.n == 0 {
			if misses >= restartAfter {
				misses, widenAt = 0, firstLook
			} else if misses >= widenAt {
				e.indexAround(i+anchor, min(reachPerMiss*widenAt, maxReach))
				e.indexAround(i+offset, reachPerMiss*firstLook)
				widenAt *= 2
			}
			i, misses = e.skip(target, i, offset, anchor, misses, widenAt)
			continue
		}
		e.take(best)
		jump := best.from - best.at - offset
		offset += jump
		if best.n >= settled {
			anchor = offset
		}
		if max(jump, -jump) > nearJump {
			inStep, open.jumps = 0, open.jumps+1
		}
		inStep += best.n
		if inStep >= certain {
			misses, widenAt, open = 0, firstLook, gap{at: best.end(), from: best.from + best.n}
		}
		i = best.end()
	}
	return e.found
}

// leastJump returns the length from which a match is worth a jump. Scattered bases have no order, so a gap says nothing of them.
func (e *Encoder) leastJump(endsGap bool, misses int) int {
	switch {
	case e.Scattered && misses < lostAfter:
		return minScatteredJump
	case !e.Scattered && (endsGap || misses >= patience && misses < lostAfter):
		return minJump
	}
	return certain
}

// indexAround enters in the near table what lies so far before a place, and twice as far after it.
func (e *Encoder) indexAround(place, reach int) {
	for s := max(place-reach, 0) / strip; s < len(e.indexed) && s*strip < place+2*reach; s++ {
		if !e.indexed[s] {
			e.indexed[s] = true
			data := e.bases.from(s * strip)
			e.near.add(data[:min(len(data), strip+window-1)], s*strip, nearStride)
		}
	}
}

// skip returns the next place after i at which a match is possible, unless misses reaches limit
// first. It is the hot loop, and is short so that the processor overlaps many of its probes.
func (e *Encoder) skip(target []byte, i, offset, anchor, misses, limit int) (int, int) {
	start, first, second := i, e.bases.from(i+offset), e.bases.from(i+anchor)
	for {
		// Hurry through new data. The pace stays odd, so that it meets every phase of a stride.
		misses++
		i += 1 + misses>>7<<1
		if i+window > len(target) || misses >= limit {
			return i, misses
		}
		here := target[i : i+window]
		word, h := binary.LittleEndian.Uint64(here), hash(here)
		if e.near.has(h) || e.far.has(h) || resumes(word, first, i-start) || resumes(word, second, i-start) {
			return i, misses
		}
	}
}

// resumes reports whether base at from starts like word, for long enough to be worth a step.
func resumes(word uint64, base []byte, from int) bool {
	return from+8 <= len(base) && (word^binary.LittleEndian.Uint64(base[from:]))<<(64-8*minResume) == 0
}

// resume returns the match at i that keeps the given offset, if there is one.
func (e *Encoder) resume(target []byte, i, offset int) match {
	if n := e.bases.commonPrefix(target[i:], i+offset); n >= minResume {
		return match{i, i + offset, n}
	}
	return match{}
}

// lookup returns the longest match around i that the tables know, grown in both directions.
func (e *Encoder) lookup(target []byte, i int) (best match) {
	h, floor := hash(target[i:]), 0
	if len(e.found) > 0 { // Growing backwards is bounded, or periodic data would take quadratic time.
		floor = max(0, e.found[len(e.found)-1].end()-certain)
	}
	for _, t := range [...]*table{&e.near, &e.far} {
		if !t.has(h) || best.n >= settled {
			continue
		}
		from := t.place(h)
		if n := e.bases.commonPrefix(target[i:], from); n >= window {
			if back := e.bases.commonSuffix(target[floor:i], from); n+back > best.n {
				best = match{i - back, from - back, n + back}
			}
		}
	}
	return best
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
