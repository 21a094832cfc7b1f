package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
)

const (
	// A step of an index is a part in stepsPerFile of its file, within these bounds, or contentPerByte times as much content.
	stepsPerFile, leastStep, largestStep, contentPerByte = 256, 256 << 10, 2 << 20, 4
	// readAhead is the least of a file that is read at once.
	readAhead = 2 << 20
	// usualMargin is how much beyond a step is read at first.
	usualMargin = 6 << 20
	// A file is read no further once it has given anyContent, and mostContentPerByte times its size besides.
	anyContent, mostContentPerByte = 256 << 20, 64
)

var errBomb = errors.New("the file expands too far")

// index is what has been learnt by reading a file from its beginning. Whoever holds turn may use it.
//
// Its memory is fixed, whatever the file's size. It has every step near the places that were
// lately asked for, and elsewhere points far apart, from which the steps can be read again.
type index struct {
	file File
	turn chan struct{}
	// readers has the memory for reading a step.
	readers *budget.Line
	// weight is roughly the memory that it takes, and room what its steps may.
	weight, room atomic.Int64
	// layout is one more than the file's, once that is known.
	layout atomic.Int32
	// mixed says that it is a tar archive that does not begin with streams, and may have none.
	mixed atomic.Bool
	// asked is the bytes of all the spans that have been surveyed.
	asked atomic.Int64

	// steps ascend. The last is as far as the file has been read, and is never whole.
	steps  []step
	clock  int
	reader reader
	// old is the key of the version against which the file is sent, once that has been chosen.
	old chunk.Name
	// likeness has the latest places at which the file was found in that version.
	likeness []Hit
}

// A step is the stretch from one point of an index to the next.
type step struct {
	deflate.Point
	// whole says that no point after it has been dropped, so that it has all its anchors.
	whole   bool
	anchors []anchor
	// used is the index's clock when it was last needed.
	used int
}

func (s *step) weight() int { return 128 + len(s.Window) + 16*len(s.anchors) }

func (x *index) lock(ctx context.Context) error {
	select {
	case x.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (x *index) unlock() {
	x.weight.Store(int64(256 + x.shrink() + cap(x.reader.data)))
	<-x.turn
}

// sniff returns the file's layout. It reads the first chunk, unless that has been done.
func (x *index) sniff(ctx context.Context, src Source) (deflate.Layout, error) {
	if x.layout.Load() == 0 {
		r := reader{Source: src, file: x.file}
		head, err := r.read(ctx, 0, 1)
		if size := deflate.HeadSize(head); size > len(head) {
			head, err = r.read(ctx, 0, size)
		}
		if err != nil {
			return 0, err
		}
		layout := Sniff(head)
		if layout == deflate.Plain && deflate.IsTar(head) {
			layout = deflate.Scattered
			x.mixed.Store(true)
		}
		x.layout.Store(1 + int32(layout))
	}
	return deflate.Layout(x.layout.Load() - 1), nil
}

// target is a place in a file, by its offset there or in the content.
type target struct {
	offset  int64
	content bool
}

func (t target) before(p deflate.Point) bool {
	if t.content {
		return t.offset < p.Content
	}
	return t.offset < p.Offset
}

// walk returns the whole steps from the one that holds from to the one that holds to, and then
// the point at which they end. For a place past the file's end that is all.
func (x *index) walk(ctx context.Context, src Source, from, to target) (steps []step, err error) {
	const most = 256 // Only a bomb has more in a segment.
	for {
		s, next, err := x.stepAt(ctx, src, from, true)
		if err != nil {
			return nil, err
		}
		if !s.whole {
			return append(steps, s), nil
		}
		if steps = append(steps, s); to.before(next) || len(steps) == most {
			return append(steps, step{Point: next}), nil
		}
		from = target{offset: next.Offset}
	}
}

// stepAt returns the whole step that holds t and the point after it, or else the file's end. What it reads on the way is
// kept also if ctx ends, and unless needed is the first to be dropped. Callers take turns, a step at a time.
func (x *index) stepAt(ctx context.Context, src Source, t target, needed bool) (s step, next deflate.Point, err error) {
	layout, err := x.sniff(ctx, src)
	for found := false; err == nil && !found; {
		if err = x.lock(ctx); err != nil {
			break
		}
		if len(x.steps) == 0 {
			x.steps = []step{{Point: deflate.Point{Layout: layout}}}
		}
		i := max(0, sort.Search(len(x.steps), func(i int) bool { return t.before(x.steps[i].Point) })-1)
		if found = uint64(x.steps[i].Offset) >= x.file.Size; !found && !x.steps[i].whole {
			err = x.read(ctx, src, i)
		}
		if needed {
			x.clock++
			x.steps[i].used = x.clock
		}
		if s = x.steps[i]; s.whole {
			x.steps[i+1].used = max(x.steps[i+1].used, s.used)
			next = x.steps[i+1].Point
			found = t.before(next)
		}
		x.unlock()
	}
	return s, next, err
}

// read makes the i-th step whole.
func (x *index) read(ctx context.Context, src Source, i int) error {
	from := x.steps[i].Point
	if uint64(from.Content) > anyContent+mostContentPerByte*x.file.Size {
		return errBomb
	}
	release, err := x.readers.Acquire(ctx, "", boundsOf(from.Layout).stepMemory)
	if err != nil {
		return err
	}
	defer release()
	size := int(min(max(x.file.Size/stepsPerFile, leastStep), largestStep))
	scratch, ok := scratches.Take()
	if !ok {
		scratch = new(codecs)
	}
	defer func() { scratches.Put(scratch, scratch.weight()) }()
	p := scratch.of(from.Layout)
	var next step
	// A job of zstd seldom takes all the margin that it may.
	for _, margin := range slices.Compact([]int{min(usualMargin, p.margin(from.Layout, toIndex)), p.margin(from.Layout, toIndex)}) {
		need := size + margin
		if from.Offset > 0 && !x.reader.holds(from.Offset, need) {
			need += readAhead - size
		}
		x.reader.Source, x.reader.file = src, x.file
		data, err := x.reader.read(ctx, from.Offset, need)
		x.reader.Source = Source{}
		if err != nil {
			return err
		}
		p.open(data, from, deflate.Limits{Until: size, Content: contentPerByte * size}, toIndex)
		if next.Point = p.end(); !isLost(next.Point) || uint64(from.Offset)+uint64(len(data)) >= x.file.Size {
			break
		}
	}
	content, _ := p.opened()
	if next.Offset <= from.Offset {
		return ErrCorrupt
	}
	if isLost(next.Point) {
		next.Offset = max(next.Offset, int64(x.file.Size))
	}
	if uint64(next.Offset) >= x.file.Size || int64(cap(x.reader.data)) > max(x.room.Load(), 2*usualMargin) {
		x.reader = reader{}
	}
	if i == len(x.steps)-1 || next.Offset < x.steps[i+1].Offset {
		next.anchors = slices.DeleteFunc(slices.Clone(x.steps[i].anchors), func(a anchor) bool { return a.at < next.Content })
		x.steps = slices.Insert(x.steps, i+1, next)
	}
	content = content[len(from.Window):]
	anchors := anchorsIn(content, from.Content)
	if within := anchorsWithin(&scratch.inner, content, from.Content); len(within) > 0 {
		anchors = slices.Concat(anchors, within)
		slices.SortFunc(anchors, func(a, b anchor) int { return cmp.Compare(a.at, b.at) })
	}
	x.steps[i].whole, x.steps[i].anchors = true, anchors
	return nil
}

// shrink drops points until the steps fit their room, and returns their weight. It keeps the half
// that was needed last, and of the others drops the one that leaves the smallest gap.
func (x *index) shrink() (weight int) {
	for i := range x.steps {
		weight += x.steps[i].weight()
	}
	const fewest = 64 // With fewer, all requests would read the file again from far before their places.
	for int64(weight) > x.room.Load() && len(x.steps) > fewest {
		ages := make([]int, len(x.steps))
		for i, s := range x.steps {
			ages[i] = s.used
		}
		slices.Sort(ages)
		drop, least := 0, int64(0)
		for i := 1; i < len(x.steps)-1; i++ {
			gap := x.steps[i+1].Content - x.steps[i-1].Content
			if x.steps[i].used <= ages[len(ages)/2] && (drop == 0 || gap < least) {
				drop, least = i, gap
			}
		}
		before := &x.steps[drop-1]
		weight -= before.weight() + x.steps[drop].weight()
		before.whole, before.anchors = false, thin(slices.Concat(before.anchors, x.steps[drop].anchors))
		weight += before.weight()
		x.steps = slices.Delete(x.steps, drop, drop+1)
	}
	return weight
}

// known returns the steps as they are now.
func (x *index) known(ctx context.Context) ([]step, error) {
	if err := x.lock(ctx); err != nil {
		return nil, err
	}
	defer x.unlock()
	return slices.Clone(x.steps), nil
}
