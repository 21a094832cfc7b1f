// Package delta describes new bytes as copies from old bytes plus literals.
//
// A patch is two streams, kept apart because they compress better that way.
// The literals are raw bytes. The steps are triples of varints:
//
//	+-----------------+--------------+---------------------------------+
//	| literal bytes u | copy bytes u | jump s, only if copy bytes > 0  |
//	+-----------------+--------------+---------------------------------+
//
// A cursor into the base starts at 0 and advances over literals and copies
// alike, and a jump moves it before the copy. So bytes overwritten in place,
// the usual edit in a database or a program, cost a jump of zero.
//
// The streams carry no version of their own: packages segment and patch frame them.
package delta

import (
	"encoding/binary"
	"errors"
)

// ErrCorrupt reports a patch that does not fit its base or its stated size.
var ErrCorrupt = errors.New("corrupt delta")

// usualStep is about the bytes that one triple takes.
const usualStep = 4

// Patch is the encoded form of a run of targets against one base.
type Patch struct {
	Steps, Literals []byte
}

// Apply fills out, which is under 2 GiB, with what the patch makes from bases.
// It returns all but the shortest of the copies that it made.
func (p Patch) Apply(out []byte, bases *Bases) (copies []Copy, err error) {
	return p.ApplyGradually(out, bases, func(int, []Copy) {})
}

// ApplyGradually is Apply that calls made after each step, with how much of out is filled and the copies
// so far. The caller can then use those bytes, and the bases', while the processor's cache has them.
func (p Patch) ApplyGradually(out []byte, bases *Bases, made func(filled int, copies []Copy)) (copies []Copy, err error) {
	steps, literals := p.Steps, p.Literals
	at, cursor, end := 0, int64(0), int64(bases.start(len(bases.ends)))
	copies = make([]Copy, 0, min(len(steps)/usualStep, len(out)/minCopy))
	for len(steps) > 0 {
		inserted, n := binary.Uvarint(steps)
		if n <= 0 || inserted > uint64(min(len(literals), len(out)-at)) {
			return nil, ErrCorrupt
		}
		at += copy(out[at:], literals[:inserted])
		steps, literals, cursor = steps[n:], literals[inserted:], cursor+int64(inserted)

		copied, n := binary.Uvarint(steps)
		if n <= 0 || copied > uint64(len(out)-at) {
			return nil, ErrCorrupt
		}
		steps = steps[n:]
		if copied == 0 {
			made(at, copies)
			continue
		}
		jump, n := binary.Varint(steps)
		ok := n > 0 && jump >= -cursor && jump <= end-int64(copied)-cursor
		if ok {
			copies, ok = bases.copyTo(out, at, int(cursor+jump), int(copied), copies)
		}
		if !ok {
			return nil, ErrCorrupt
		}
		steps, at, cursor = steps[n:], at+int(copied), cursor+jump+int64(copied)
		made(at, copies)
	}
	if at != len(out) || len(literals) != 0 {
		return nil, ErrCorrupt
	}
	return copies, nil
}
