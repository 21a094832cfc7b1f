// Package deflate turns a stretch of a file that holds deflate streams into its content and a
// recipe, from which it makes the very same bytes again.
//
// Two versions of a compressed file share no bytes, while their contents differ little. The content
// is what the streams hold, in order, with the bytes between them. The recipe is small because it
// repeats the choices of the usual encoders, and records only where the real one chose otherwise.
// The blocks of an LZ4 file are opened likewise, if package lz4 makes them again.
// Any bytes at all make the round trip: what is not a valid stream counts as content.
//
// Recipes exist only between two sites, and whoever uses one checks the result against its hashes.
// docs/formats/deflate.md describes them.
package deflate

import "sort"

// Margin is how many bytes beyond Limits.Until let a Piece finish its last deflate block.
const Margin = 256 << 10

// MaxExcess is how far a Piece's content may go beyond Limits.Content, with its window and last block.
const MaxExcess = WindowSize + maxBlockContent + 1<<20

// Point is a place in a file from which it can be opened: the beginning of a block, or anywhere
// between streams. The zero value with a Layout is the beginning of a file.
type Point struct {
	Layout Layout
	// Offset is of the byte in the file, and Content of its content.
	Offset, Content int64
	// Inside says that a block begins at that Bit of the byte, with Window as its history.
	Inside bool
	Bit    int
	Window []byte
	// Frame is how many bytes are left before the next header, in a Framed stream, plus one. In a Clustered file it is how many of the cluster lie before.
	Frame int
}

// Limits end a Piece at the first Point that is Until bytes on, or has so much Content before it.
type Limits struct {
	Until, Content int
	// Recipe keeps what the Recipe method needs.
	Recipe bool
}

// Piece is an opened stretch of a file. Opening another in its place reuses its memory.
type Piece struct {
	// Content begins with the Window of the Point from which it was opened.
	Content []byte
	// Size is how many bytes of the file the piece stands for.
	Size int

	from    Point
	parts   []part
	marks   []mark
	frames  []frame
	payload []byte
	reused  []token
	// cutShort says that the bytes ended within a block that compresses.
	cutShort bool
	inflater
}

// A mark is a Point within a Piece. Its bit counts in the payload, and history is -1 between streams. frame is that of an LZ4 file.
type mark struct{ bit, content, history, frame int }

// Open fills p with the content of data, which are a file's bytes from a Point on.
func (p *Piece) Open(data []byte, from Point, limits Limits) {
	p.from, p.parts, p.marks, p.frames, p.cutShort = from, p.parts[:0], p.marks[:0], nil, false
	data = data[:min(len(data), limits.Until+from.Layout.Margin())]
	until := min(limits.Until, len(data))
	if from.Layout == Framed {
		p.payload, p.frames = unframe(p.payload[:0], data, from.Frame-1)
		data = p.payload
		until = sort.Search(len(data), func(at int) bool { return p.fileOffset(at) >= limits.Until })
	}
	p.bitReader, p.content, p.tokens = bitReader{data: data}, p.Content[:0], nil
	p.content = append(p.content, from.Window...)
	p.window, p.used = len(from.Window), make([]bool, len(from.Window))
	if limits.Recipe {
		p.tokens = append(p.reused, literal)[:0]
	}
	full := func() bool { return p.at >= 8*until || len(p.content)-p.window >= limits.Content }

	open := false
	if from.Layout == LZ4 {
		p.openLZ4(until, p.window+limits.Content)
	} else if from.Inside && len(data) > 0 {
		open = p.stream(0, from.Bit, full)
	}
	// A false start costs up to a block. There is a limit to those, after which the rest counts as content.
	for wasted, scanned := 0, p.at>>3; !open && !full(); {
		end := min(until, p.at>>3+limits.Content-(len(p.content)-p.window))
		scanned = min(end, max(scanned, p.at>>3))
		var header, start int
		var ok bool
		if from.Layout == Clustered {
			header, start, ok = p.nextCluster(scanned, end-scanned)
		} else if from.Layout != Plain {
			header, start, ok = nextStream(data[scanned:], end-scanned)
		}
		if !ok || wasted > maxBlockContent {
			p.between(end)
			break
		}
		p.between(scanned + header)
		before, parts, marks := p.inflater.bitReader, len(p.parts), len(p.marks)
		content := len(p.content)
		p.between(scanned + start)
		p.marks = p.marks[:marks] // The header would be lost to one who began just after it.
		open = p.stream(len(p.content), 0, full)
		if p.at == 8*(scanned+start) {
			wasted += p.lost + start - header
			p.bitReader, p.content, p.parts, p.marks = before, p.content[:content], p.parts[:parts], p.marks[:marks]
			scanned += header + 1
		}
	}
	if len(p.marks) == 0 {
		p.mark(-1)
	}
	p.frames = p.frames[:framesBefore(p.frames, p.at>>3)]
	p.Content, p.Size, p.data = p.content, p.fileOffset(p.at>>3), nil
	if limits.Recipe {
		p.reused = p.tokens[:0]
	}
}

func (p *Piece) fileOffset(at int) int { return at + frameHeader*framesBefore(p.frames, at) }

func (p *Piece) mark(history int) { p.marks = append(p.marks, mark{p.at, len(p.content), history, 0}) }

// between takes the bytes before end as they are.
func (p *Piece) between(end int) {
	size := end - p.at>>3
	if size <= 0 {
		return
	}
	p.content = append(p.content, p.data[p.at>>3:end]...)
	p.at = 8 * end
	p.parts = append(p.parts, part{kind: outside, size: size})
	p.mark(-1)
}

// stream takes blocks until the last, one that is not valid, or until the piece is full. It reports the latter.
func (p *Piece) stream(history, skip int, full func() bool) (open bool) {
	first, content := len(p.parts), len(p.content)
	p.start = history
	p.parts = append(p.parts, part{kind: streamStart, padding: 1<<skip | p.read(skip)})
	for p.mark(history); !open; open = full() {
		at, size, tokens := p.at, len(p.content), len(p.tokens)
		block, ok := p.block()
		if !ok {
			p.cutShort = p.cutShort || block.kind == dynamicBlock && p.overrun() && len(p.content)-size > (p.at-at)/7
			p.lost = len(p.content) - size + (p.at-at)/8 + len(p.literals.short)
			p.at, p.content, p.tokens = at, p.content[:size], p.tokens[:tokens]
			break
		}
		p.parts = append(p.parts, block)
		if block.final {
			break
		}
		p.mark(history)
	}
	p.parts[first].size = len(p.content) - content
	p.parts = append(p.parts, part{kind: streamEnd, padding: p.align()})
	if !open {
		p.mark(-1)
	}
	return open
}

// End returns the Point at which the next piece begins. That may be within this one's last byte.
func (p *Piece) End() Point { return p.point(p.marks[len(p.marks)-1]) }

// Before returns the last Point from which a piece has the whole of the file's byte at offset,
// which must lie after the Point from which p was opened.
func (p *Piece) Before(offset int64) Point {
	i := sort.Search(len(p.marks), func(i int) bool { return p.from.Offset+int64(p.fileOffset(p.marks[i].bit>>3)) > offset })
	if i == 0 {
		return p.from
	}
	return p.point(p.marks[i-1])
}

// BeforeContent returns the last Point that has at most so much of the file's content before it.
func (p *Piece) BeforeContent(offset int64) Point {
	i := sort.Search(len(p.marks), func(i int) bool { return p.from.Content+int64(p.marks[i].content-p.window) > offset })
	if i == 0 {
		return p.from
	}
	return p.point(p.marks[i-1])
}

// Place returns about where in the piece the content at an offset comes from, and whether that is within a stream.
func (p *Piece) Place(content int) (offset int, inside bool) {
	i := sort.Search(len(p.marks), func(i int) bool { return p.marks[i].content > content })
	if i == 0 || i == len(p.marks) {
		return 0, false
	}
	before, after := p.marks[i-1], p.marks[i]
	return (before.bit + int(int64(after.bit-before.bit)*int64(content-before.content)/int64(after.content-before.content))) >> 3, before.history >= 0
}

func (p *Piece) point(m mark) Point {
	at := m.bit >> 3
	point := Point{Layout: p.from.Layout, Offset: p.from.Offset + int64(p.fileOffset(at)), Content: p.from.Content + int64(m.content-p.window), Frame: m.frame}
	if m.history >= 0 {
		point.Inside, point.Bit = true, m.bit&7
		point.Window = append([]byte(nil), p.Content[max(m.history, m.content-WindowSize):m.content]...)
	}
	if point.Layout == Clustered {
		point.Frame = (p.from.Frame + at) % clusterSize
	}
	if end := p.from.Frame - 1; point.Layout == Framed {
		if n := framesBefore(p.frames, at); n > 0 {
			end = p.frames[n-1].at + p.frames[n-1].length
		}
		point.Frame = max(0, end-at+1)
	}
	return point
}

// Needed returns the Window from which p was opened, with zeros for the bytes that its streams never copy.
func (p *Piece) Needed() []byte {
	window := make([]byte, p.window)
	for i, used := range p.used {
		if used {
			window[i] = p.Content[i]
		}
	}
	return window
}
