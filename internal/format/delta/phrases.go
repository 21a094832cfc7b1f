package delta

import (
	"encoding/binary"
	"iter"
)

// A phrase is a short copy from far away, after which the patch jumps far again. A new log has
// yesterday's phrases. They beat a quick compressor, but cut up what a strong one would find by itself.
const longestPhrase, farJump = 256, 16 << 10

// copies yields each copy, and whether it is a phrase.
func (p Patch) copies() iter.Seq2[match, bool] {
	return func(yield func(match, bool) bool) {
		var last match
		at, cursor, lastFar := 0, 0, false
		for steps := p.Steps; len(steps) > 0; {
			inserted, n := binary.Uvarint(steps)
			copied, m := binary.Uvarint(steps[max(n, 0):])
			if n <= 0 || m <= 0 {
				return
			}
			steps, at, cursor = steps[n+m:], at+int(inserted), cursor+int(inserted)
			if copied == 0 {
				continue
			}
			jump, n := binary.Varint(steps)
			far := max(jump, -jump) > farJump
			if n <= 0 || last.n > 0 && !yield(last, lastFar && far && last.n < longestPhrase) {
				return
			}
			last, lastFar = match{at, cursor + int(jump), int(copied)}, far
			steps, at, cursor = steps[n:], last.end(), last.from+last.n
		}
		if last.n > 0 {
			yield(last, false)
		}
	}
}

// Phrases returns how many bytes the patch copies as phrases.
func (p Patch) Phrases() (size int) {
	for m, phrase := range p.copies() {
		if phrase {
			size += m.n
		}
	}
	return size
}

// WithoutPhrases returns a patch that spells out all but the long copies. target is what p makes.
func (p Patch) WithoutPhrases(target []byte) Patch {
	var w writer
	done := 0
	for m := range p.copies() {
		if m.n >= 4*longestPhrase {
			w.copy(target[done:m.at], m.from, m.n)
			done = m.end()
		}
	}
	w.Insert(target[done:])
	return w.patch
}
