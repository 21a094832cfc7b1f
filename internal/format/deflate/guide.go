package deflate

import (
	"encoding/binary"
	"sort"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/delta"
)

const (
	// markEvery is how many tokens lie between two whose places are noted, and maxGuideTokens bounds their memory.
	markEvery, maxGuideTokens = 64, 4 << 20
	// lookBack is how many copies are searched for the source of a match.
	lookBack = 32
)

// Guide holds the tokens of an old version. Where the content is the same, an encoder nearly always chooses
// them again, and taking their word is several times quicker than repeating its search. The zero value is empty.
type Guide struct {
	// Copies say which stretches of the new content come from the old, which is that of the pieces added.
	Copies []delta.Copy

	// tokens cover the old content. Bytes that had none are a match from too far away.
	tokens []token
	marks  []int32
	size   int
}

// Reset empties the guide.
func (g *Guide) Reset() { *g = Guide{tokens: g.tokens[:0], marks: g.marks[:0]} }

// Add appends a piece's own content to the old. It must have been opened with Limits.Recipe.
func (g *Guide) Add(p *Piece) {
	for _, part := range p.parts {
		if len(g.tokens) > maxGuideTokens {
			return
		}
		switch part.kind {
		case fixedBlock, dynamicBlock:
			g.add(part.tokens...)
		case storedBlock, outside:
			g.Skip(part.size)
		default:
		}
	}
}

// Skip appends old content that has no tokens.
func (g *Guide) Skip(size int) {
	const longest = 1<<16 - 1
	for left := size; left > 0; left -= longest {
		g.add(match(min(left, longest), 2*WindowSize))
	}
}

func (g *Guide) add(tokens ...token) {
	size := g.size
	for i, t := range tokens {
		if (len(g.tokens)+i)%markEvery == 0 {
			g.marks = append(g.marks, int32(size))
		}
		size += t.size()
	}
	g.tokens = append(buffer.Grow(g.tokens, len(tokens)), tokens...)
	g.size = size
}

// allowance is how many wrong guesses a recipe for so much content may have. Each
// costs about a byte, and together they must stay small beside the delta.
func (g *Guide) allowance(content int) int {
	if g == nil {
		return 0
	}
	for _, c := range g.Copies {
		content -= int(c.N)
	}
	return 256 + len(g.Copies) + content/32
}

// follower moves forwards through the new content, and keeps its place in a guide.
type follower struct {
	*Guide
	// The copy in use ends at end, and lies shift bytes further on in the old content. copies counts it and those before it.
	copies, start, end, shift int
	// The token with the index next begins at old.
	next, old int
	// short is that of the model in use.
	short bool
}

// guess returns the token that the old version had at the place at, moved to suit the new content.
func (f *follower) guess(at int) (t token, ok bool) {
	if at >= f.end && !f.advance(at) || at < f.start {
		return literal, false
	}
	for f.old < at+f.shift && f.next < len(f.tokens) {
		f.old += f.tokens[f.next].size()
		f.next++
	}
	if f.old != at+f.shift || f.next == len(f.tokens) {
		return literal, false
	}
	if t = f.tokens[f.next]; t != literal || f.next+1 == len(f.tokens) {
		return f.moved(t, at)
	}
	// A literal may have been chosen for the sake of the match after it.
	_, ok = f.moved(f.tokens[f.next+1], at+1)
	return literal, ok
}

// moved returns the old token t as it would be at the place at, unless an edit touches it or its source.
func (f *follower) moved(t token, at int) (_ token, ok bool) {
	switch {
	case at+t.size()+minMatch > f.end, t.distance() > WindowSize:
		return literal, false
	case t == literal, at-t.distance() >= f.start:
		return t, true
	}
	source := at + f.shift - t.distance()
	for i := f.copies - 2; i >= max(0, f.copies-lookBack); i-- {
		if c := f.Copies[i]; source >= int(c.From) && source+t.length() < int(c.From+c.N) {
			distance := at - (source - int(c.From) + int(c.At))
			return match(t.length(), distance), distance <= model{short: f.short}.reach() && (t.length() > minMatch || distance <= tooFar)
		}
	}
	return literal, false
}

// advance takes the first copy that ends after at, and reports whether there is one.
func (f *follower) advance(at int) bool {
	for f.end <= at {
		if f.Guide == nil || f.copies == len(f.Copies) || len(f.marks) == 0 {
			return false
		}
		c := f.Copies[f.copies]
		f.copies++
		f.start, f.end, f.shift = int(c.At), int(c.At+c.N), int(c.From-c.At)
	}
	old := max(at, f.start) + f.shift
	mark := sort.Search(len(f.marks), func(i int) bool { return int(f.marks[i]) > old }) - 1
	f.next, f.old = mark*markEvery, int(f.marks[mark])
	return true
}

// suits reports whether the guide has nearly all of the first of tokens, which begin at at.
func (f follower) suits(at int, tokens []token) bool {
	const sample = 2048
	tokens = tokens[:min(len(tokens), sample)]
	guessed, wrong := 0, 0
	for _, t := range tokens {
		if guess, ok := f.guess(at); ok && guess == t {
			guessed++
		} else if ok {
			wrong++
		}
		at += t.size()
	}
	return guessed > len(tokens)/2 && wrong < guessed/16
}

// edits remembers the last place of each four bytes that are not in the old version. A match may now be found there.
type edits struct {
	last [1 << 14]int32
	// short is the same for three bytes, which count only nearby.
	short [1 << 14]int32
	// copies counts those before which all has been entered, and done is where the last of them ends.
	copies, done int
}

func editSlot(b []byte) uint32 { return binary.LittleEndian.Uint32(b) * 0x1e35a7bd >> 18 }

func shortSlot(b []byte) uint32 { return binary.LittleEndian.Uint32(b) << 8 * 0x1e35a7bd >> 18 }

// near reports whether an edit within reach begins as the content at at does, or just after it. The follower has a guess there.
func (e *edits) near(f *follower, content []byte, at int, guess token) bool {
	for ; e.copies < f.copies; e.copies++ {
		c := f.Copies[e.copies]
		for i := max(e.done-minMatch, at-WindowSize, 0); i < int(c.At) && i+4 <= len(content); i++ {
			e.last[editSlot(content[i:])] = int32(i + WindowSize)
			e.short[shortSlot(content[i:])] = int32(i + tooFar)
		}
		e.done = int(c.At + c.N)
	}
	if at+5 > len(content) || guess.length() <= minMatch && int(e.short[shortSlot(content[at:])]) >= at {
		return true
	}
	return int(max(e.last[editSlot(content[at:])], e.last[editSlot(content[at+1:])])) > at
}
