package image

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// The sample has a place for every bytesPerProbe that are dirty, within these bounds. Each costs about one chunk.
	bytesPerProbe        = 1 << 20
	minProbes, maxProbes = 8, 4096
	// holeProbe is the most that is read of an old hole.
	holeProbe = 64 << 10
)

// UnlistedError says that a disk has changed where its list of changes says that it has not.
type UnlistedError struct{ Range }

func (e UnlistedError) Error() string {
	return fmt.Sprintf("its bitmap misses a change between bytes %d and %d, so the snapshots since its last full read may be wrong", e.From, e.To)
}

func probeCount(dirtyBytes uint64) uint64 {
	return min(maxProbes, max(minProbes, dirtyBytes/bytesPerProbe))
}

// sample compares the disk with its old version at random places outside the ranges that will be read anyway.
func (u *Update) sample(ctx context.Context, dirtyBytes uint64, wide ranges) error {
	places := drawPlaces(probeCount(dirtyBytes), u.Old.Size, wide)
	end, err := u.lastData(ctx, wide)
	if err != nil {
		return err
	}
	// A place in a hole also stands for the chunk after that, or a thin disk's data would never be tried.
	afterHoles, err := u.probe(ctx, append(places, end...), wide)
	if err == nil {
		_, err = u.probe(ctx, afterHoles, wide)
	}
	return err
}

// lastData returns a place in the last old chunk that lies outside the ranges, if there is one. Shrinking a disk and
// growing it again marks nothing, and turns its end into a hole. So if that chunk is intact, none before it was cut off.
func (u *Update) lastData(ctx context.Context, wide ranges) ([]uint64, error) {
	const step = 4 << 20
	for to := u.Old.Size; to > 0; {
		var spans []manifest.Span
		from := to - min(to, step)
		for span, err := range manifest.Extents(ctx, u.Nodes, u.Old, from, to) {
			if err != nil {
				return nil, err
			}
			spans, from = append(spans, span), min(from, span.Offset)
		}
		for _, span := range slices.Backward(spans) {
			if i, j := wide.touching(rangeOf(span)); i == j && !span.Hole() && !u.provesNothing(span) {
				return []uint64{span.Offset}, nil
			}
		}
		to = from
	}
	return nil, nil
}

// provesNothing reports whether an old chunk was all zeros, and now ends in a hole.
func (u *Update) provesNothing(old manifest.Span) bool {
	for _, err := range u.holes(Range{rangeOf(old).To - 1, rangeOf(old).To}) {
		return err == nil && chunk.Sum(make([]byte, old.Size)) == old.Name
	}
	return false
}

// drawPlaces returns n random offsets below size that are in none of the ranges.
func drawPlaces(n, size uint64, but ranges) (places []uint64) {
	for rest := size - but.size(); rest > 0 && uint64(len(places)) < n; {
		places = append(places, rand.N(rest))
	}
	slices.Sort(places)
	skipped := uint64(0)
	for i := range places {
		for ; len(but) > 0 && but[0].From <= places[i]+skipped; but = but[1:] {
			skipped += but[0].Size()
		}
		places[i] += skipped
	}
	return places
}

// probe compares the old extents at some places, and returns where the holes among them end.
func (u *Update) probe(ctx context.Context, places []uint64, wide ranges) (afterHoles []uint64, _ error) {
	var at ranges
	for _, place := range slices.Compact(slices.Sorted(slices.Values(places))) {
		if i, j := wide.touching(Range{place, place + 1}); i == j {
			at = append(at, Range{place, place + 1})
		}
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(workers)
	for span, err := range at.extentsOf(ctx, u.Nodes, u.Old) {
		switch {
		case err != nil:
			probes.Go(func() error { return err })
		case !span.Hole():
			probes.Go(func() error { return u.compare(rangeOf(span), span.Extent) })
		default:
			hole := rangeOf(span)
			first, _ := at.touching(hole)
			afterHoles = append(afterHoles, hole.To%u.Old.Size)
			probes.Go(func() error { return u.probeHole(wide.gapAround(at[first], hole)) })
		}
	}
	return afterHoles, probes.Wait()
}

// gapAround returns the longest part of within that holds place and overlaps none of the ranges.
func (all ranges) gapAround(place, within Range) Range {
	next, _ := all.touching(place)
	if next > 0 {
		within.From = max(within.From, all[next-1].To)
	}
	if next < len(all) {
		within.To = min(within.To, all[next].From)
	}
	return within
}

// probeHole reads an old hole at the first place that the export does not say is one.
func (u *Update) probeHole(r Range) error {
	for hole, err := range u.holes(r) {
		if err != nil {
			return err
		}
		if hole.From != r.From {
			break
		}
		r.From = hole.To
	}
	return u.compare(Range{r.From, min(r.To, r.From+holeProbe)}, manifest.Extent{})
}

func (u *Update) compare(r Range, old manifest.Extent) error {
	data := make([]byte, r.Size())
	if _, err := u.ReadAt(data, int64(r.From)); err != nil {
		return err
	}
	u.Sampled.Add(r.Size())
	if old.Hole() && bytes.Count(data, []byte{0}) < len(data) || !old.Hole() && chunk.Sum(data) != old.Name {
		return UnlistedError{r}
	}
	return nil
}
