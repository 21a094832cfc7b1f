package image

import (
	"context"
	"iter"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/nbd"
)

const (
	// maxRewrite is about the longest range that one worker reads. It holds the extents of all of it.
	maxRewrite = 64 << 20
	// readBudget is how many times the dirty bytes a backup plans to read, besides the part that it verifies. The promise is three.
	readBudget = 2.8
	// usualChunk is the size of the chunk at a random offset.
	usualChunk = 3 * chunk.MinCut / 2
)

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

// padded returns them with a margin on both sides.
func (all ranges) padded(margin uint64) (wider ranges) {
	for _, r := range all {
		r = Range{r.From - min(r.From, margin), r.To + margin}
		if last := len(wider) - 1; last >= 0 && wider[last].To >= r.From {
			wider[last].To = r.To
		} else {
			wider = append(wider, r)
		}
	}
	return wider
}

// withMargins returns the dirty ranges with as much of chunk.MinCut around them as readBudget allows.
// A write can displace a cut that near, and a cut that stays in place makes chunks that a full read would not.
func withMargins(dirty ranges) ranges {
	const beside = 3 * usualChunk // the chunks at both ends of the part that is verified, and the disk's last
	for margin := uint64(chunk.MinCut); margin > 0; margin -= chunk.MinCut / 6 {
		if float64(dirty.padded(margin+usualChunk/2).size()+beside) <= readBudget*float64(dirty.size()) {
			return dirty.padded(margin)
		}
	}
	return dirty
}

// widen returns the ranges to read: the dirty ones, and each old chunk that they or their margins touch.
func widen(ctx context.Context, nodes chunk.Source, old *manifest.Entry, dirty ranges) (wide ranges, _ error) {
	add := func(r Range) {
		if last := len(wide) - 1; last >= 0 && wide[last].To == r.From && wide[last].Size() < maxRewrite {
			wide[last].To = r.To
		} else {
			wide = append(wide, r)
		}
	}
	for span, err := range withMargins(dirty).extentsOf(ctx, nodes, old) {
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
