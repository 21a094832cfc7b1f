package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/meshvault/meshvault/internal/format/deflate"
)

const (
	// An old file of up to smallFile bytes of content is a base as a whole.
	smallFile = 1 << 20
	// The old version is read from lookBehind before the place where a span is expected to lookAhead after it.
	lookBehind, lookAhead = 1 << 20, 16 << 20
	// maxLikeness is how many places of a file are remembered with their old ones. Each site that fetches it is at one.
	maxLikeness = 64
	// A file is read up to freeBytes, and readPerByte bytes further for each that was asked for. So
	// a small change far into a long file goes as it is, since reaching it would cost more than it saves.
	freeBytes, readPerByte = 256 << 20, 32
	// A guess at the old version must have a part in leastLike of the first anchors. One that lacks less than that ends the search.
	leastLike = 8
	// maxRouteBytes bounds the windows of a route's points.
	maxRouteBytes = 24 << 20
)

// Route is what only reading a file and its old version from their beginnings can tell
// of a span. With it any node can open the span. The zero value says to leave it closed.
type Route struct {
	// From is a point before the span.
	From deflate.Point
	// Old is the version against which to send it, and Points are those around each place of it that Hits name.
	Old    File
	Points []deflate.Point
	Hits   []Hit
	// Whole says that Old is small, and a base as a whole. Its two Points are its ends.
	Whole bool
	// Related says that the file resembles Old, here or elsewhere.
	Related bool
}

// Weight returns about the memory that the route takes.
func (r Route) Weight() (bytes int64) {
	for _, p := range r.Points {
		bytes += int64(len(p.Window))
	}
	return bytes + int64(len(r.From.Window)+32*len(r.Hits))
}

// Survey returns a span's route. It costs a small part of what opening the span does, if the spans of a
// long file come to one Opener roughly in order. A file that can't be read, or has no old version, has the zero route.
func (o *Opener) Survey(ctx context.Context, src Source, span Span) (Route, error) {
	route, err := o.survey(ctx, src, span)
	if err != nil {
		return Route{}, ctx.Err()
	}
	return route, nil
}

func (o *Opener) survey(ctx context.Context, src Source, span Span) (route Route, err error) {
	x := o.index(span.File)
	if route.From.Layout, err = x.sniff(ctx, src); err != nil || route.From.Layout == deflate.Plain || len(span.Old) == 0 {
		return Route{}, err
	}
	if !x.isWorthReaching(ctx, span) {
		return Route{}, nil
	}
	if route.Old, err = o.chooseOld(ctx, src, x, span.Old); err != nil || route.Old.Size == 0 {
		return Route{}, err
	}
	old := o.index(route.Old)
	if route.Old.Size <= smallFile {
		steps, err := old.walk(ctx, src, target{}, target{smallFile, true})
		if err != nil {
			return route, err
		}
		if last := steps[len(steps)-1]; uint64(last.Offset) >= route.Old.Size && last.Content <= smallFile {
			route.Whole, route.Points = true, []deflate.Point{steps[0].Point, last.Point}
		}
	}
	if route.Whole && span.Offset == 0 {
		return route, nil
	}
	steps, err := x.walk(ctx, src, target{offset: int64(span.Offset)}, target{offset: int64(span.Offset+span.Size) - 1})
	if err != nil {
		return route, err
	}
	if route.From = steps[0].Point; route.Whole {
		return route, nil
	}
	within := interval{route.From.Content, steps[len(steps)-1].Content}
	expected, err := x.expect(ctx, within.from)
	if err == nil {
		route.Hits, err = old.find(ctx, src, anchorsOf(steps), within, expected)
	}
	if err == nil {
		route.Related, err = x.learn(ctx, streaks(route.Hits, within))
	}
	if err == nil {
		layout, _ := old.sniff(ctx, src) // If it can't be read, there are no hits.
		route.Points, err = old.around(ctx, src, resembled(route.Hits, within, boundsOf(layout)))
	}
	return route, err
}

func (x *index) isWorthReaching(ctx context.Context, span Span) bool {
	asked := x.asked.Add(int64(min(span.Size, maxPlain)))
	return span.Offset <= uint64(freeBytes+readPerByte*asked) || span.Offset <= uint64(x.frontier(ctx).Offset)
}

func anchorsOf(steps []step) (all []anchor) {
	for _, s := range steps {
		all = append(all, s.anchors...)
	}
	return all
}

// chooseOld returns the candidate whose beginning is most like the file's. Of mere guesses that may be the empty one.
func (o *Opener) chooseOld(ctx context.Context, src Source, x *index, candidates []File) (File, error) {
	best, most := candidates[0], 0
	if len(candidates) == 1 {
		return best, nil
	}
	if err := x.lock(ctx); err != nil {
		return best, err
	}
	chosen := slices.IndexFunc(candidates, func(f File) bool { return f.Key() == x.old })
	if x.unlock(); chosen >= 0 {
		return candidates[chosen], nil
	}
	head, _, err := x.stepAt(ctx, src, target{}, true)
	if err != nil {
		return best, err
	}
	anchors := opening(head).anchors
	if last := candidates[len(candidates)-1]; last.Size == 0 {
		best, most = last, len(anchors)/leastLike
	}
	for _, f := range candidates {
		if f.Size == 0 || most > len(anchors)-len(anchors)/leastLike {
			break
		}
		theirs, _, _ := o.index(f).stepAt(ctx, src, target{}, true) // One that can't be read gets no votes.
		if votes := inStreaks(hits(anchors, []step{opening(theirs)}, 0)); votes > most {
			best, most = f, votes
		}
	}
	if err := x.lock(ctx); err != nil {
		return best, err
	}
	defer x.unlock()
	x.old = best.Key()
	return best, nil
}

// opening returns a file's first step with the anchors of only as much content as that of any layout has.
func opening(first step) step {
	first.anchors = first.anchors[:sort.Search(len(first.anchors), func(i int) bool { return first.anchors[i].at >= leastStep })]
	return first
}

// expect returns how much later than in the file the old version should have the content at that offset.
func (x *index) expect(ctx context.Context, offset int64) (shift int64, err error) {
	if err := x.lock(ctx); err != nil {
		return 0, err
	}
	defer x.unlock()
	var nearest Hit
	for _, h := range x.likeness {
		if max(h.Now-offset, offset-h.Now) < max(nearest.Now-offset, offset-nearest.Now) {
			nearest = h
		}
	}
	return nearest.Old - nearest.Now, nil
}

// learn remembers the longest of the streaks, and reports whether the file has ever had any.
func (x *index) learn(ctx context.Context, found []streak) (related bool, err error) {
	if err := x.lock(ctx); err != nil {
		return false, err
	}
	defer x.unlock()
	if len(found) > 0 {
		s := slices.MaxFunc(found, func(a, b streak) int { return cmp.Compare(a.anchors, b.anchors) })
		x.likeness = append(x.likeness[max(0, len(x.likeness)-maxLikeness):], Hit{Now: s.now.to, Old: s.old.to})
	}
	return len(x.likeness) > 0, nil
}

// find returns where the file has the anchors of a stretch of its next version, which is expected shift bytes later.
func (x *index) find(ctx context.Context, src Source, anchors []anchor, within interval, shift int64) (found []Hit, err error) {
	look := func(shift int64) {
		var steps []step
		if _, err = x.walk(ctx, src, target{within.from + shift - lookBehind, true}, target{within.to + shift + lookAhead, true}); ctx.Err() != nil {
			return
		}
		if steps, err = x.known(ctx); err == nil { // What can't be read is not found.
			found = hits(anchors, steps, shift)
		}
	}
	// Much may have been deleted or moved. Reading all of a shorter file finds that, and of a longer one half as far again.
	enough, far := len(anchors)*7/8, int64(math.MaxInt64)
	if x.file.Size > freeBytes {
		enough, far = len(anchors)/2, within.to+within.to/2+lookAhead
	}
	if look(shift); err != nil || inStreaks(found) >= enough {
		return found, err
	}
	if x.frontier(ctx).Content < far {
		_, _, _ = x.stepAt(ctx, src, target{far, true}, false)
	}
	if look(shift); err != nil || 2*inStreaks(found) >= len(anchors) {
		return found, err
	}
	// Far from what was asked for lately, the index has only one anchor of many.
	if other, ok := agreed(found, shift); ok {
		look(other)
	}
	return found, err
}

// frontier returns how far the file has been read.
func (x *index) frontier(ctx context.Context) (p deflate.Point) {
	if x.lock(ctx) != nil {
		return p
	}
	defer x.unlock()
	if len(x.steps) == 0 {
		return p
	}
	return x.steps[len(x.steps)-1].Point
}

// agreed returns a shift, other than the one that was tried, on which two hits in a row agree.
func agreed(found []Hit, tried int64) (shift int64, ok bool) {
	near := func(a, b int64) bool { return max(a-b, b-a) < lookBehind }
	found = slices.DeleteFunc(slices.Clone(found), func(h Hit) bool { return near(h.Old-h.Now, tried) })
	for i := 1; i < len(found); i++ {
		if shift = found[i].Old - found[i].Now; near(shift, found[i-1].Old-found[i-1].Now) {
			return shift, true
		}
	}
	return 0, false
}

// around returns the points from before each of the stretches to after it.
func (x *index) around(ctx context.Context, src Source, stretches []interval) (points []deflate.Point, err error) {
	bytes := 0
	for _, in := range stretches {
		steps, err := x.walk(ctx, src, target{in.from, true}, target{in.to, true})
		if err != nil && !errors.Is(err, errBomb) {
			return nil, err
		}
		for _, s := range steps {
			if bytes += len(s.Window); bytes > maxRouteBytes {
				return points, nil
			}
			if len(points) == 0 || s.Offset > points[len(points)-1].Offset {
				points = append(points, s.Point)
			}
		}
	}
	return points, nil
}
