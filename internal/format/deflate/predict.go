package deflate

import (
	"encoding/binary"
	"math/bits"
)

// A model is the way in which an encoder chooses its tokens.
type model struct {
	hash hashKind
	// chain is how many earlier places are tried, or a quarter of it to better a match of good bytes.
	chain, good int
	// nice is the length that ends a search.
	nice int
	// lazy is the length from which a match is taken without a look at the next byte. A greedy
	// model never looks, and leaves the inside of a match that is longer than lazy out of its table.
	lazy   int
	greedy bool
	// short says that the window is of shortWindow bytes.
	short bool
}

type hashKind uint8

const (
	// zlibHash is of three bytes, as in zlib, GNU gzip and Info-ZIP. wideHash is zlib's at memory level 9.
	zlibHash hashKind = iota
	wideHash
	// fourHash is of four bytes, which is then the shortest match, as in Go's encoder and most fast ones.
	fourHash
)

// models are part of the format. The most common come first.
var models = [...]model{
	{chain: 128, good: 8, nice: 128, lazy: 16},            // zlib 6
	{chain: 4, good: 4, nice: 8, lazy: 4, greedy: true},   // 1
	{chain: 4096, good: 32, nice: 258, lazy: 258},         // 9
	{chain: 8, good: 4, nice: 16, lazy: 5, greedy: true},  // 2
	{chain: 32, good: 4, nice: 32, lazy: 6, greedy: true}, // 3
	{chain: 16, good: 4, nice: 16, lazy: 4},               // 4
	{chain: 32, good: 8, nice: 32, lazy: 16},              // 5
	{chain: 256, good: 8, nice: 128, lazy: 32},            // 7
	{chain: 1024, good: 32, nice: 258, lazy: 128},         // 8
	{hash: wideHash, chain: 128, good: 8, nice: 128, lazy: 16},
	{hash: wideHash, chain: 4096, good: 32, nice: 258, lazy: 258},
	{hash: fourHash, chain: 128, nice: 128, lazy: 16},                       // Go 6
	{hash: fourHash, chain: 4096, nice: 258, lazy: 258},                     // Go 9
	{hash: fourHash, chain: 1, nice: 258, lazy: 258, greedy: true},          // near many fast encoders
	{hash: fourHash, chain: 16, nice: 258, lazy: 258, greedy: true},         // near those with two tables
	{hash: wideHash, chain: 128, good: 8, nice: 128, lazy: 16, short: true}, // QEMU
}

// Only a Clustered file is tried with the last model, since release 0.5 lacks it.
const clusterModel, shortWindow = len(models) - 1, 4096

// reach returns how far back the model looks, if it is one of zlib.
func (m model) reach() int {
	if m.short {
		return zlibMaxDistance - WindowSize + shortWindow
	}
	return zlibMaxDistance
}

const (
	// zlibMaxDistance is how far back zlib looks: it keeps room for the longest match ahead.
	zlibMaxDistance = WindowSize - maxMatch - minMatch - 1
	// tooFar is the distance beyond which a match of the least length is not worth its bits.
	tooFar   = 4096
	longGram = 6
	// stepsPerByte bounds the search, whatever the content. Real streams at level 9 take far fewer.
	stepsPerByte = 256
)

// predictor repeats an encoder's search for matches. It follows the tokens that were really
// chosen, so a wrong guess does not spoil the next.
type predictor struct {
	model
	// content ends where the stream does, and the stream's history begins at start.
	content []byte
	start   int
	// at is where the next token begins. All places before inserted have been offered to the table.
	at, inserted int
	// carried is the match at at, if the look ahead from the byte before has found it.
	carried token
	steps   int
	// guided says that most tokens need no search.
	guided bool

	// head has the last place of each hash, and prev for each place the one before. They are never
	// cleared between streams, since only places after start count. zlib can't match start either.
	head [1 << 17]int32
	prev [WindowSize]int32
	// rank grows by one along each chain.
	rank [WindowSize]uint16
	// longHead and longPrev are the same for longGram bytes. They only make the search faster.
	longHead [1 << 16]int32
	longPrev [WindowSize]int32
}

// reset changes the model, and takes in the history before at.
func (p *predictor) reset(m model, at int) {
	clear(p.head[:])
	clear(p.longHead[:])
	p.model, p.at, p.inserted, p.carried = m, at, max(p.start, at-WindowSize), literal
}

// begin starts on a stream whose history begins at start.
func (p *predictor) begin(content []byte, start, at int) {
	p.content, p.start, p.at, p.inserted, p.carried = content, start, at, start, literal
}

func (p *predictor) shortest() int {
	if p.hash == fourHash {
		return minMatch + 1
	}
	return minMatch
}

func (p *predictor) hashAt(i int) uint32 {
	b := p.content[i:]
	switch p.hash {
	case zlibHash:
		return (uint32(b[0])<<10 ^ uint32(b[1])<<5 ^ uint32(b[2])) & (1<<15 - 1)
	case wideHash:
		return (uint32(b[0])<<12 ^ uint32(b[1])<<6 ^ uint32(b[2])) & (1<<16 - 1)
	default:
		return binary.BigEndian.Uint32(b) * 0x1e35a7bd >> 15
	}
}

// insert enters the places before end in the table.
func (p *predictor) insert(end int) {
	p.inserted = max(p.inserted, end-WindowSize-1)
	if p.leaps() {
		for i := p.inserted; i < min(end, len(p.content)-7); i++ {
			h := longHash(p.content[i:])
			p.longHead[h], p.longPrev[i&(WindowSize-1)] = int32(i), p.longHead[h]
		}
	}
	i, stop := p.inserted, min(end, len(p.content)-p.shortest()+1)
	if p.hash == zlibHash && i < stop { // the usual case, in a loop that rolls the hash
		h := uint32(p.content[i])<<5 ^ uint32(p.content[i+1])
		for _, b := range p.content[i+2 : stop+2] {
			h = (h<<5 ^ uint32(b)) & (1<<15 - 1)
			p.link(h, i)
			i++
		}
	}
	for ; i < stop; i++ {
		p.link(p.hashAt(i), i)
	}
	p.inserted = max(p.inserted, end)
}

func (p *predictor) link(hash uint32, i int) {
	last := p.head[hash]
	p.head[hash], p.prev[i&(WindowSize-1)], p.rank[i&(WindowSize-1)] = int32(i), last, p.rank[last&(WindowSize-1)]+1
}

// predict returns the token that the model would choose next.
func (p *predictor) predict() token {
	at, now := p.at, p.carried
	p.carried = literal
	p.insert(at + 1)
	if at+p.shortest() > len(p.content) {
		return literal
	}
	if now == literal {
		now = p.search(at, int(p.prev[at&(WindowSize-1)]), 0)
	}
	if now == literal || p.greedy || now.length() >= p.lazy || at+1+now.length() >= len(p.content) {
		return now
	}
	if p.carried = p.search(at+1, int(p.head[p.hashAt(at+1)]), now.length()); p.carried != literal {
		return literal
	}
	return now
}

// follow moves past the token that was really chosen.
func (p *predictor) follow(t token) {
	if t != literal {
		p.carried = literal
	}
	if p.greedy && t.length() > p.lazy {
		p.insert(p.at + 1)
		p.inserted = p.at + t.length()
	}
	p.at += t.size()
	p.steps -= stepsPerByte * t.size()
}

// search returns the best match at at that is longer than beat, among the places from first back.
func (p *predictor) search(at, first, beat int) token {
	s := search{at: at, first: first, chain: p.chain, floor: max(p.start, at-p.reach()), best: max(beat, p.shortest()-1)}
	switch {
	case p.hash == fourHash:
		s.floor = max(p.start, at-WindowSize)
	case beat >= p.good:
		s.chain /= 4
	}
	if first < s.floor || first == p.start { // Only the first place tried may lie at the very limit.
		return literal
	}
	if p.steps > WindowSize*stepsPerByte {
		s.chain = 1
	}
	s.ahead = p.content[at:min(len(p.content), at+maxMatch)]
	s.nice = min(p.nice, len(s.ahead))
	short := s
	switch {
	case !p.leaps() || first == s.floor || at+maxMatch+8 > len(p.content) || !p.leap(&s):
		s = short
		p.walk(&s)
	case s.from == 0 && s.best < longGram-1:
		s.nice = longGram - 1 // There is none longer.
		p.walk(&s)
	}
	if s.from == 0 || s.best == minMatch && !p.greedy && at-s.from > tooFar {
		return literal
	}
	return match(s.best, at-s.from)
}

// search is the state of one. The best match so far is at from, unless that is zero.
type search struct {
	ahead                         []byte
	at, first, floor, chain, nice int
	best, from                    int
}

// walk tries the places of the chain one after another, as the encoder does.
func (p *predictor) walk(s *search) {
	content, ahead, left := p.content, s.ahead, s.chain
	for candidate := s.first; left > 0; left-- {
		if binary.LittleEndian.Uint16(content[candidate+s.best-1:]) == binary.LittleEndian.Uint16(ahead[s.best-1:]) {
			n := commonPrefix(ahead, content[candidate:])
			if n > s.best && (p.hash != fourHash || p.greedy || n > 4 || s.at-candidate <= tooFar) {
				s.best, s.from = n, candidate
				if n >= s.nice {
					break
				}
			}
		}
		if candidate = int(p.prev[candidate&(WindowSize-1)]); candidate <= s.floor {
			break
		}
	}
	p.steps += s.chain - left
}

// leaps reports whether the model's chains are long enough for a second table to pay.
func (p *predictor) leaps() bool { return !p.greedy && !p.guided && p.chain > 32 }

func longHash(b []byte) uint16 {
	return uint16(binary.LittleEndian.Uint64(b) << (64 - 8*longGram) * 0x9e3779b97f4a7c15 >> 48)
}

// leap finds the match of at least longGram bytes that walk would, in far fewer steps. It reports false if it gave up.
//
// A longer match must also have the bytes around the end of the best, which are much rarer than
// the three at its start, so leap follows their chain. Ranks tell whether walk would have got that far.
func (p *predictor) leap(s *search) (done bool) {
	content, ahead, rank := p.content, s.ahead, p.rank[s.first&(WindowSize-1)]
	word, nearest, left := binary.LittleEndian.Uint32(ahead), s.first, 2*s.chain
	for !done && left > 0 {
		best := max(s.best, longGram-1)
		shift := min(best+1-longGram, s.at-1-nearest) // Later places are not in the table yet.
		done = true
		for place := int(p.longHead[longHash(content[s.at+shift:])]); place > s.floor+shift; place = int(p.longPrev[place&(WindowSize-1)]) {
			candidate := place - shift
			left--
			if left == 0 {
				done = false
				break
			}
			if candidate > nearest || binary.LittleEndian.Uint32(content[candidate:]) != word {
				continue
			}
			if int(rank-p.rank[candidate&(WindowSize-1)]) >= s.chain {
				break
			}
			if n := commonPrefix(ahead, content[candidate:]); n > best {
				s.best, s.from, nearest, done = n, candidate, candidate, n >= s.nice
				break
			}
		}
	}
	p.steps += 2*s.chain - left
	return done
}

// choices appends the matches at the present place that are longer than any nearer one.
// Whatever its rules, an encoder nearly always takes one of these, or its beginning.
func (p *predictor) choices(found []token) []token {
	const tries = 64
	at, best := p.at, minMatch-1
	if at+p.shortest() > len(p.content) {
		return found
	}
	ahead, candidate := p.content[at:min(len(p.content), at+maxMatch)], at
	for range tries {
		if candidate = int(p.prev[candidate&(WindowSize-1)]); candidate <= max(p.start, at-WindowSize) {
			break
		}
		if n := commonPrefix(ahead, p.content[candidate:]); n > best {
			best, found = n, append(found, match(n, at-candidate))
		}
	}
	return found
}

// commonPrefix is for a b that is at least as long as a.
func commonPrefix(a, b []byte) (n int) {
	for ; n+8 <= len(a); n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < len(a) && a[n] == b[n] {
		n++
	}
	return n
}
