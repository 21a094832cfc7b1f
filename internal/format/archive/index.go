package archive

import (
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/deflate"
)

const (
	// An index has a point after so many bytes of the file, or of content.
	stepBytes, stepContent = 256 << 10, 1 << 20
	// readAhead is how much of a file is read at once.
	readAhead = 2 << 20
	// maxPoints bounds an index to 8 MiB, whatever the file's size. The newest half of them are never dropped.
	maxPoints = 256
)

// index is what has been learnt by reading a file from its beginning. Whoever holds turn may use it.
type index struct {
	file File
	turn chan struct{}
	// weight is roughly the memory that it takes.
	weight atomic.Int64
	// compressed is set once it is known to be of a kind that can be opened.
	compressed atomic.Bool

	// points ascend. The last is as far as the file has been read.
	points []point
	added  int
	// anchors is nil unless the file serves as an old version.
	anchors *anchors
	// old is the key of the version against which the file is sent, once that has been chosen.
	old chunk.Name
}

type point struct {
	deflate.Point
	age int
}

func (x *index) lock(ctx context.Context) error {
	select {
	case x.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (x *index) unlock() {
	weight := 256 + x.anchors.weight()
	for _, p := range x.points {
		weight += 128 + len(p.Window)
	}
	x.weight.Store(int64(weight))
	<-x.turn
}

// begin reads the file's first chunk, unless that has been done.
func (x *index) begin(ctx context.Context, src Source) error {
	if len(x.points) > 0 {
		return nil
	}
	r := reader{Source: src, file: x.file}
	head, err := r.read(ctx, 0, 1)
	if err == nil {
		x.points = []point{{Point: deflate.Point{Layout: deflate.Sniff(head)}}}
		x.compressed.Store(x.points[0].Layout != deflate.Plain)
	}
	return err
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

// seek returns a point at most a step before t, or the file's end. It reads on from the nearest one that
// it has, and what it learns on the way is kept also if ctx ends. A point before an offset is the very last.
func (x *index) seek(ctx context.Context, src Source, t target, scratch *deflate.Piece) (deflate.Point, error) {
	if err := x.begin(ctx, src); err != nil {
		return deflate.Point{}, err
	}
	r := reader{Source: src, file: x.file}
	for data := []byte(nil); ; {
		i := max(0, sort.Search(len(x.points), func(i int) bool { return t.before(x.points[i].Point) })-1)
		from, last := x.points[i].Point, i == len(x.points)-1
		switch {
		case uint64(from.Offset) >= x.file.Size, !t.content && from.Offset == t.offset:
			return from, nil
		case t.content && !last && t.offset-from.Content <= 2*stepContent:
			return from, nil
		case ctx.Err() != nil:
			return from, ctx.Err()
		}
		if len(data) < stepBytes+from.Layout.Margin() {
			size := stepBytes + from.Layout.Margin()
			if data != nil {
				size += readAhead
			}
			var err error
			if data, err = r.read(ctx, from.Offset, size); err != nil {
				return from, err
			}
		}
		scratch.Open(data, from, deflate.Limits{Until: stepBytes, Content: stepContent})
		next := scratch.End()
		if last && x.anchors != nil {
			x.anchors.add(scratch.Content[len(from.Window):], from.Content)
		}
		if t.before(next) && !last {
			return nearest(scratch, from, t), nil
		}
		x.add(i+1, next)
		if t.before(next) {
			return nearest(scratch, from, t), nil
		}
		data = data[next.Offset-from.Offset:]
	}
}

func nearest(step *deflate.Piece, from deflate.Point, t target) deflate.Point {
	if t.content {
		return from
	}
	return step.Before(t.offset)
}

// add inserts a point, and if there are too many, drops the old one that leaves the smallest gap.
func (x *index) add(at int, p deflate.Point) {
	x.added++
	if at < len(x.points) && x.points[at].Content <= p.Content && x.points[at].Offset <= p.Offset {
		return
	}
	if x.points = slices.Insert(x.points, at, point{p, x.added}); len(x.points) <= maxPoints {
		return
	}
	drop, least := 0, int64(0)
	for i := 1; i < len(x.points)-1; i++ {
		gap := x.points[i+1].Content - x.points[i-1].Content
		if x.added-x.points[i].age > maxPoints/2 && (drop == 0 || gap < least) {
			drop, least = i, gap
		}
	}
	x.points = slices.Delete(x.points, drop, drop+1)
}

// bytesFor returns about how many bytes of the file, from a point on, hold so much content. It errs upwards.
func (x *index) bytesFor(ctx context.Context, from deflate.Point, content int) int {
	most := content + content/64 + 1<<10
	if from.Layout == deflate.Plain || x.lock(ctx) != nil {
		return most
	}
	defer x.unlock()
	i := sort.Search(len(x.points)-1, func(i int) bool { return x.points[i].Content >= from.Content+int64(content) })
	return int(min(max(x.points[i].Offset-from.Offset+1, 1), int64(most)))
}
