package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

var (
	errUnlike = errors.New("the piece is too unlike its old version")
	errFull   = errors.New("no more fits")
)

// Order is what to open.
type Order struct {
	Spans []Span
	// Routes has those of the spans that have been surveyed, by their place in Spans.
	Routes map[int]Route
	// Wanted are the chunks. Their sizes may sum to 16 MiB.
	Wanted map[chunk.Name]bool
	// Thorough also opens the new stretches of a file that resembles its old version elsewhere. They gain only under the strong coder.
	Thorough bool
}

// encoder gathers an Opened.
type encoder struct {
	*workspace
	Order
	src Source
	// route is that of the span in work. Its From moves on.
	route Route
	out   Opened
	work  int
}

// Encode returns as many of the wanted chunks as it can in their opened form, and removes them from Wanted.
// It leaves out what has no likeness to an old version, and what it can't read or finish before ctx ends.
func (o *Opener) Encode(ctx context.Context, src Source, order Order) Opened {
	e := encoder{workspace: takeWorkspace(), Order: order, src: src}
	defer e.release()
	plain := 0
	for i, span := range order.Spans {
		var surveyed bool
		if e.route, surveyed = order.Routes[i]; !surveyed {
			e.route, _ = o.Survey(ctx, src, span)
		}
		if e.route.From.Layout == deflate.Plain {
			continue
		}
		var run []manifest.Span
		flush := func() {
			for len(run) > 0 {
				run = e.run(ctx, span.File, run)
			}
		}
		for x, err := range manifest.Extents(ctx, src.Nodes, span.File.entry(), span.Offset, span.Offset+span.Size) {
			if err != nil || x.Size > chunk.MaxSize || !e.Wanted[x.Name] || plain+int(x.Size) > maxPlain {
				flush()
				continue
			}
			run = append(run, x)
			plain += int(x.Size)
		}
		flush()
	}
	return e.out
}

func (e *encoder) number(values ...int) {
	for _, v := range values {
		e.out.Head = binary.AppendUvarint(e.out.Head, uint64(v))
	}
}

// run adds consecutive chunks of a file. If it meets a piece that is not worth opening, it returns those after it.
func (e *encoder) run(ctx context.Context, f File, run []manifest.Span) (rest []manifest.Span) {
	covered, stop := int64(run[0].Offset), end(run[len(run)-1])
	r, before := reader{Source: e.src, file: f}, e.out
	from, err := e.approach(ctx, &r, e.route.From, target{offset: covered})
	for err == nil && covered < stop {
		until := int(min(pieceBytes, stop-from.Offset))
		var data []byte
		if data, err = r.read(ctx, from.Offset, until+from.Layout.Margin()); err != nil {
			break
		}
		e.piece.Open(data, from, deflate.Limits{Until: until, Content: pieceContent, Recipe: true})
		last := e.out
		if err = e.addPiece(ctx, from, int(min(covered-from.Offset, int64(e.piece.Size))), int(stop-covered)); err != nil {
			e.out = last
			break
		}
		e.route.From = from
		covered, from = max(covered, from.Offset+int64(e.piece.Size)), e.piece.End()
	}
	if errors.Is(err, errUnlike) {
		e.route.From = e.piece.End()
		rest = run[max(1, sort.Search(len(run), func(i int) bool { return int64(run[i].Offset) >= e.route.From.Offset })):]
	}
	run = run[:sort.Search(len(run), func(i int) bool { return end(run[i]) > covered })]
	if len(run) == 0 {
		e.out = before
		return rest
	}
	e.number(0, len(run))
	for _, x := range run {
		e.number(int(x.Size))
		delete(e.Wanted, x.Name)
	}
	return rest
}

// spend counts content that has been opened. All of a segment's is bounded, whatever the file.
func (e *encoder) spend(ctx context.Context, content int) error {
	if e.work += content; e.work > maxWork {
		return errFull
	}
	return ctx.Err()
}

// approach returns the last point before t, given an earlier one.
func (e *encoder) approach(ctx context.Context, r *reader, from deflate.Point, t target) (deflate.Point, error) {
	if t.before(from) {
		return from, ErrCorrupt
	}
	for {
		limits := deflate.Limits{Until: int(min(t.offset-from.Offset, largestStep)), Content: pieceContent}
		if t.content {
			gap := int(min(t.offset-from.Content, pieceContent))
			limits = deflate.Limits{Until: min(e.bytesFor(from, gap), largestStep), Content: gap}
		}
		if limits.Content == 0 || limits.Until == 0 {
			return from, nil
		}
		data, err := r.read(ctx, from.Offset, limits.Until+from.Layout.Margin())
		if err != nil {
			return from, err
		}
		e.old.Open(data, from, limits)
		if err := e.spend(ctx, leastStep/16+len(e.old.Content)); err != nil {
			return from, err
		}
		switch next := e.old.End(); {
		case !t.before(next) && uint64(next.Offset) < r.file.Size:
			from = next
		case t.content:
			return e.old.BeforeContent(t.offset), nil
		default:
			return e.old.Before(t.offset), nil
		}
	}
}

// bytesFor returns about how many bytes of the old file, from a point on, hold so much content. It errs upwards.
func (e *encoder) bytesFor(from deflate.Point, content int) int {
	most, points := content+content/64+1<<10, e.route.Points
	if from.Layout == deflate.Plain {
		return most
	}
	i := sort.Search(len(points)-1, func(i int) bool { return points[i].Content >= from.Content+int64(content) })
	return int(min(max(points[i].Offset-from.Offset+1, 1), int64(most)))
}

// addPiece adds e.piece, which was opened from a point, but for its first skip bytes. Of the rest, at most wanted are needed.
func (e *encoder) addPiece(ctx context.Context, from deflate.Point, skip, wanted int) error {
	content := e.piece.Content
	e.number(e.piece.Size, skip, len(content))
	e.base = e.base[:0]
	e.guide.Reset()
	start := from.Content - int64(len(from.Window))
	if err := e.addBase(ctx, interval{start, start + int64(len(content))}); err != nil && !errors.Is(err, ErrMissing) {
		return err
	}
	e.number(0)
	if err := e.spend(ctx, len(content)+len(e.base)); err != nil {
		return err
	}
	anyway := e.Thorough && e.route.Related
	if len(e.base) == 0 && !anyway {
		return errUnlike
	}
	var base delta.Bases
	base.Add(e.base)
	e.delta.Reset(&base)
	e.delta.Add(content, func(_, _, _ int) {})
	patch := e.delta.Patch()
	// The literals should compress as the content did. An LZ4 block spans several segments, each of which carries all of its new content.
	needed := int64(min(wanted, e.piece.Size-skip))
	if !anyway && 8*int64(len(patch.Literals))*int64(e.piece.Size) > 7*needed*int64(len(content)) ||
		from.Layout == deflate.LZ4 && int64(len(patch.Literals)) > needed {
		return errUnlike
	}
	e.guide.Copies, _ = patch.Apply(content, &base) // It changes no byte, and finds the copies that the receiver will.
	recipe := e.codec.Recipe(&e.piece, &e.guide)
	e.number(len(patch.Steps), len(patch.Literals), len(recipe))
	e.out.Head = append(e.out.Head, recipe...)
	e.out.Steps = append(e.out.Steps, patch.Steps...)
	e.out.Literals = append(e.out.Literals, patch.Literals...)
	const sizes = 1 << 20 // of the chunks, which follow
	if max(len(e.out.Head)+sizes, len(e.out.Steps), len(e.out.Literals)) > MaxStream {
		return errFull
	}
	return nil
}

// addBase gathers in e.base the old content that a stretch of the new resembles, and says where that is.
func (e *encoder) addBase(ctx context.Context, within interval) error {
	points, stretches := e.route.Points, resembled(e.route.Hits, within)
	if e.route.Whole {
		stretches = []interval{{0, points[1].Content}}
	}
	r := reader{Source: e.src, file: e.route.Old, data: e.data[:0]}
	defer func() { e.data = r.data }()
	for _, in := range stretches {
		i := sort.Search(len(points), func(i int) bool { return points[i].Content > in.from }) - 1
		if e.route.Whole {
			i = 0
		}
		if i < 0 || i == len(points)-1 || in.from-points[i].Content > baseContent {
			continue
		}
		from := points[i]
		if in.from-from.Content > leastStep/2 {
			var err error
			if from, err = e.approach(ctx, &r, from, target{in.from, true}); err != nil {
				return err
			}
		}
		size := int(min(in.to-from.Content, int64(baseContent-len(e.base)-deflate.WindowSize)))
		if size <= 0 {
			continue
		}
		limits := deflate.Limits{Until: e.bytesFor(from, size), Content: size, Recipe: true}
		data, err := r.read(ctx, from.Offset, limits.Until+from.Layout.Margin())
		if err != nil {
			return err
		}
		e.old.Open(data, from, limits)
		e.base = append(e.base, e.old.Content[len(from.Window):]...)
		e.guide.Add(&e.old)
		e.addStretch(from, limits, r.extents)
	}
	return nil
}

// addStretch tells the receiver how to open what e.old holds, which lies in some of these extents.
func (e *encoder) addStretch(from deflate.Point, limits deflate.Limits, extents []manifest.Span) {
	const peek = 16 // bytes beyond a piece that may have decided how it ends
	for len(extents) > 1 && int64(extents[len(extents)-1].Offset) >= from.Offset+int64(e.old.Size+peek) {
		extents = extents[:len(extents)-1]
	}
	e.number(len(extents))
	for _, x := range extents {
		e.out.Head = append(e.out.Head, x.Name[:]...)
	}
	inside := 0
	if from.Inside {
		inside = 1 + from.Bit
	}
	e.number(int(from.Offset-int64(extents[0].Offset)), int(from.Layout), inside, from.Frame, len(from.Window), limits.Until, limits.Content)
	e.out.Literals = append(e.out.Literals, e.old.Needed()...)
}
