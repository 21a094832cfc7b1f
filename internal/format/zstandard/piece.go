package zstandard

import (
	"bytes"
	"errors"
	"io"
	"sort"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/buffer"
)

const (
	// MaxContent bounds a piece's content. What follows that in a frame without jobs is lost.
	MaxContent = 80 << 20
	// MaxHistory bounds a point's.
	MaxHistory = 1 << (maxJobWindowLog - 1)
	// PointMargin is how many bytes beyond Limits.Until let a piece reach the next point.
	PointMargin = MaxContent / 3
	// BlockMargin is the same for the end of a block, and what follows it for the encoder's sake.
	BlockMargin = 4 * maxBlock
	// lookAhead is the content after a block that may have decided where the encoder ended it.
	lookAhead = 2 * maxBlock
)

// Point is a place from which a file can be opened: between frames, or where a job begins.
type Point struct {
	// Offset is of the byte in the file, and Content of its content.
	Offset, Content int64
	// Inside says that a job of that Frame begins here, and may copy from History.
	Inside bool
	Frame
	History []byte
	// Lost says that no more of the file can be opened.
	Lost bool
}

// Limits end a Piece once it is Until bytes long or has so much Content.
type Limits struct {
	Until, Content int
	Purpose        Purpose
}

// Purpose says exactly where a Piece ends.
type Purpose int

const (
	// ToRead ends it after the block that reaches a limit.
	ToRead Purpose = iota
	// ToSeek ends it at the next point.
	ToSeek
	// ToRemake ends it as ToRead at Until, as ToSeek at Content, and with its frame. It has all that its encoder saw.
	ToRemake
)

// Piece is an opened stretch of a file. Opening another in its place reuses its memory.
type Piece struct {
	// Content begins with the History of the Point from which it was opened.
	Content []byte
	// Size is how many bytes of the file the piece stands for.
	Size int
	// End is where the next piece begins. It is Lost unless this one has ended at a point.
	End Point

	from Point
	// head is that of its first frame, and whole says that it has all of that.
	head  header
	whole bool
	// telling is where the blocks lie by which guesses are tried, beginning with that frame's first. lastTelling is the number of the furthest.
	telling     [][2]int
	lastTelling int

	decoder *zstd.Decoder
	trial   *Piece
}

// Open fills p with the content of data, which are a file's bytes from a Point on. What is not valid has no content.
func (p *Piece) Open(data []byte, from Point, limits Limits) {
	p.Content, p.Size, p.from = append(p.Content[:0], from.History...), 0, from
	p.head, p.whole, p.telling, p.lastTelling = header{Frame: from.Frame}, false, p.telling[:0], 0
	p.End = from
	for frames := 0; !p.End.Lost && p.Size < min(limits.Until, len(data)) && p.own() < limits.Content; {
		h, ok := header{Frame: from.Frame}, from.WindowLog >= minWindowLog && from.WindowLog <= maxWindowLog
		if !p.End.Inside {
			h, ok = readHeader(data[p.Size:])
		}
		if !ok {
			p.End.Lost = true
			break
		}
		if p.Size += h.size; h.skippable {
			p.End = p.point()
			continue
		}
		if frames++; frames == 1 {
			p.head = h
		}
		p.frame(data, h.Frame, limits)
		if p.End.Inside || limits.Purpose == ToRemake {
			p.whole = !from.Inside && !p.End.Inside && !p.End.Lost
			break
		}
	}
	if p.End.Lost {
		if p.own() == 0 {
			p.Size = min(limits.Until, len(data))
		}
		p.End = p.point()
		p.End.Lost = true
	}
}

// History returns that of the Point from which p was opened.
func (p *Piece) History() []byte { return p.from.History }

// own is how much of the content is not history.
func (p *Piece) own() int { return len(p.Content) - len(p.from.History) }

func (p *Piece) point() Point {
	return Point{Offset: p.from.Offset + int64(p.Size), Content: p.from.Content + int64(p.own())}
}

// A mark is the end of a block, in the piece and in its content.
type mark struct{ size, content int }

// frame adds the blocks that follow, up to the frame's end or a limit, and sets End.
func (p *Piece) frame(data []byte, f Frame, limits Limits) {
	var history []byte
	if p.End.Inside {
		history = p.from.History
	}
	start, began := p.Size, len(p.Content)
	ends, last := blockEnds(data[start:])
	p.End = Point{Lost: true}
	if len(ends) == 0 {
		return
	}
	p.telling = append(p.telling[:0], [2]int{start, start + ends[0]})
	// job is a place where one would begin. It is tried once a window of content follows it, since no block reaches back further.
	var job, enough *mark
	tryJob := func() bool {
		overlap, ok := p.overlap(data[job.size:], f, job.content, len(history))
		if ok {
			p.Content, p.Size = p.Content[:job.content], job.size
			p.End = p.point()
			p.End.Inside, p.End.Frame, p.End.History = true, f, bytes.Clone(p.Content[job.content-overlap:])
		}
		job = nil
		return ok
	}
	complete := p.decode(data[start:], ends, f, history, func(size int) (more bool) {
		p.Size = start + size
		now := mark{p.Size, len(p.Content)}
		long, full := p.Size >= limits.Until, p.own() >= limits.Content
		switch {
		case job != nil && now.content-job.content >= 1<<f.WindowLog && tryJob():
			return false
		case limits.Purpose == ToRead:
			return !long && !full
		case limits.Purpose == ToRemake && long && enough == nil:
			enough = &now
		case (long || full) && (now.content-began)%f.job() == 0 && f.WindowLog <= maxJobWindowLog:
			job = &now
		}
		return enough == nil || now.content-enough.content < lookAhead
	})
	switch {
	case p.End.Inside:
	case complete && last:
		p.Size = start + ends[len(ends)-1]
		if f.Checksum {
			p.Size = min(p.Size+checksumSize, len(data))
		}
		p.End = p.point()
	case enough != nil:
		p.Size = enough.size
	}
}

// overlap returns how much of the content before at the blocks need, if they need nothing else to give what follows it.
func (p *Piece) overlap(blocks []byte, f Frame, at, least int) (size int, ok bool) {
	if p.trial == nil {
		p.trial = new(Piece)
	}
	window, t, after := 1<<f.WindowLog, p.trial, p.Content[at:]
	// The program takes an eighth of the window up to level 7, a quarter up to 12, and half from there on.
	if size = max(least, window/8); f.WindowLog == maxJobWindowLog {
		size = max(least, window/4)
	}
	ends, _ := blockEnds(blocks)
	for ; size <= window/2; size *= 2 {
		t.Content = t.Content[:0]
		t.decode(blocks, ends, f, p.Content[at-size:at], func(int) bool { return len(t.Content) < len(after) })
		if bytes.Equal(t.Content, after) {
			return size, true
		}
	}
	return 0, false
}

// decode appends the content of the blocks with those ends to p's. After each it calls more with the bytes
// that it has taken, and stops unless that reports true. It reports whether it has taken them all.
func (p *Piece) decode(blocks []byte, ends []int, f Frame, history []byte, more func(taken int) bool) (complete bool) {
	if len(ends) == 0 {
		return false
	}
	if p.decoder == nil {
		// On one goroutine it reads a block, writes its content, and only then reads the next. The options are valid.
		p.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(1<<maxWindowLog), zstd.WithDecoderLowmem(false))
	}
	end := ends[len(ends)-1]
	input, skip := bytes.NewReader(blocks[:end]), len(history)
	if p.decoder.Reset(io.MultiReader(bytes.NewReader(leadIn(f, history)), input)) != nil {
		return false
	}
	defer p.decoder.Reset(nil) //nolint:errcheck // It only lets go of the input.
	_, err := p.decoder.WriteTo(writerFunc(func(content []byte) error {
		if skip > 0 {
			skip -= len(content)
			return nil
		}
		if len(p.Content)+len(content) > MaxContent {
			return errEnough
		}
		p.Content = append(buffer.Grow(p.Content, len(content)), content...)
		taken := ends[sort.SearchInts(ends, end-input.Len())]
		if !more(taken) && taken < end {
			return errEnough
		}
		return nil
	}))
	return err == nil
}

var errEnough = errors.New("enough has been read")

type writerFunc func([]byte) error

func (f writerFunc) Write(b []byte) (int, error) { return len(b), f(b) }

// Weight is about the memory that p takes.
func (p *Piece) Weight() int {
	if p.decoder == nil {
		return cap(p.Content)
	}
	return cap(p.Content) + 4<<maxWindowLog
}
