package detect

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

var (
	errUnreadable = errors.New("the site lacks part of a snapshot")
	errEnough     = errors.New("enough has been counted")
)

// trees reads snapshots.
type trees struct{ nodes, chunks chunk.Source }

// loss is the content of a snapshot that a later one has neither kept, moved, edited nor compressed.
type loss struct {
	// share is of the bytes or of the files, whichever is more.
	share float64
	// quiet means that little has gone, and little has come.
	quiet bool
	// replaced means that at least half as much has come, and legible that most of that is no noise.
	replaced, legible bool
	// noisier means that most of what is lost was legible, and that noise has come.
	// encrypted adds that little has come that is legible.
	noisier, encrypted bool
	// hollow means that nearly all bytes are lost and few have come, as when files turn into holes.
	hollow bool
}

// Content is counted in both units, so that neither a large file nor a crowd of small ones hides the rest.
const (
	inBytes = iota
	inFiles
	units
)

// measure finds what now has lost of was. Its work follows what has changed. It reads
// file data only if a notable share has, and then a sample of a fixed size.
func (t trees) measure(ctx context.Context, was, now *record.Snapshot) (l loss, err error) {
	gone, come := newChange(), newChange()
	if err := t.diff(ctx, now.Root, was.Root, func(item manifest.Item) error { gone.add(item); return nil }); err != nil {
		return l, err
	}
	all, err := t.content(ctx, was, gone.by[inBytes].total/much)
	if err != nil {
		return l, err
	}
	match := newMatcher(gone)
	if err := t.diff(ctx, was.Root, now.Root, func(item manifest.Item) error { match.add(come.add(item)); return nil }); err != nil {
		return l, err
	}
	l.quiet = true
	for unit := range units {
		went, came := &gone.by[unit], &come.by[unit]
		if unit == inFiles && all[unit] < fewFiles {
			continue
		}
		whole := max(1, all[unit])
		l.quiet = l.quiet && max(went.total, came.total) < notable*whole
		if went.total < notable*whole {
			l.share = max(l.share, went.total/whole)
			continue
		}
		lost, err := went.estimate(ctx, t.chunks)
		if err != nil {
			return l, err
		}
		share := min(1, lost.total()/whole)
		if share < notable {
			continue
		}
		gained, err := came.estimate(ctx, t.chunks)
		if err != nil {
			return l, err
		}
		if share >= nearlyAll && l.share < nearlyAll {
			l.noisier, l.encrypted = false, false // What became of a smaller part says nothing of this one.
		}
		if half := lost.total() / 2; (share >= nearlyAll || l.share < nearlyAll) && lost.legible > half && gained.noise-lost.noise > half/2 {
			l.noisier, l.encrypted = true, l.encrypted || lost.legible-gained.legible > half
		}
		l.hollow = l.hollow || unit == inBytes && share >= nearlyAll && came.total < lost.total()/4
		if share > l.share {
			l.share, l.replaced, l.legible = share, came.total >= lost.total()/2, gained.legible > gained.noise
		}
	}
	return l, nil
}

// content counts a snapshot as a diff does: holes are nothing, and a repeated subtree counts
// once. Beyond so many bytes it stops, and returns the totals in the record.
func (t trees) content(ctx context.Context, s *record.Snapshot, enough float64) (all [units]float64, err error) {
	err = errEnough
	if enough > 0 {
		if enough < notable*float64(s.Bytes) {
			t.nodes = manifest.Narrowest(t.nodes) // Reading ahead would go far past the end.
		}
		err = t.diff(ctx, chunk.Name{}, s.Root, func(item manifest.Item) error {
			if item.Offset == 0 {
				all[inFiles]++
			}
			if all[inBytes] += float64(item.Size); all[inBytes] > enough {
				return errEnough
			}
			return nil
		})
	}
	if errors.Is(err, errEnough) {
		return [units]float64{max(all[inBytes], float64(s.Bytes)), float64(s.Files)}, nil
	}
	return all, err
}

// diff visits the chunks of file data that target has and base lacks.
func (t trees) diff(ctx context.Context, base, target chunk.Name, visit func(manifest.Item) error) error {
	return manifest.Diff(ctx, t.nodes, base, target, func(item manifest.Item) error {
		switch {
		case item.Absent:
			return errUnreadable
		case item.Node:
			return nil
		}
		return visit(item)
	})
}
