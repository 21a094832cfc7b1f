package deflate

import "math/bits"

// The alphabets and limits of RFC 1951.
const (
	// WindowSize is how far back a match may reach.
	WindowSize = 32 << 10
	minMatch   = 3
	maxMatch   = 258

	endOfBlock      = 256
	firstLength     = 257
	literalSymbols  = 286
	distanceSymbols = 30
	headerSymbols   = 19
	maxCodeLength   = 15
)

// A token is a literal, which is zero since the content has its byte, or else a match.
type token uint32

const literal token = 0

func match(length, distance int) token { return token(length<<16 | (distance - 1)) }

func (t token) length() int   { return int(t >> 16) }
func (t token) distance() int { return int(t&0xffff) + 1 }

// size is how much content the token stands for.
func (t token) size() int { return max(1, t.length()) }

// split returns the symbol of a value, and how many of its low bits follow as they are. Lengths
// and distances are both coded so, with four and with two symbols for each power of two.
func split(value, log int) (symbol, extra int) {
	extra = max(0, bits.Len(uint(value))-1-log)
	return extra<<log + value>>extra, extra
}

// join returns the least value of a symbol, and the number of its extra bits.
func join(symbol, log int) (base, extra int) {
	extra = max(0, symbol>>log-1)
	return (symbol - extra<<log) << extra, extra
}

func lengthSymbol(length int) (symbol, extra int) {
	if length == maxMatch {
		return literalSymbols - 1, 0
	}
	symbol, extra = split(length-minMatch, 2)
	return firstLength + symbol, extra
}

// codeLengths are a block's two Huffman codes.
type codeLengths struct {
	literals  [literalSymbols + 2]uint8
	distances [distanceSymbols + 2]uint8
}

func (c *codeLengths) setFixed() {
	for i := range c.literals {
		switch {
		case i >= 144 && i < 256:
			c.literals[i] = 9
		case i >= 256 && i < 280:
			c.literals[i] = 7
		default:
			c.literals[i] = 8
		}
	}
	for i := range c.distances {
		c.distances[i] = 5
	}
}

// assignCodes fills codes with the canonical code of each symbol, in the order in which its bits are
// written. It reports whether the lengths make a complete code, or one of a single symbol or none.
func assignCodes(codes []uint16, lengths []uint8) bool {
	var count, next [maxCodeLength + 2]int
	for _, n := range lengths {
		count[n]++
	}
	for n := 1; n <= maxCodeLength; n++ {
		next[n+1] = (next[n] + count[n]) << 1
	}
	for symbol, n := range lengths {
		codes[symbol] = bits.Reverse16(uint16(next[n])) >> (16 - n)
		next[n]++
	}
	return next[maxCodeLength+1] == 2<<maxCodeLength || count[0] >= len(lengths)-1
}

// tableBits of input find most symbols at once.
const tableBits = 11

// table decodes a Huffman code. An entry is a symbol times 16 plus its length, or zero.
type table struct {
	short [1 << tableBits]uint16
	// long has, for the symbols that short lacks, the entry times 65536 plus the code, shortest first.
	long []uint32
}

func (t *table) build(lengths []uint8) bool {
	var codes [literalSymbols + 2]uint16
	if !assignCodes(codes[:], lengths) {
		return false
	}
	clear(t.short[:])
	for symbol, n := range lengths {
		for i := int(codes[symbol]); n > 0 && n <= tableBits && i < len(t.short); i += 1 << n {
			t.short[i] = uint16(symbol<<4) | uint16(n)
		}
	}
	t.long = t.long[:0]
	for length := uint8(tableBits + 1); length <= maxCodeLength; length++ {
		for symbol, n := range lengths {
			if n == length {
				t.long = append(t.long, (uint32(symbol<<4)|uint32(n))<<16|uint32(codes[symbol]))
			}
		}
	}
	return true
}

// lookup returns the entry of the code with which input begins.
func (t *table) lookup(input uint64) int {
	if entry := t.short[input&(1<<tableBits-1)]; entry != 0 {
		return int(entry)
	}
	return t.search(input)
}

//go:noinline
func (t *table) search(input uint64) int {
	for _, e := range t.long {
		if uint16(input&(1<<(e>>16&15)-1)) == uint16(e) {
			return int(e >> 16)
		}
	}
	return 0
}

// headerOrder is the order in which a header gives the lengths of its own code.
var headerOrder = [headerSymbols]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// A header's symbols from repeatLast on stand for runs: of the last length, and of few and many zeros.
const repeatLast, fewZeros, manyZeros = 16, 17, 18

var runSymbols = [...]struct{ least, extra int }{repeatLast: {3, 2}, fewZeros: {3, 3}, manyZeros: {11, 7}}

// readHeader reads the codes of a dynamic block. It uses scratch for the header's own.
func (c *codeLengths) readHeader(r *bitReader, scratch *table) bool {
	literals, distances := firstLength+r.read(5), 1+r.read(5)
	var own [headerSymbols]uint8
	for _, symbol := range headerOrder[:4+r.read(4)] {
		own[symbol] = uint8(r.read(3))
	}
	if literals > literalSymbols || distances > distanceSymbols || !scratch.build(own[:]) {
		return false
	}
	lengths := make([]uint8, 0, 2*literalSymbols)
	for len(lengths) < literals+distances {
		entry := scratch.lookup(r.peek())
		r.at += entry & 15
		length, times := uint8(entry>>4), 1
		if entry == 0 || length == repeatLast && len(lengths) == 0 {
			return false
		}
		if symbol := length; symbol >= repeatLast {
			length, times = 0, runSymbols[symbol].least+r.read(runSymbols[symbol].extra)
			if symbol == repeatLast {
				length = lengths[len(lengths)-1]
			}
		}
		for range times {
			lengths = append(lengths, length)
		}
	}
	*c = codeLengths{}
	copy(c.literals[:], lengths[:literals])
	copy(c.distances[:], lengths[literals:])
	return len(lengths) == literals+distances && !r.overrun()
}
