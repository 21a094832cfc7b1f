package gate

import (
	"context"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
)

const (
	// copyBatch is how many chunks are copied out of weak packs at once.
	copyBatch = 64
	// A pack without a spare is repaired if a snapshot needs at least one part in
	// worthRepair of it. For less, a copy of the chunks is so much quicker.
	worthRepair = 8
)

// repairBase gives a spare to the packs that a base's host uses, so that the check need not enter the base.
// If those outweigh the base, they are mostly other snapshots', and the check does better to look up which it needs.
func (g *Gate) repairBase(ctx context.Context, id record.ID, hostWaits bool) {
	var weak map[packtable.Number]bool
	g.group.Look(func(r kv.Reader) {
		if base, _ := g.rules.Catalog.Snapshots.Lookup(r, id); base.Listed() {
			weak = g.store.Health.WeakFor(r, base.Snapshot.Host, 2*base.Snapshot.Bytes)
		}
	})
	g.repair.AddSpares(ctx, slices.Collect(maps.Keys(weak)), hostWaits)
}

// strengthen makes Durable those of the chunks that are Weak, and updates their
// presence. One that can't be read becomes Absent.
//
// Packs that have no spare are about to be repaired anyway. So it has those repaired
// first that the snapshot needs, and stores a second copy only of what remains.
func (c *checker) strengthen(ctx context.Context, names []chunk.Name, presence []store.Presence) error {
	places := map[chunk.Name][]int{}
	var weak []chunk.Name
	needed := map[packtable.Number]uint64{}
	for i, p := range presence {
		if p.State != store.Weak {
			continue
		}
		if places[names[i]] == nil {
			weak = append(weak, names[i])
			needed[p.Pack] += uint64(p.Size)
		}
		places[names[i]] = append(places[names[i]], i)
	}
	// review looks the weak ones up again, and keeps those that still are.
	review := func() error {
		now, err := c.have(ctx, weak, c.group.Applied())
		for i, p := range now {
			for _, place := range places[weak[i]] {
				presence[place] = p
			}
		}
		weak = slices.DeleteFunc(weak, func(name chunk.Name) bool { return presence[places[name][0]].State != store.Weak })
		return err
	}
	if c.repairPacks(ctx, needed) {
		if err := review(); err != nil {
			return err
		}
	}
	if len(weak) == 0 {
		return nil
	}
	lost, err := c.copyChunks(ctx, weak)
	if err == nil {
		err = review()
	}
	if err != nil {
		return err
	}
	for _, name := range weak {
		if !lost[name] {
			return ErrOvertaken
		}
		for _, place := range places[name] {
			presence[place] = store.Presence{}
		}
	}
	return nil
}

// repairPacks is given the bytes that are needed of each weak pack. It reports whether it tried to repair any.
func (c *checker) repairPacks(ctx context.Context, needed map[packtable.Number]uint64) (tried bool) {
	maps.DeleteFunc(needed, func(n packtable.Number, bytes uint64) bool {
		p := c.store.Table.Pack(n)
		return p == nil || p.Condemned != 0 || bytes*worthRepair < uint64(p.Size)
	})
	c.repair.AddSpares(ctx, slices.Collect(maps.Keys(needed)), c.FromHost)
	return len(needed) > 0
}

// copyChunks stores chunks again, in order, and returns those that it could not read.
func (c *checker) copyChunks(ctx context.Context, names []chunk.Name) (lost map[chunk.Name]bool, err error) {
	lost = map[chunk.Name]bool{}
	for batch := range slices.Chunk(names, copyBatch) {
		found, err := c.store.Lenient.Get(ctx, batch)
		if err != nil {
			return nil, err
		}
		var chunks []chunk.Chunk
		for i, data := range found {
			if data == nil {
				lost[batch[i]] = true
			} else {
				chunks = append(chunks, chunk.Chunk{Name: batch[i], Data: data})
			}
		}
		if err := c.store.Writer.Write(ctx, block.Build(chunks)); err != nil {
			return nil, err
		}
	}
	return lost, nil
}
