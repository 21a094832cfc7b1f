package deflate

import (
	"errors"
	"slices"
)

// ErrCorrupt reports a recipe that does not fit its content.
var ErrCorrupt = errors.New("corrupt deflate recipe")

// Codec writes and follows recipes. It holds 1.5 MB of tables that one piece after another can use.
type Codec struct {
	main, trial recipe
	// model suited the last piece, and is tried first for the next.
	model int
}

// recipe is the state that the writer and the reader of one recipe keep alike.
type recipe struct {
	coder
	predictor
	statistics
	found []token
	guide follower
	edits edits
}

// statistics is the odds of all that a recipe says.
type statistics struct {
	kinds                          [pieceEnd + 1]numbers
	paddings, sizes                [pieceEnd]numbers
	frameGaps, frameLengths        numbers
	counts, model, general         numbers
	final, toEnd, usual, fullFrame odds
	wrong                          [2][6]odds
	isLiteral, isChoice            [6]odds
	whole, isGuided                odds
	misled                         [2][3]odds
	choice                         [4]numbers
	shortBy, anyDistance           numbers

	// parts counts those so far, and first says that the latest was the first.
	parts                   int
	first                   bool
	lastKind                partKind
	lastModel, longestFrame int
	// lastWrong is 1 after a token that was not predicted, and mistakes counts those.
	lastWrong, mistakes int
	// lastMisled is the same for a guess, and searches counts the tokens that had none or a wrong one.
	lastMisled, searches int
	// allowance is how many more wrong guesses the writer will put up with.
	allowance int
}

func (r *recipe) restart(c coder, guide *Guide) {
	r.guide, r.edits, r.guided = follower{Guide: guide}, edits{}, false
	r.coder, r.statistics, r.steps, r.start = c, statistics{}, 0, 0
	r.reset(models[0], 0)
}

// Recipe returns what Bytes needs besides p's Content. p must have been opened with Limits.Recipe.
// Bytes needs the same guide, which may be nil.
func (c *Codec) Recipe(p *Piece, guide *Guide) []byte {
	r := &c.main
	r.restart(newWriter(), guide)
	r.allowance = guide.allowance(len(p.Content))
	r.number(&r.general, p.window)
	chooser := chooser{model: c.model % clusterModel}
	if p.from.Layout == Clustered {
		chooser.model = clusterModel
	}
	at := p.window
	for _, part := range p.parts {
		r.part(&part)
		switch part.kind {
		case streamStart:
			r.beginStream(p.Content, at, part.size)
		case fixedBlock, dynamicBlock:
			from, mistakes, searches := r.at, r.mistakes, r.searches
			r.block(&part, chooser.choose(r, &c.trial, part.tokens), 0)
			chooser.observe(r.mistakes-mistakes, r.searches-searches)
			r.header(&part, p.Content[from:])
		case storedBlock:
			r.skip(part.size)
		case streamEnd:
			at = r.at
		default:
			at += part.size
		}
	}
	r.part(&part{kind: pieceEnd})
	r.frames(p.frames, p.Size)
	c.model, r.content, c.trial.content = chooser.model, nil, nil
	return r.finish()
}

// Bytes returns the stretch of a file, of at most limit bytes, that a recipe makes of content.
func (c *Codec) Bytes(instructions, content []byte, guide *Guide, limit int) ([]byte, error) {
	r := &c.main
	r.restart(newReader(instructions), guide)
	defer func() { r.content = nil }()
	w := blockWriter{bitWriter: bitWriter{data: make([]byte, 0, limit)}}
	at, inside := r.number(&r.general, 0), false
	var p part
	// Every part but a stream's two ends takes at least a byte of the file.
	for parts := 0; parts <= 3*limit+3 && len(w.data) <= limit && at <= len(content) && !r.exhausted(); parts++ {
		p = part{tokens: p.tokens[:0]}
		r.part(&p)
		if inside != (p.kind <= streamEnd) || p.size > len(content)-at {
			break
		}
		switch p.kind {
		case streamStart:
			r.beginStream(content, at, p.size)
			w.startStream(p.padding)
			inside = true
		case streamEnd:
			w.align(p.padding)
			inside = false
		case outside:
			w.data = append(w.data, content[at:][:p.size]...)
			at += p.size
		case lz4Block:
			w.data = appendLZ4(w.data, content[at:][:p.size])
			at += p.size
		case pieceEnd:
			frames, ok := r.frames(nil, len(w.data))
			if !ok || len(w.data)+frameHeader*len(frames) > limit {
				return nil, ErrCorrupt
			}
			return reframe(w.data, frames), nil
		default:
			if !r.readBlock(&p, 8*limit) || !w.block(&p, content[at:]) {
				return nil, ErrCorrupt
			}
			at = r.at
		}
	}
	return nil, ErrCorrupt
}

func (r *recipe) readBlock(p *part, limit int) bool {
	from := r.at
	if p.kind == storedBlock {
		r.skip(p.size)
		return r.at <= len(r.content)
	}
	if !r.block(p, 0, limit) {
		return false
	}
	r.header(p, r.content[from:])
	return true
}

// beginStream starts on a stream of that size. Only the first of a piece can have a window.
func (r *recipe) beginStream(content []byte, at, size int) {
	start := at
	if r.first {
		start = 0
	}
	r.begin(content[:at+size], start, at)
}

func (r *recipe) skip(size int) { r.at, r.carried = r.at+size, literal }

// part codes what a part is, but for its tokens and header.
func (r *recipe) part(p *part) {
	r.first = r.parts == 0
	r.parts++
	p.kind = min(pieceEnd, partKind(r.repeated(&r.kinds[r.lastKind], int(p.kind))))
	r.lastKind = p.kind
	if p.kind <= dynamicBlock {
		p.final = r.bit(&r.final, p.final)
	}
	if p.kind == storedBlock || p.kind == streamStart || p.kind == streamEnd {
		p.padding = r.repeated(&r.paddings[p.kind], p.padding) & 0xff
	}
	if p.kind == storedBlock || p.kind == streamStart || p.kind == outside || p.kind == lz4Block {
		p.size = r.repeated(&r.sizes[p.kind], p.size)
	}
}

// block codes a block's model and tokens. A reader takes at most limit of those.
func (r *recipe) block(p *part, model, limit int) bool {
	if model = r.repeated(&r.statistics.model, model); model >= len(models) {
		return false
	}
	// zlib's greedy levels search little, and an edit changes their tokens far beyond it.
	steady := !models[model].greedy || models[model].hash == fourHash
	guided := r.bit(&r.isGuided, r.allowance > 0 && steady && r.guide.suits(r.at, p.tokens))
	if model != r.lastModel || guided != r.guided {
		r.lastModel, r.guided, r.guide.short = model, guided, models[model].short
		r.reset(models[model], r.at)
	}
	end := r.at
	for _, t := range p.tokens {
		end += t.size()
	}
	count, toEnd := limit, r.bit(&r.toEnd, end == len(r.content))
	if !toEnd {
		count = r.repeated(&r.counts, len(p.tokens))
	}
	if !r.reading {
		for _, t := range p.tokens {
			r.token(t)
		}
		return true
	}
	for len(p.tokens) < min(count, limit) && r.at < len(r.content) {
		t := r.token(literal)
		if r.at > len(r.content) || r.exhausted() {
			return false
		}
		p.tokens = append(p.tokens, t)
	}
	return true
}

// followsGuide codes whether the guide's guess holds, if it has one that no edit may have bettered.
func (r *recipe) followsGuide(t token) (guess token, holds bool) {
	guess, ok := r.guide.guess(r.at)
	if !ok || r.edits.near(&r.guide, r.content, r.at, guess) {
		return guess, false
	}
	if r.bit(&r.misled[r.lastMisled][min(guess.length()/minMatch, 2)], t != guess) {
		r.lastMisled = 1
		r.allowance--
		return guess, false
	}
	r.lastMisled, r.carried = 0, literal
	r.follow(guess)
	return guess, true
}

// token codes whether the guess or else the prediction holds, and if neither then what does.
func (r *recipe) token(t token) token {
	if r.guided {
		if guess, holds := r.followsGuide(t); holds {
			return guess
		}
	}
	r.searches++
	predicted := r.predict()
	class := min(max(0, predicted.length()-2), 4)
	if r.carried != literal {
		class = 5
	}
	if r.bit(&r.wrong[r.lastWrong][class], t != predicted) {
		r.lastWrong = 1
		r.mistakes++
		t = r.correction(t, predicted, class)
	} else {
		r.lastWrong, t = 0, predicted
	}
	r.follow(t)
	return t
}

func (r *recipe) correction(t, predicted token, class int) token {
	if predicted != literal && r.bit(&r.isLiteral[class], t == literal) {
		return literal
	}
	r.found = r.choices(r.found[:0])
	i := slices.IndexFunc(r.found, func(c token) bool { return c.distance() == t.distance() })
	if len(r.found) > 0 && r.bit(&r.isChoice[class], i >= 0) {
		last := len(r.found) - 1
		c := r.found[max(0, last-r.number(&r.choice[min(last, len(r.choice)-1)], last-i))]
		return r.upTo(t, c)
	}
	distance := min(r.number(&r.anyDistance, t.distance()-1)+1, WindowSize)
	longest := minMatch
	if distance <= r.at {
		longest = max(longest, commonPrefix(r.content[r.at:min(len(r.content), r.at+maxMatch)], r.content[r.at-distance:]))
	}
	return r.upTo(t, match(longest, distance))
}

// upTo codes the length of t, which is a beginning of longest.
func (r *recipe) upTo(t, longest token) token {
	if r.bit(&r.whole, t == longest) {
		return longest
	}
	return match(max(minMatch, longest.length()-r.number(&r.shortBy, longest.length()-t.length())), longest.distance())
}

// header codes a dynamic block's header, given the content from the block on.
func (r *recipe) header(p *part, content []byte) {
	const longest = 8 << 10 // bits
	if p.kind != dynamicBlock {
		return
	}
	if usual := usualHeader(p.tokens, content); r.bit(&r.usual, p.header == usual) {
		p.header = usual
		return
	}
	given := bitReader{data: []byte(p.header.data)}
	var w bitWriter
	for range min(longest, r.number(&r.general, p.header.n)) {
		w.write(uint64(r.plain(1, given.read(1))), 1)
	}
	p.header = w.finish()
}

// frames codes the headers that were taken out of a payload of that size.
func (r *recipe) frames(given []frame, size int) (frames []frame, ok bool) {
	count := r.number(&r.general, len(given))
	if count > size+1 {
		return nil, false
	}
	end := 0
	for i := range count {
		var f frame
		if !r.reading {
			f = given[i]
		}
		f.at = end + r.repeated(&r.frameGaps, f.at-end)
		// Most frames are full, and what a block leaves over follows them.
		if r.bit(&r.fullFrame, f.length == r.longestFrame) {
			f.length = r.longestFrame
		} else {
			f.length = r.number(&r.frameLengths, f.length)
		}
		if f.at > size {
			return nil, false
		}
		frames = append(frames, f)
		end = f.at + f.length
		r.longestFrame = max(r.longestFrame, f.length)
	}
	return frames, true
}
