package deflate

import "math/bits"

// coder is a binary arithmetic coder that runs in either direction. Each method takes a value and
// returns it: a writer codes the one given, and a reader ignores that and returns what was written.
// So one function describes both the writing and the reading of a recipe.
type coder struct {
	reading bool
	data    []byte
	// The interval is from low to high. A reader's code lies within it.
	low, high, code uint32
	// lacking counts the bytes that a reader wanted beyond the end.
	lacking int
}

// odds is how much likelier a zero is than a half, in 65536ths. It adapts to what it codes.
type odds int16

func newWriter() coder { return coder{high: 1<<32 - 1} }

func newReader(data []byte) coder {
	c := coder{reading: true, data: data, high: 1<<32 - 1}
	for range 4 {
		c.shiftIn()
	}
	return c
}

func (c *coder) shiftIn() {
	c.code <<= 8
	if len(c.data) == 0 {
		c.lacking++
		return
	}
	c.code, c.data = c.code|uint32(c.data[0]), c.data[1:]
}

// exhausted reports that a reader has gone beyond all that finish could have left out.
func (c *coder) exhausted() bool { return c.lacking > 3 }

func (c *coder) finish() []byte { return append(c.data, byte(c.low>>24)+1) }

func (c *coder) bit(o *odds, one bool) bool {
	const pace = 5
	zeros := int32(*o) + 1<<15
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(zeros)>>16)
	if c.reading {
		one = c.code > middle
	}
	if one {
		c.low, zeros = middle+1, zeros-zeros>>pace
	} else {
		c.high, zeros = middle, zeros+(1<<16-zeros)>>pace
	}
	*o = odds(zeros - 1<<15)
	for (c.low^c.high)>>24 == 0 {
		if c.reading {
			c.shiftIn()
		} else {
			c.data = append(c.data, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|0xff
	}
	return one
}

// plain codes the n low bits of v at one bit each.
func (c *coder) plain(n, v int) (coded int) {
	for i := n - 1; i >= 0; i-- {
		if c.bit(new(odds), v>>i&1 == 1) {
			coded |= 1 << i
		}
	}
	return coded
}

// numbers is what has been learnt about numbers of one kind.
type numbers struct {
	last  int
	same  odds
	width [30]odds
	top   [31][4]odds
}

// number codes one that is below 2^30: how many bits it has, and then those.
func (c *coder) number(m *numbers, v int) int {
	width := 0
	for width < len(m.width) && c.bit(&m.width[width], width < bits.Len(uint(v))) {
		width++
	}
	coded := min(width, 1)
	for width > bits.Len(uint(coded)) && coded < len(m.top[0]) {
		one := c.bit(&m.top[width][coded], v>>(width-bits.Len(uint(coded))-1)&1 == 1)
		coded <<= 1
		if one {
			coded++
		}
	}
	rest := width - bits.Len(uint(coded))
	return coded<<rest | c.plain(rest, v)
}

// repeated codes a number that is often the same as the last.
func (c *coder) repeated(m *numbers, v int) int {
	if !c.bit(&m.same, v == m.last) {
		m.last = c.number(m, v)
	}
	return m.last
}
