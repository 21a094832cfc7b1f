package deflate

import (
	"encoding/binary"

	"github.com/meshvault/meshvault/internal/buffer"
)

// maxBlockContent is above what zlib and gzip put into one block, even of zeros.
const maxBlockContent = 9 << 20

// A part is one step of a Piece.
type part struct {
	kind  partKind
	final bool
	// size is the content of a stored block, of bytes outside streams, or of a whole stream.
	size int
	// padding is the bits before a stored block's length, before a stream, or after it.
	padding int
	tokens  []token
	header  bitString
}

type partKind int

// The first three are the block types of RFC 1951.
const (
	storedBlock partKind = iota
	fixedBlock
	dynamicBlock
	streamEnd
	streamStart
	outside
	lz4Block
	pieceEnd
)

// inflater decodes one block at a time.
type inflater struct {
	bitReader
	content []byte
	// start is where the stream's history begins in content, and window how much of content came with the Point.
	start, window int
	// used marks the bytes of that window that matches have copied.
	used []bool
	// tokens gathers those of all blocks, unless it is nil.
	tokens []token
	// lost is the work that went into the last block that was not valid.
	lost                int
	literals, distances table
}

// block decodes the next block. If it is not valid, the caller must cut content back.
func (f *inflater) block() (p part, ok bool) {
	p.final, p.kind = f.read(1) == 1, partKind(f.read(2))
	var codes codeLengths
	switch p.kind {
	case storedBlock:
		p.padding, p.size = f.align(), f.read(16)
		complement := f.read(16)
		from := f.at >> 3
		f.at += 8 * p.size
		if p.size^complement != 0xffff || f.overrun() {
			return p, false
		}
		f.content = append(f.content, f.data[from:][:p.size]...)
		return p, true
	case fixedBlock:
		codes.setFixed()
	case dynamicBlock:
		before := f.bitReader
		if !codes.readHeader(&f.bitReader, &f.literals) {
			return p, false
		}
		if f.tokens != nil {
			var w bitWriter
			copyBits(&w, &before, f.at-before.at)
			p.header = w.finish()
		}
	default:
		return p, false
	}
	first := len(f.tokens)
	ok = f.literals.build(codes.literals[:]) && f.distances.build(codes.distances[:]) && f.symbols()
	p.tokens = f.tokens[first:]
	return p, ok
}

// symbols decodes up to the end of a block.
func (f *inflater) symbols() bool {
	const stride = 64 << 10
	for limit := len(f.content) + maxBlockContent; len(f.content) < limit && !f.overrun(); {
		f.content = buffer.Grow(f.content, stride+maxMatch+16)
		if f.tokens != nil {
			f.tokens = buffer.Grow(f.tokens, stride)
		}
		if ended, ok := f.someSymbols(len(f.content) + stride); ended || !ok {
			return ok && !f.overrun()
		}
	}
	return false
}

// someSymbols is the hot loop. It decodes until content reaches stop, beyond which it has room for a match.
func (f *inflater) someSymbols(stop int) (ended, ok bool) {
	out, n := f.content[:cap(f.content)], len(f.content)
	r, tokens, fresh := f.bitReader, f.tokens, max(f.start, f.window)
	for ok = true; n < stop && !r.overrun(); {
		input := r.peek()
		entry := f.literals.lookup(input)
		symbol, used := entry>>4, entry&15
		if symbol < endOfBlock && entry != 0 {
			out[n] = byte(symbol)
			n, r.at = n+1, r.at+used
			if tokens != nil {
				tokens = append(tokens, literal)
			}
			continue
		}
		if symbol <= endOfBlock || symbol >= literalSymbols {
			r.at += used
			ended, ok = true, symbol == endOfBlock
			break
		}
		length := maxMatch
		if symbol < literalSymbols-1 {
			base, extra := join(symbol-firstLength, 2)
			length = minMatch + base + int(input>>(used&63)&(1<<(extra&63)-1))
			used += extra
			ok = length < maxMatch // The longest has a symbol of its own, and could not be written this way again.
		}
		entry = f.distances.lookup(input >> (used & 63))
		used += entry & 15
		base, extra := join(entry>>4, 1)
		distance := 1 + base + int(input>>(used&63)&(1<<(extra&63)-1))
		r.at += used + extra
		from := n - distance
		if !ok || entry == 0 || distance > WindowSize || from < fresh && !f.reachBack(from, length) {
			ok = false
			break
		}
		if tokens != nil {
			tokens = append(tokens, match(length, distance))
		}
		if distance >= 8 {
			for i := 0; i < length; i += 8 {
				binary.LittleEndian.PutUint64(out[n+i:], binary.LittleEndian.Uint64(out[from+i:]))
			}
		} else {
			for i := range length {
				out[n+i] = out[from+i]
			}
		}
		n += length
	}
	f.content, f.bitReader, f.tokens = out[:n], r, tokens
	return ended, ok
}

// reachBack notes a match that begins before the piece's own content, and reports whether it may.
func (f *inflater) reachBack(from, length int) bool {
	if from < f.start {
		return false
	}
	for i := from; i < min(from+length, f.window); i++ {
		f.used[i] = true
	}
	return true
}
