package deflate

import "math/bits"

// blockWriter turns parts back into bits.
type blockWriter struct {
	bitWriter
	scratch table
}

// startStream writes the bits that precede a stream's first block in its byte. A one lies above them.
func (w *blockWriter) startStream(padding int) {
	n := uint(max(0, bits.Len(uint(padding))-1))
	w.write(uint64(padding)&(1<<n-1), n)
}

// block writes a block, given the content from it on, and reports whether its header is valid.
func (w *blockWriter) block(p *part, content []byte) bool {
	head := uint64(p.kind) << 1
	if p.final {
		head |= 1
	}
	w.write(head, 3)
	var lengths codeLengths
	switch p.kind {
	case storedBlock:
		w.align(p.padding)
		w.write(uint64(uint16(p.size))|uint64(^uint16(p.size))<<16, 32)
		w.data = append(w.data, content[:p.size]...)
		return true
	case fixedBlock:
		lengths.setFixed()
	default:
		header := []byte(p.header.data)
		if !lengths.readHeader(&bitReader{data: header}, &w.scratch) {
			return false
		}
		copyBits(&w.bitWriter, &bitReader{data: header}, p.header.n)
	}
	var literals [len(lengths.literals)]uint16
	var distances [len(lengths.distances)]uint16
	assignCodes(literals[:], lengths.literals[:])
	assignCodes(distances[:], lengths.distances[:])
	at := 0
	for _, t := range p.tokens {
		if t == literal {
			w.write(uint64(literals[content[at]]), uint(lengths.literals[content[at]]))
			at++
			continue
		}
		symbol, extra := lengthSymbol(t.length())
		w.symbol(literals[symbol], lengths.literals[symbol], t.length()-minMatch, extra)
		symbol, extra = split(t.distance()-1, 1)
		w.symbol(distances[symbol], lengths.distances[symbol], t.distance()-1, extra)
		at += t.length()
	}
	w.write(uint64(literals[endOfBlock]), uint(lengths.literals[endOfBlock]))
	return true
}

// symbol writes a code, and then the extra low bits of value.
func (w *blockWriter) symbol(code uint16, length uint8, value, extra int) {
	w.write(uint64(code)|uint64(value&(1<<(extra&31)-1))<<(length&15), uint(length)+uint(extra))
}
