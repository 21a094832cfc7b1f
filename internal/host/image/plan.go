package image

import (
	"context"
	"iter"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/nbd"
)

// maxRewrite is about the longest range that one worker reads. It holds the extents of all of it.
const maxRewrite = 64 << 20

// ranges are in order, and don't overlap.
type ranges []Range

func (all ranges) size() (sum uint64) {
	for _, r := range all {
		sum += r.Size()
	}
	return sum
}

// touching returns the indexes between which they overlap r.
func (all ranges) touching(r Range) (from, to int) {
	return sort.Search(len(all), func(i int) bool { return all[i].To > r.From }), sort.Search(len(all), func(i int) bool { return all[i].From >= r.To })
}

// extentsOf yields the extents of a file that overlap any of them, and reads only their nodes.
func (all ranges) extentsOf(ctx context.Context, nodes chunk.Source, file *manifest.Entry) iter.Seq2[manifest.Span, error] {
	return manifest.ExtentsWhere(ctx, nodes, file, func(from, to uint64) bool {
		i, j := all.touching(Range{from, to})
		return i < j
	})
}

// dirty returns what the bitmap marks.
func (d *Disk) dirty() (all ranges, _ error) {
	for r, err := range d.flagged(nbd.DirtyBitmap(d.Changes.Bitmap), nbd.Dirty, Range{0, uint64(d.Size())}) {
		if err != nil {
			return nil, err
		}
		all = append(all, r)
	}
	return all, nil
}

// widen returns the ranges to read: the dirty ones, and the rest of each old chunk that they touch.
func widen(ctx context.Context, nodes chunk.Source, old *manifest.Entry, dirty ranges) (wide ranges, _ error) {
	add := func(r Range) {
		if last := len(wide) - 1; last >= 0 && wide[last].To == r.From && wide[last].Size() < maxRewrite {
			wide[last].To = r.To
		} else {
			wide = append(wide, r)
		}
	}
	for span, err := range dirty.extentsOf(ctx, nodes, old) {
		if err != nil {
			return nil, err
		}
		extent := rangeOf(span)
		if !span.Hole() {
			add(extent)
			continue
		}
		i, j := dirty.touching(extent)
		for _, r := range dirty[i:j] {
			for from, to := max(r.From, extent.From), min(r.To, extent.To); from < to; from += maxRewrite {
				add(Range{from, min(to, from+maxRewrite)})
			}
		}
	}
	return wide, nil
}
