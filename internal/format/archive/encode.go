package archive

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// An old file of up to smallFile bytes of content is a base as a whole.
const smallFile = 1 << 20

var (
	errUnlike = errors.New("the file is too unlike its old version")
	errFull   = errors.New("no more fits")
)

// encoder gathers an Opened.
type encoder struct {
	*Opener
	*workspace
	src Source
	// unlike allows what has no likeness to an old version.
	unlike bool
	out    Opened
	work   int
}

// Encode returns as many of the wanted chunks as it can in their opened form, and removes them
// from wanted. Unless unlike is set, it leaves out files that have no old version, and long stretches that are mostly new.
// What it can't read or finish before ctx ends is left out. Their sizes may sum to 16 MiB.
func (o *Opener) Encode(ctx context.Context, src Source, spans []Span, wanted map[chunk.Name]bool, unlike bool) Opened {
	e := encoder{Opener: o, workspace: takeWorkspace(), src: src, unlike: unlike}
	defer e.release()
	plain := 0
	for _, span := range spans {
		var run []manifest.Span
		flush := func() {
			for _, x := range run[:e.run(ctx, span, run)] {
				delete(wanted, x.Name)
			}
			run = nil
		}
		for x, err := range manifest.Extents(ctx, src.Nodes, span.File.entry(), span.Offset, span.Offset+span.Size) {
			if err != nil || x.Size > chunk.MaxSize || !wanted[x.Name] || plain+int(x.Size) > maxPlain {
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

// run adds consecutive chunks of a file, and returns how many of them it got through.
func (e *encoder) run(ctx context.Context, span Span, run []manifest.Span) (done int) {
	if len(run) == 0 {
		return 0
	}
	covered, stop := int64(run[0].Offset), end(run[len(run)-1])
	from, old, err := e.begin(ctx, span, covered)
	r, before := reader{Source: e.src, file: span.File}, e.out
	for err == nil && covered < stop {
		until := int(min(pieceBytes, stop-from.Offset))
		var data []byte
		if data, err = r.read(ctx, from.Offset, until+from.Layout.Margin()); err != nil {
			break
		}
		e.piece.Open(data, from, deflate.Limits{Until: until, Content: pieceContent, Recipe: true})
		last := e.out
		if err = e.addPiece(ctx, from, old, int(min(covered-from.Offset, int64(e.piece.Size))), int(stop-covered)); err != nil {
			e.out = last
			break
		}
		covered, from = max(covered, from.Offset+int64(e.piece.Size)), e.piece.End()
	}
	for done < len(run) && end(run[done]) <= covered {
		done++
	}
	if done == 0 {
		e.out = before
		return 0
	}
	e.number(0, done)
	for _, x := range run[:done] {
		e.number(int(x.Size))
	}
	return done
}

// begin returns the point from which the byte at offset can be made, and the file's old version, if it has one.
func (e *encoder) begin(ctx context.Context, span Span, offset int64) (from deflate.Point, old *index, err error) {
	x := e.index(span.File, false)
	if err := x.lock(ctx); err != nil {
		return from, nil, err
	}
	defer x.unlock()
	if len(span.Old) == 0 && !e.unlike {
		return from, nil, errUnlike
	}
	if from, err = x.seek(ctx, e.src, target{offset: offset}, &e.piece); err != nil || len(span.Old) == 0 {
		return from, nil, err
	}
	return from, e.index(e.chooseOld(ctx, x, span.Old), true), nil
}

// chooseOld returns the candidate whose beginning is most like the file's.
func (e *encoder) chooseOld(ctx context.Context, x *index, candidates []File) File {
	best, most := candidates[0], 0
	if len(candidates) == 1 {
		return best
	}
	for _, f := range candidates {
		if f.Key() == x.old {
			return f
		}
	}
	r := reader{Source: e.src, file: x.file}
	head, err := r.read(ctx, 0, stepBytes+x.points[0].Layout.Margin())
	if err != nil {
		return best
	}
	e.piece.Open(head, x.points[0].Point, deflate.Limits{Until: stepBytes, Content: stepContent / 2})
	for _, f := range candidates {
		old := e.index(f, true)
		if old.lock(ctx) != nil {
			break
		}
		_, _ = old.seek(ctx, e.src, target{offset: 0, content: true}, &e.old) // One that can't be read gets no votes.
		if _, votes := old.anchors.match(e.piece.Content); votes > most {
			best, most = f, votes
		}
		old.unlock()
	}
	x.old = best.Key()
	return best
}

// addPiece adds e.piece, which was opened from a point, but for its first skip bytes. Of the rest, at most wanted are needed.
func (e *encoder) addPiece(ctx context.Context, from deflate.Point, old *index, skip, wanted int) error {
	content := e.piece.Content
	e.number(e.piece.Size, skip, len(content))
	e.base = e.base[:0]
	e.guide.Reset()
	if old != nil {
		if err := e.addBase(ctx, old, from.Content+int64(len(content))); err != nil && !errors.Is(err, ErrMissing) {
			return err
		}
	}
	e.number(0)
	var base delta.Bases
	base.Add(e.base)
	e.delta.Reset(&base)
	e.delta.Add(content, func(_, _, _ int) {})
	patch := e.delta.Patch()
	if !e.unlike && len(patch.Literals) > len(content)/2 && e.piece.Size > smallFile {
		return errUnlike
	}
	// An LZ4 block spans several segments, each of which carries all of its new content.
	if from.Layout == deflate.LZ4 && len(patch.Literals) > min(wanted, e.piece.Size-skip) {
		return errUnlike
	}
	e.guide.Copies, _ = patch.Apply(content, &base) // It changes no byte, and finds the copies that the receiver will.
	recipe := e.codec.Recipe(&e.piece, &e.guide)
	e.number(len(patch.Steps), len(patch.Literals), len(recipe))
	e.out.Head = append(e.out.Head, recipe...)
	e.out.Steps = append(e.out.Steps, patch.Steps...)
	e.out.Literals = append(e.out.Literals, patch.Literals...)
	const sizes = 1 << 20 // of the chunks, which follow
	e.work += len(content) + len(e.base)
	if e.work > maxWork || max(len(e.out.Head)+sizes, len(e.out.Steps), len(e.out.Literals)) > MaxStream {
		return errFull
	}
	return nil
}

// A stretch is part of an old file: size bytes of content from a point on.
type stretch struct {
	from deflate.Point
	size int64
}

// locate returns the stretches of old that e.piece resembles. The piece ends at that offset in its own content.
func (e *encoder) locate(ctx context.Context, old *index, offset int64) (found []stretch, err error) {
	if err := old.lock(ctx); err != nil {
		return nil, err
	}
	defer old.unlock()
	// The old version is read well ahead of the new, since much of it may have been deleted or moved.
	reached, err := old.seek(ctx, e.src, target{offset: offset + offset/2 + 2*pieceContent, content: true}, &e.old)
	if err != nil {
		return nil, err
	}
	if uint64(reached.Offset) >= old.file.Size && reached.Content <= smallFile {
		return []stretch{{old.points[0].Point, reached.Content}}, nil
	}
	intervals, _ := old.anchors.match(e.piece.Content)
	for _, in := range intervals {
		from := deflate.Point{Offset: in.from, Content: in.from}
		if reached.Layout != deflate.Plain {
			if from, err = old.seek(ctx, e.src, target{offset: in.from, content: true}, &e.old); err != nil {
				return nil, err
			}
		}
		found = append(found, stretch{from, in.to - from.Content})
	}
	return found, nil
}

// addBase gathers in e.base the old content that e.piece resembles, and says where that is.
func (e *encoder) addBase(ctx context.Context, old *index, offset int64) error {
	stretches, err := e.locate(ctx, old, offset)
	r := reader{Source: e.src, file: old.file, data: e.data[:0]}
	defer func() { e.data = r.data }()
	for _, s := range stretches {
		size := int(min(s.size, int64(baseContent-len(e.base)-deflate.WindowSize)))
		if size <= 0 || uint64(s.from.Offset) >= old.file.Size {
			continue
		}
		limits := deflate.Limits{Until: old.bytesFor(ctx, s.from, size), Content: size, Recipe: true}
		data, err := r.read(ctx, s.from.Offset, limits.Until+s.from.Layout.Margin())
		if err != nil {
			return err
		}
		e.old.Open(data, s.from, limits)
		e.base = append(e.base, e.old.Content[len(s.from.Window):]...)
		e.guide.Add(&e.old)
		e.addStretch(s.from, limits, r.extents)
	}
	return err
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
