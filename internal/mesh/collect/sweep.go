package collect

import (
	"cmp"
	"context"
	"slices"

	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/store"
)

// mostFailures is how many packs in a row may fail before a sweep gives up.
const mostFailures = 8

// sweep empties packs that were condemned at or before sentence. It drops each
// wave before it copies the next, so it needs little room, and it begins with
// the packs that need none. The others go in the order that withLeaners
// gave them, which keeps a file's chunks together.
func (u *run) sweep(ctx context.Context, packs []weight, sentence consensus.Position) error {
	for _, unused := range []bool{true, false} {
		kind := slices.DeleteFunc(slices.Clone(packs), func(w weight) bool { return w.Unused != unused })
		for wave := range slices.Chunk(slices.Collect(orders(slices.Values(kind), orderBytes)), len(u.Workers)) {
			if err := u.wave(ctx, wave, sentence); err != nil {
				u.Log.Info("collection goes on one pack at a time", "reason", err)
				return u.sweepSingly(ctx, packs, sentence)
			}
		}
	}
	return nil
}

// sweepSingly is for a site that has no room for a wave, or has a pack that
// can't be read. Each pack that it drops makes room for a larger one.
func (u *run) sweepSingly(ctx context.Context, packs []weight, sentence consensus.Position) (first error) {
	packs = slices.DeleteFunc(packs, func(w weight) bool { return u.Store.Pack(w.Pack) == nil })
	slices.SortFunc(packs, func(a, b weight) int {
		return cmp.Or(cmp.Compare(min(b.Dead, 1), min(a.Dead, 1)), cmp.Compare(a.live(), b.live()), cmp.Compare(b.Pack, a.Pack))
	})
	failures, condemned := 0, map[packtable.Number]bool{}
	for _, w := range packs {
		condemned[w.Pack] = true
	}
	for _, w := range packs {
		var batch []packtable.Number
		u.Group.Look(func(r kv.Reader) { batch = slices.Collect(packtable.Leaners(r, w.Pack)) })
		batch = slices.DeleteFunc(batch, func(n packtable.Number) bool { return !condemned[n] })
		if err := u.wave(ctx, [][]packtable.Number{append(batch, w.Pack)}, sentence); err == nil {
			failures = 0
		} else if first, failures = cmp.Or(first, err), failures+1; failures == mostFailures {
			break
		}
	}
	return first
}

// wave has each batch of packs emptied by another node, and then drops them.
func (u *run) wave(ctx context.Context, batches [][]packtable.Number, sentence consensus.Position) error {
	u.enter(ctx, stepCopy)
	var todo []copyOrder
	for _, packs := range batches {
		todo = append(todo, copyOrder{Packs: packs, Duplicates: len(batches) == 1})
	}
	// Only a pack that a node has read, and finished with, may be dropped.
	var emptied []packtable.Number
	// A pack is weighed before its first copying, which makes all of it duplicates.
	weights := map[packtable.Number]weight{}
	for len(todo) > 0 {
		var again []copyOrder
		err := spread(ctx, u.crew, doCopy, slices.Values(todo), func(o copyOrder, r *copyResult) {
			for _, w := range r.Weights {
				if _, weighed := weights[w.Pack]; !weighed {
					weights[w.Pack] = w
				}
			}
			if u.copied += r.Copied; r.Unfinished {
				again = append(again, copyOrder{Packs: o.Packs, Duplicates: true})
			} else {
				emptied = append(emptied, numbersOf(r.Weights)...)
			}
		})
		if err != nil {
			return err
		}
		todo = again
	}

	u.enter(ctx, stepProve)
	var proofs []store.Emptied
	err := spread(ctx, u.crew, doProve, slices.Chunk(emptied, len(emptied)/len(u.Workers)+1), func(_ []packtable.Number, p *[]store.Emptied) {
		proofs = append(proofs, *p...)
	})
	if err != nil {
		return err
	}

	u.enter(ctx, stepDrop)
	var garbage, stored uint64
	for _, n := range emptied {
		garbage, stored = garbage+weights[n].garbage(), stored+uint64(weights[n].Stored)
	}
	dropped, err := u.Store.Drop(ctx, proofs, sentence)
	if stored > 0 {
		u.freed += uint64(float64(dropped) / float64(stored) * float64(garbage))
	}
	return err
}
