package store

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// Inspect has the nodes look on their disks for rot in the chunks, in their parity, and in the bases
// of those that are patches. It returns nil if each would survive the loss of one more node, or
// is known not to. What it finds is in the site's log when it returns, and it then fails with Busy.
//
// Unless lastOld is zero it trusts the later packs, which have only just been written.
func (s *Store) Inspect(ctx context.Context, names []chunk.Name, lastOld packtable.Number) error {
	frames := frameSet{}
	if err := frames.add(ctx, s, names, false); err != nil {
		return err
	}
	bases, err := s.basesOf(ctx, frames.reads(func(p *packtable.Pack) bool { return p.Dependencies != nil }))
	if err != nil {
		return err
	}
	if err := frames.add(ctx, s, bases, true); err != nil {
		return err
	}
	return s.Stripes.Inspect(ctx, frames.reads(func(p *packtable.Pack) bool { return lastOld == 0 || p.Number <= lastOld }))
}

// frameSet is frames by their packs.
type frameSet map[packtable.Number]*stripe.Read

// add adds the frame of each name's safest copy. With whole, a patch will not do.
func (set frameSet) add(ctx context.Context, s *Store, names []chunk.Name, whole bool) error {
	if len(names) == 0 {
		return nil
	}
	names, _ = distinct(names)
	places := make([]int, len(names))
	found, err := s.locate(ctx, names, true)
	if err != nil {
		return err
	}
	wants, unplaced, _ := (&fetcher{Store: s, reading: reading{whole: whole}}).choose(found, places)
	if len(unplaced) > 0 {
		s.noteMiss(ctx)
		return rpc.Errorf(rpc.Busy, "%d chunks have gone", len(unplaced))
	}
	for _, w := range wants {
		set[w.Pack] = cmp.Or(set[w.Pack], &stripe.Read{Pack: found.packs[w.Pack]})
		set[w.Pack].Frames = append(set[w.Pack].Frames, w.Frame)
	}
	return nil
}

func (set frameSet) reads(match func(*packtable.Pack) bool) (reads []*stripe.Read) {
	for _, n := range slices.Sorted(maps.Keys(set)) {
		if r := set[n]; match(r.Pack) {
			slices.SortFunc(r.Frames, func(a, b pack.Range) int { return cmp.Compare(a.Offset, b.Offset) })
			r.Frames = slices.Compact(r.Frames)
			reads = append(reads, &stripe.Read{Pack: r.Pack, Frames: r.Frames})
		}
	}
	return reads
}

// basesOf reads patches, and returns their bases.
func (s *Store) basesOf(ctx context.Context, reads []*stripe.Read) (bases []chunk.Name, err error) {
	for len(reads) > 0 {
		count := 0
		for size := uint32(0); count < len(reads) && size < readStep; count++ {
			for _, frame := range reads[count].Frames {
				size += frame.Length
			}
		}
		var loan buffer.Loan
		s.Stripes.ReadFrames(ctx, &loan, reads[:count])
		for _, r := range reads[:count] {
			if r.Err != nil {
				return nil, rpc.Errorf(rpc.Busy, "%v", r.Err)
			}
			_, found, err := parsePatches(r.Contents)
			if err != nil {
				return nil, err
			}
			bases = append(bases, found...)
		}
		loan.End()
		reads = reads[count:]
	}
	return bases, nil
}
