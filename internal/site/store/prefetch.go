package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// Prefetch has the spindles read what a Get of names would, and returns once their nodes hold
// that in memory. It does what it can, since a chunk that it misses is read when it is wanted.
func (s *Store) Prefetch(ctx context.Context, names []chunk.Name) {
	blocks, patches := s.planReads(ctx, names, reading{})
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.Stripes.Prefetch(ctx, blocks)
	}()
	bases, _ := s.planReads(ctx, s.basesOf(ctx, patches), reading{whole: true})
	s.Stripes.Prefetch(ctx, bases)
	<-done
}

// planReads returns the frames that a fetch of names would read first, those of patches apart.
func (s *Store) planReads(ctx context.Context, names []chunk.Name, how reading) (blocks, patches []*stripe.Read) {
	names, _ = distinct(names)
	found, err := s.locateAny(ctx, names, false)
	if err != nil {
		return nil, nil
	}
	wants, _, _ := (&fetcher{Store: s, reading: how}).choose(found, make([]int, len(names)))
	slices.SortFunc(wants, func(a, b want) int {
		return cmp.Or(cmp.Compare(a.Pack, b.Pack), cmp.Compare(a.Frame.Offset, b.Frame.Offset))
	})
	reads, _, _ := step(found, wants) // One step is all that a caller may hold the disks up with.
	for _, r := range reads {
		if r.Pack.Dependencies == nil {
			blocks = append(blocks, r)
		} else {
			patches = append(patches, r)
		}
	}
	return blocks, patches
}

// basesOf reads patches, and returns the bases of those that it could.
func (s *Store) basesOf(ctx context.Context, patches []*stripe.Read) (bases []chunk.Name) {
	var loan buffer.Loan
	defer loan.End()
	s.Stripes.ReadFrames(ctx, &loan, patches)
	for _, r := range patches {
		for _, encoded := range r.Contents {
			if p, err := patch.Parse(encoded); err == nil {
				bases = append(bases, p.Bases...)
			}
		}
	}
	return bases
}
