package store

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

const (
	// One in sampleEvery names is looked up first, if a fetch has leastSampled.
	sampleEvery  = 32
	leastSampled = 8 * sampleEvery
)

// readSample reads a sample of the names, and with each takes whatever else is wanted from its
// block. Small chunks are mostly asked for in the order in which they were stored, and
// finding an old name in a large index costs far more than hashing a small chunk.
// It returns the names that are left.
func (f *fetcher) readSample(ctx context.Context) ([]int, error) {
	var sample []int
	waiting := make(map[chunk.Name]int, len(f.names))
	for i, name := range f.names {
		if i%sampleEvery == 0 {
			sample = append(sample, i)
		} else {
			waiting[name] = i
		}
	}
	use := f.use
	defer func() { f.use = use }()
	f.use = func(frames []*frame) error {
		if err := f.adopt(frames, waiting); err != nil {
			return err
		}
		return use(frames)
	}
	again, err := f.round(ctx, sample, false)
	return slices.Concat(again, slices.Sorted(maps.Values(waiting))), err
}

// adopt moves the waiting names that frames hold to the wants of those frames.
func (f *fetcher) adopt(frames []*frame, waiting map[chunk.Name]int) error {
	var shared []*frame
	work := 0
	for _, fr := range frames {
		if count, plain, err := block.Measure(fr.encoded); err == nil && count > len(fr.wants) {
			shared = append(shared, fr)
			work += plain
		}
	}
	found := make([][]want, len(shared))
	err := f.cpu.InParallel(f.from, len(shared), work, func(i int) error {
		parts, err := block.Expand(shared[i].encoded, f.loan)
		shared[i].parts, shared[i].sums = parts, make([]chunk.Name, len(parts))
		for ordinal, data := range parts {
			shared[i].sums[ordinal] = chunk.Sum(data)
			if name, wanted := waiting[shared[i].sums[ordinal]]; wanted {
				w := want{name, shared[i].wants[0].Location}
				w.Ordinal, w.Size = uint32(ordinal), uint32(len(data))
				found[i] = append(found[i], w)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	for i, fr := range shared {
		fr.wants = slices.Clip(fr.wants)
		for _, w := range found[i] {
			if _, wanted := waiting[f.names[w.name]]; wanted { // An earlier block may have had it too.
				delete(waiting, f.names[w.name])
				fr.wants = append(fr.wants, w)
				f.plain += uint64(w.Size)
			}
		}
		slices.SortFunc(fr.wants, func(a, b want) int { return cmp.Compare(a.Ordinal, b.Ordinal) })
	}
	return f.withinLimit()
}
