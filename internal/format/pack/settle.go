package pack

// mostGuesses bounds the mixtures of versions that Settle tries for one frame.
const mostGuesses = 256

// Doubt is a stretch of a pack whose bytes may be any of several versions, or none.
type Doubt struct {
	Offset int
	// Versions are of one length, and have the likeliest first.
	Versions [][]byte
}

func (d Doubt) end() int { return d.Offset + len(d.Versions[0]) }

// Settle puts into buf, frame by frame, the versions with which the frame opens. The doubts
// ascend and do not overlap. A frame that no guess opens is left as a hole, for Salvage.
func (c *Cipher) Settle(buf []byte, doubts []Doubt) {
	g := guesser{Cipher: c, buf: buf}
	for _, d := range doubts {
		copy(buf[d.Offset:], d.Versions[0])
	}
	for g.offset < len(buf) && len(doubts) > 0 {
		if doubts[0].end() <= g.offset {
			doubts = doubts[1:]
			continue
		}
		g.length = 0
		g.settle(doubts)
		g.offset += g.length
		for found := g.length > 0; !found && g.offset < len(buf); {
			g.offset++
			_, found = c.header(&g.scratch, buf[g.offset:], g.offset)
		}
	}
}

// guesser works on the frame at offset.
type guesser struct {
	*Cipher
	scratch   scratch
	buf, room []byte
	// length is the frame's, once some guess has shown its header.
	offset, length int
	guesses        int
}

// settle first takes the same version of every doubt, as suits a shard that is wrong throughout. Then it mixes them.
func (g *guesser) settle(doubts []Doubt) {
	for version := range MaxData + Spares {
		g.guesses = 1
		if g.guess(doubts, func(d Doubt) [][]byte { return d.Versions[min(version, len(d.Versions)-1):][:1] }) {
			return
		}
	}
	g.guesses = mostGuesses
	g.guess(doubts, func(d Doubt) [][]byte { return d.Versions })
}

// guess reports whether the frame opens with some choice of the doubts that lie in it.
func (g *guesser) guess(doubts []Doubt, choices func(Doubt) [][]byte) bool {
	end := g.offset + headerSize
	if len(doubts) == 0 || doubts[0].Offset >= end {
		length, ok := g.header(&g.scratch, g.buf[g.offset:], g.offset)
		if !ok {
			return false
		}
		g.length, end = length, g.offset+length
	}
	if len(doubts) == 0 || doubts[0].Offset >= end {
		g.guesses--
		contents, length := g.next(&g.scratch, g.room, g.buf, g.offset)
		if length > 0 {
			g.room = contents
		}
		return length > 0
	}
	d := doubts[0]
	from := max(d.Offset, g.offset) // What lies before belongs to a frame that is settled.
	for _, version := range choices(d) {
		if g.guesses == 0 {
			break
		}
		copy(g.buf[from:], version[from-d.Offset:])
		if g.guess(doubts[1:], choices) {
			return true
		}
	}
	copy(g.buf[from:], d.Versions[0][from-d.Offset:])
	return false
}
