package collect

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
)

// mostFailures is how many packs in a row may fail before a sweep gives up.
const mostFailures = 8

// sweep empties packs that were condemned at or before sentence. It drops each
// wave before it copies the next, so it needs little room, and it begins with
// the packs that need none. The others go in the order that withDependents
// gave them, which keeps a file's chunks together.
func (u *run) sweep(ctx context.Context, packs []weight, sentence consensus.Position) error {
	u.growth = map[packtable.Number]uint64{}
	for _, w := range packs {
		if w.growth > 0 {
			u.growth[w.Pack] = w.growth * uint64(w.Stored) / uint64(w.Size)
		}
	}
	for _, unused := range []bool{true, false} {
		kind := slices.DeleteFunc(slices.Clone(packs), func(w weight) bool { return w.Unused != unused })
		empty := u.wave
		if unused {
			empty = u.dropUnused
		}
		for left := slices.Collect(orders(slices.Values(kind), orderBytes)); len(left) > 0; {
			wave := left[:min(len(left), len(u.active()))]
			left = left[len(wave):]
			if err := empty(ctx, wave, sentence); err != nil && !u.intact(err) {
				return err
			} else if err != nil {
				u.Log.Info("collection goes on one pack at a time", "reason", err)
				if rpc.CodeOf(err) == rpc.Full {
					u.dropCopied(ctx, wave, kind, sentence)
				}
				return u.sweepSingly(ctx, packs, sentence)
			}
		}
	}
	return nil
}

// dropCopied drops the packs that a wave had emptied when it ran out of room. Their copies
// have taken the reserve, so no other pack could be copied until they go.
func (u *run) dropCopied(ctx context.Context, batches [][]packtable.Number, packs []weight, sentence consensus.Position) {
	garbage := map[packtable.Number]uint64{}
	for _, w := range packs {
		garbage[w.Pack] = w.garbage()
	}
	for _, batch := range batches {
		for _, n := range batch { // They were copied in this order.
			if u.drop(ctx, map[packtable.Number]uint64{n: garbage[n]}, sentence) != nil {
				break
			}
		}
	}
}

// intact reports whether the coordinator can go on after an error. Otherwise the next attempt takes it over.
func (u *run) intact(err error) bool {
	stopped := slices.ContainsFunc(u.active(), func(w worker) bool { return !u.Group.Up(w.Member.ID) })
	return !stopped && rpc.CodeOf(err) != rpc.NotFound && !errors.Is(err, consensus.ErrStale)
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
		u.Group.Look(func(r kv.Reader) { batch = slices.Collect(packtable.Dependents(r, w.Pack)) })
		batch = slices.DeleteFunc(batch, func(n packtable.Number) bool { return !condemned[n] })
		err := u.wave(ctx, [][]packtable.Number{append(batch, w.Pack)}, sentence)
		if err == nil {
			failures = 0
			continue
		}
		first, failures = cmp.Or(first, err), failures+1
		if failures == mostFailures || !u.intact(err) {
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
	// A pack is weighed before its first copying, which makes all of it duplicates.
	garbage := map[packtable.Number]uint64{}
	for len(todo) > 0 {
		var again []copyOrder
		err := spread(ctx, u.coordinator, doCopy, slices.Values(todo), func(o copyOrder, r *copyResult) {
			for n, bytes := range r.Garbage {
				if _, weighed := garbage[n]; !weighed {
					garbage[n] = bytes
				}
			}
			u.copied += r.Copied
			if r.Unfinished {
				again = append(again, copyOrder{Packs: o.Packs, Duplicates: true})
			}
		})
		if err != nil {
			return err
		}
		todo = again
	}
	return u.drop(ctx, garbage, sentence)
}

// dropUnused is wave for packs that had nothing to copy when they were weighed.
func (u *run) dropUnused(ctx context.Context, batches [][]packtable.Number, sentence consensus.Position) error {
	u.enter(ctx, stepCopy)
	garbage := map[packtable.Number]uint64{}
	for _, n := range slices.Concat(batches...) {
		if p := u.Store.Pack(n); p != nil {
			garbage[n] = p.Stored()
		}
	}
	if err := u.drop(ctx, garbage, sentence); rpc.CodeOf(err) != rpc.Conflict {
		return err
	}
	return u.wave(ctx, batches, sentence) // A snapshot has come to need some of them since.
}

// drop has it proven that packs hold nothing that is needed, and drops them. It is given what each gives back.
func (u *run) drop(ctx context.Context, garbage map[packtable.Number]uint64, sentence consensus.Position) error {
	u.enter(ctx, stepProve)
	var proofs []store.Emptied
	var packs []weight
	for _, n := range slices.Sorted(maps.Keys(garbage)) {
		if p := u.Store.Pack(n); p != nil {
			packs = append(packs, weight{Pack: n, Chunks: p.Chunks})
		}
	}
	err := spread(ctx, u.coordinator, doProve, orders(slices.Values(packs), orderBytes), func(_ []packtable.Number, p *[]store.Emptied) {
		proofs = append(proofs, *p...)
	})
	if err != nil {
		return err
	}
	u.enter(ctx, stepDrop)
	_, err = u.Store.Drop(ctx, proofs, sentence)
	for n, bytes := range garbage {
		if u.Store.Pack(n) == nil {
			u.freed += bytes - min(bytes, u.growth[n])
		}
	}
	return err
}
