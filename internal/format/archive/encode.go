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
	"github.com/meshvault/meshvault/internal/format/zstandard"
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
	// Basic keeps to what release 0.5 can decode.
	Basic bool
	// Encoders are those of zstd that the receiver has too. Without any, no file of that format is opened, nor used as a base.
	Encoders []zstandard.Encoder
}

// encoder gathers an Opened.
type encoder struct {
	*workspace
	Order
	src Source
	// route is that of the span in work. Its From moves on.
	route Route
	out   Opened
}

// Encode returns as many of the wanted chunks as it can in their opened form, and removes them from Wanted.
// It leaves out what has no likeness to an old version, and what it can't read or finish before ctx ends.
func (o *Opener) Encode(ctx context.Context, src Source, order Order) Opened {
	e := encoder{workspace: takeWorkspace(order.Encoders), Order: order, src: src}
	defer e.release()
	plain := 0
	for i, span := range order.Spans {
		var surveyed bool
		if e.route, surveyed = order.Routes[i]; !surveyed {
			e.route, _ = o.Survey(ctx, src, span)
		}
		zstd := e.route.From.Layout == Zstd || len(e.route.Points) > 0 && e.route.Points[0].Layout == Zstd
		if e.route.From.Layout == deflate.Plain || zstd && len(order.Encoders) == 0 || e.route.From.Layout == deflate.Clustered && order.Basic {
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
	piece, bounds := e.piece.of(from.Layout), boundsOf(from.Layout)
	for err == nil && covered < stop {
		until := int(min(int64(bounds.pieceBytes), stop-from.Offset))
		var data []byte
		if data, err = r.read(ctx, from.Offset, until+piece.margin(from.Layout, toSend)); err != nil {
			break
		}
		piece.open(data[:min(len(data), until+piece.margin(from.Layout, toSend))], from, deflate.Limits{Until: until, Content: bounds.pieceContent}, toSend)
		content, size := piece.opened()
		if err = e.spend(ctx, leastStep/16+len(content)); err == nil && from.Offset+int64(size) > covered {
			last := e.out
			if err = e.addPiece(ctx, data, from, int(covered-from.Offset), int(stop-covered)); err != nil {
				e.out = last
			}
		}
		if err == nil {
			e.route.From = from
			covered, from = max(covered, from.Offset+int64(size)), piece.end()
		}
	}
	if errors.Is(err, errUnlike) {
		e.route.From = piece.end()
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

// approach returns the last point before t, given an earlier one.
func (e *encoder) approach(ctx context.Context, r *reader, from deflate.Point, t target) (deflate.Point, error) {
	if t.before(from) {
		return from, ErrCorrupt
	}
	if from.Layout == Zstd { // A route has nearly all of its points.
		return from, nil
	}
	for old := &e.old.deflate; ; {
		limits := deflate.Limits{Until: int(min(t.offset-from.Offset, largestStep)), Content: deflateBounds.pieceContent}
		if t.content {
			gap := int(min(t.offset-from.Content, int64(limits.Content)))
			limits = deflate.Limits{Until: min(e.bytesFor(from, gap), largestStep), Content: gap}
		}
		if limits.Content == 0 || limits.Until == 0 {
			return from, nil
		}
		data, err := r.read(ctx, from.Offset, limits.Until+from.Layout.Margin())
		if err != nil {
			return from, err
		}
		old.Open(data, from, limits)
		if err := e.spend(ctx, leastStep/16+len(old.Content)); err != nil {
			return from, err
		}
		switch next := old.End(); {
		case !t.before(next) && uint64(next.Offset) < r.file.Size:
			from = next
		case t.content:
			return old.BeforeContent(t.offset), nil
		default:
			return old.Before(t.offset), nil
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

// addPiece adds the piece that was opened from data at a point, but for its first skip bytes. Of the rest, at most wanted are needed.
func (e *encoder) addPiece(ctx context.Context, data []byte, from deflate.Point, skip, wanted int) error {
	piece, bounds, before := e.piece.of(from.Layout), boundsOf(from.Layout), e.out
	content, size := piece.opened()
	patch, cost, err := e.addPatch(ctx, from, skip, content, false)
	if err != nil {
		return err
	}
	inner := &e.piece.inner
	nested := !e.Basic && len(patch.Literals) > len(content)/nestedFrom && len(e.base) > 0 && mayNest(content) &&
		openInner(inner, content, bounds.nested().maxContent-deflate.MaxExcess, true) && len(inner.Content) > len(content)+len(content)/16
	if nested {
		e.out = before
		if patch, cost, err = e.addPatch(ctx, from, skip, inner.Content, true); err != nil {
			return err
		}
	}
	// An LZ4 block spans several segments, each of which carries all of its new content.
	needed := min(wanted, size-skip)
	if cost > needed*7/8 && (!e.Thorough || !e.route.Related) || from.Layout == Zstd && cost > needed*9/8 ||
		from.Layout == deflate.LZ4 && len(patch.Literals) > needed {
		return errUnlike
	}
	e.number(len(patch.Steps), len(patch.Literals))
	e.out.Steps = append(e.out.Steps, patch.Steps...)
	e.out.Literals = append(e.out.Literals, patch.Literals...)
	var recipe []byte
	if nested {
		recipe, err = e.nestedRecipe(ctx, inner, piece, data)
	} else {
		recipe, err = piece.recipe(ctx, &e.kitchen, data)
	}
	e.number(len(recipe))
	e.out.Head = append(e.out.Head, recipe...)
	const sizes = 1 << 20 // of the chunks, which follow
	if max(len(e.out.Head)+sizes, len(e.out.Steps), len(e.out.Literals)) > MaxStream {
		return errFull
	}
	return err
}

// addPatch begins a piece with its sizes and its base. It returns the patch that makes content of that, and about what this will cost on the link.
func (e *encoder) addPatch(ctx context.Context, from deflate.Point, skip int, content []byte, nested bool) (patch delta.Patch, cost int, err error) {
	outer, size := e.piece.of(from.Layout).opened()
	bounds := boundsOf(from.Layout)
	switch {
	case nested:
		e.number(nestedCodec, int(from.Layout))
		bounds = bounds.nested()
		e.work += len(content)
	case from.Layout == Zstd:
		e.number(otherCodec, int(from.Layout))
	}
	e.number(size, skip, len(content))
	e.base = e.base[:0]
	e.guide.Reset()
	start, windows := from.Content-int64(len(from.Window)), -len(e.out.Literals)
	if err := e.addBase(ctx, interval{start, start + int64(len(outer))}, bounds.baseContent, nested); err != nil && !errors.Is(err, ErrMissing) {
		return patch, 0, err
	}
	e.number(0)
	if windows += len(e.out.Literals); from.Layout != Zstd {
		windows = 0 // They are mostly zeros.
	}
	if err := e.spend(ctx, len(e.base)); err != nil {
		return patch, 0, err
	}
	if len(e.base) == 0 && (!e.Thorough || !e.route.Related) {
		return patch, 0, errUnlike
	}
	var base delta.Bases
	base.Add(e.base)
	e.patch.Reset(&base)
	e.patch.Add(content, func(_, _, _ int) {})
	patch = e.patch.Patch()
	e.guide.Copies, _ = patch.Apply(content, &base) // It changes no byte, and finds the copies that the receiver will.
	// The literals should compress as the content did.
	return patch, int(int64(len(patch.Literals)+windows) * int64(size) / int64(max(len(content), 1))), nil
}

// addBase gathers in e.base the old content that a stretch of the new resembles, and says where that is.
func (e *encoder) addBase(ctx context.Context, within interval, most int, nested bool) error {
	points := e.route.Points
	if len(points) == 0 {
		return nil
	}
	old, bounds := e.old.of(points[0].Layout), boundsOf(points[0].Layout)
	stretches := resembled(e.route.Hits, within, bounds)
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
		if i < 0 || i == len(points)-1 || in.from-points[i].Content > int64(bounds.maxContent) {
			continue
		}
		from := points[i]
		if in.from-from.Content > leastStep/2 {
			var err error
			if from, err = e.approach(ctx, &r, from, target{in.from, true}); err != nil {
				return err
			}
		}
		size := int(min(in.to-from.Content, int64(most-len(e.base)-bounds.window)))
		if int64(size) <= in.from-from.Content {
			continue
		}
		limits := deflate.Limits{Until: e.bytesFor(from, size), Content: size}
		data, err := r.read(ctx, from.Offset, limits.Until+old.margin(from.Layout, asBase))
		if err != nil {
			return err
		}
		e.extendBase(data, from, limits, nested, most)
		e.addStretch(old, from, limits, r.extents)
	}
	return nil
}

// extendBase opens a stretch of an old file, and appends it to the base, which may have about that much. Both ends do that alike.
func (w *workspace) extendBase(data []byte, from deflate.Point, limits deflate.Limits, nested bool, most int) {
	old := w.old.of(from.Layout)
	old.open(data, from, limits, asBase)
	content, _ := old.opened()
	if from.Layout != Zstd { // Only its window is whole. The piece's own lies about there.
		content = content[len(from.Window):]
	}
	switch {
	case nested:
		openInner(&w.old.inner, content, max(most-len(w.base), 0), true)
		content = w.old.inner.Content
		w.guide.Add(&w.old.inner)
	case from.Layout == Zstd:
		w.guide.Skip(len(content))
	default:
		w.guide.Add(&w.old.deflate.Piece)
	}
	w.base = append(w.base, content...)
}

// addStretch tells the receiver how to open what old holds, which lies in some of these extents.
func (e *encoder) addStretch(old codec, from deflate.Point, limits deflate.Limits, extents []manifest.Span) {
	const peek = 16 // bytes beyond a piece that may have decided how it ends
	_, size := old.opened()
	for len(extents) > 1 && int64(extents[len(extents)-1].Offset) >= from.Offset+int64(size+peek) {
		extents = extents[:len(extents)-1]
	}
	e.number(len(extents))
	for _, x := range extents {
		if e.out.Head = append(e.out.Head, x.Name[:]...); x.Hole() {
			e.number(int(x.Size))
		}
	}
	inside := 0
	if from.Inside {
		inside = 1 + from.Bit
	}
	e.number(int(from.Offset-int64(extents[0].Offset)), int(from.Layout), inside, from.Frame, len(from.Window), limits.Until, limits.Content)
	e.out.Literals = append(e.out.Literals, old.needed()...)
}
