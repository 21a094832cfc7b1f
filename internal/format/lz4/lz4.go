// Package lz4 makes the very blocks that the lz4 program writes at its default level. Go's libraries make valid
// but other ones. Sites rely on each other to get the same bytes, so the output of Compress must never change.
package lz4

import "encoding/binary"

// MaxBlock is the most content that a block of a frame holds.
const MaxBlock = 4 << 20

const (
	minMatch, maxDistance = 4, 1<<16 - 1
	// A block ends in at least lastLiterals literals, and its last match begins at least lastMatch bytes before its end.
	lastLiterals, lastMatch = 5, 12
	// A token's half holds a length below long. Longer ones go on in further bytes.
	long = 15
	// The search's stride grows by one after each missesPerStride places without a match.
	hashBits, missesPerStride = 12, 64
)

// matcher has the latest place that was tried for each hash of five bytes.
type matcher struct {
	content []byte
	latest  [1 << hashBits]int32
}

// try notes a place, and returns the earlier one that it replaces, and whether the two match.
func (m *matcher) try(at int) (from int, ok bool) {
	next := binary.LittleEndian.Uint64(m.content[at:])
	slot := &m.latest[next<<24*889523592379>>(64-hashBits)]
	from, *slot = int(*slot), int32(at)
	return from, at-from <= maxDistance && binary.LittleEndian.Uint32(m.content[from:]) == uint32(next)
}

// next finds the first match after the one that ended at done.
func (m *matcher) next(done int) (at, from int, ok bool) {
	last := len(m.content) - lastMatch
	if done > 0 && done <= last {
		m.try(done - 2)
		if from, ok = m.try(done); ok {
			return done, from, true
		}
	}
	at = done + 1
	for misses, stride := 0, 1; at+stride <= last+1; misses++ {
		if from, ok = m.try(at); ok {
			for at > done && from > 0 && m.content[at-1] == m.content[from-1] {
				at, from = at-1, from-1
			}
			return at, from, true
		}
		at, stride = at+stride, 1+misses/missesPerStride
	}
	return 0, 0, false
}

// Compress appends the block that holds content. The program makes another for content of 64 KiB or less.
func Compress(dst, content []byte) []byte {
	m, done := matcher{content: content}, 0
	for at, from, ok := m.next(0); ok; at, from, ok = m.next(done) {
		n := minMatch
		for at+n < len(content)-lastLiterals && content[at+n] == content[from+n] {
			n++
		}
		dst = appendLiterals(dst, content[done:at], n-minMatch)
		dst = appendLength(binary.LittleEndian.AppendUint16(dst, uint16(at-from)), n-minMatch)
		done = at + n
	}
	return appendLiterals(dst, content[done:], 0)
}

func appendLiterals(dst, literals []byte, match int) []byte {
	dst = append(dst, byte(min(len(literals), long)<<4|min(match, long)))
	return append(appendLength(dst, len(literals)), literals...)
}

func appendLength(dst []byte, n int) []byte {
	for n -= long; n >= 0; n -= 255 {
		dst = append(dst, byte(min(n, 255)))
	}
	return dst
}

// Expand appends a block's content, up to where it is cut short, invalid or past MaxBlock.
func Expand(dst, block []byte) []byte {
	start := len(dst)
	for len(block) > 0 {
		token := int(block[0])
		n, rest := readLength(token>>4, block[1:])
		if n > len(rest) || len(dst)-start+n > MaxBlock {
			break
		}
		if dst, rest = append(dst, rest[:n]...), rest[n:]; len(rest) < 2 {
			break
		}
		from := len(dst) - int(binary.LittleEndian.Uint16(rest))
		n, block = readLength(token&long, rest[2:])
		end := len(dst) + n + minMatch
		if from < start || from == len(dst) || end-start > MaxBlock {
			break
		}
		for len(dst) < end {
			dst = append(dst, dst[from:min(len(dst), from+end-len(dst))]...)
		}
	}
	return dst
}

func readLength(n int, b []byte) (int, []byte) {
	for more := n == long; more && len(b) > 0; b = b[1:] {
		n, more = n+int(b[0]), b[0] == 255
	}
	return n, b
}
