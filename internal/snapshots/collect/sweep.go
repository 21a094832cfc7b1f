package collect

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// mostFailures is how many packs in a row, or how many waves, may fail before a sweep gives up.
const mostFailures = 8

// sweeper empties the packs in the queue. It needs no marks, so any leader can begin one at any time.
type sweeper struct {
	*Collector
	*stopwatch
	workers []consensus.Member
	// growth is, for a pack that patches depend on, what those take on all disks once they are stored whole.
	growth map[packtable.Number]uint64
	// through is coveredThrough for the packs that it empties.
	through uint64

	freed, deferred, copied uint64
}

// drain empties all packs of the queue that are ready.
func (u *sweeper) drain(ctx context.Context) error {
	var packs []weight
	u.Group.View(func(r kv.Reader, _ consensus.Position) { packs, u.deferred = queued(r), voided(r) })
	if len(packs) == 0 {
		return nil
	}
	ready, waiting, sentence := u.partReady(ctx, packs)
	for _, w := range waiting {
		u.deferred += w.garbage()
	}
	if len(ready) == 0 {
		return nil
	}
	if err := u.mayFree(); err != nil {
		return err
	}
	outside := u.outsiders(ctx, u.Group.Live())
	u.workers = slices.DeleteFunc(slices.Clone(u.Group.Live()), func(m consensus.Member) bool { return outside[m.ID] })
	if len(u.workers) == 0 {
		return rpc.Errorf(rpc.Unavailable, "the nodes can't reach each other")
	}
	return u.sweep(ctx, ready, sentence)
}

// spread gives each order to whichever node is free, and passes the results,
// one at a time, to done. It stops at the first error.
func spread[Order, Result any](ctx context.Context, u *sweeper, m rpc.Method[Order, Result], orders iter.Seq[Order], done func(Order, *Result)) error {
	var mu sync.Mutex
	return treewalk.Spread(ctx, u.workers, orders, func(ctx context.Context, w consensus.Member, order Order) error {
		result, err := consensus.CallMember(ctx, u.Group, u.Client, w, m, &order)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			done(order, result)
		}
		return err
	})
}

// sweep empties packs that were condemned at or before sentence. It drops each
// wave before it copies the next, so it needs little room, and it begins with
// the packs that need none. The others go after those that depend on them, and
// otherwise host by host in the order in which they were written, which keeps a restore's chunks together.
func (u *sweeper) sweep(ctx context.Context, packs []weight, sentence consensus.Position) error {
	slices.SortFunc(packs, func(a, b weight) int {
		return cmp.Or(cmp.Compare(a.user, b.user), cmp.Compare(max(a.Pack, a.lastDependent), max(b.Pack, b.lastDependent)), cmp.Compare(b.Pack, a.Pack))
	})
	u.growth, u.through = map[packtable.Number]uint64{}, coveredThrough(packs)
	for _, w := range packs {
		if w.growth > 0 {
			u.growth[w.Pack] = w.growth * uint64(w.Stored) / uint64(w.Size)
		}
	}
	var failures []error
	for _, unused := range []bool{true, false} {
		kind := slices.DeleteFunc(slices.Clone(packs), func(w weight) bool { return w.Unused != unused })
		empty := u.wave
		if unused {
			empty = u.dropUnused
		}
		for left := slices.Collect(orders(slices.Values(kind), orderBytes)); len(left) > 0; {
			wave := left[:min(len(left), len(u.workers))]
			left = left[len(wave):]
			count := len(slices.Concat(wave...))
			own := slices.Clone(kind[:count])
			kind = kind[count:]
			err := empty(ctx, wave, sentence)
			if err != nil && u.intact(err) {
				u.Log.Info("collection goes on one pack at a time", "reason", err)
				if rpc.CodeOf(err) == rpc.Full {
					u.dropCopied(ctx, wave, own, sentence)
					return u.sweepSingly(ctx, packs, sentence)
				}
				err = u.sweepSingly(ctx, own, sentence)
			}
			if err == nil {
				continue
			}
			if failures = append(failures, err); len(failures) == mostFailures || !u.intact(err) {
				return err
			}
		}
	}
	return cmp.Or(failures...)
}

// dropCopied drops the packs that a wave had emptied when it ran out of room. Their copies
// have taken the reserve, so no other pack could be copied until they go.
func (u *sweeper) dropCopied(ctx context.Context, batches [][]packtable.Number, packs []weight, sentence consensus.Position) {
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

// intact reports whether the sweep can go on after an error. Otherwise the next attempt reads the queue again.
func (u *sweeper) intact(err error) bool {
	stopped := slices.ContainsFunc(u.workers, func(m consensus.Member) bool { return !u.Group.Up(m.ID) })
	return !stopped && rpc.CodeOf(err) != rpc.NotFound && !errors.Is(err, consensus.ErrStale)
}

// sweepSingly is for a site that has no room for a wave, or has a pack that
// can't be read. Each pack that it drops makes room for a larger one.
func (u *sweeper) sweepSingly(ctx context.Context, packs []weight, sentence consensus.Position) (first error) {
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
func (u *sweeper) wave(ctx context.Context, batches [][]packtable.Number, sentence consensus.Position) error {
	u.enter(ctx, stepCopy)
	var todo []copyOrder
	for _, packs := range batches {
		todo = append(todo, copyOrder{Packs: packs, Duplicates: len(batches) == 1})
	}
	// A pack is weighed before its first copying, which makes all of it duplicates.
	garbage := map[packtable.Number]uint64{}
	for len(todo) > 0 {
		var again []copyOrder
		err := spread(ctx, u, doCopy, slices.Values(todo), func(o copyOrder, r *copyResult) {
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

// dropUnused is wave for packs that have nothing to copy.
func (u *sweeper) dropUnused(ctx context.Context, batches [][]packtable.Number, sentence consensus.Position) error {
	u.enter(ctx, stepCopy)
	garbage := map[packtable.Number]uint64{}
	for _, n := range slices.Concat(batches...) {
		if p := u.Store.Pack(n); p != nil {
			garbage[n] = p.Stored()
		}
	}
	return u.drop(ctx, garbage, sentence)
}

// drop has it proven that packs hold nothing that is needed, and drops them. It is given what each gives back.
func (u *sweeper) drop(ctx context.Context, garbage map[packtable.Number]uint64, sentence consensus.Position) error {
	u.enter(ctx, stepProve)
	var proofs []store.Emptied
	var packs []weight
	for _, n := range slices.Sorted(maps.Keys(garbage)) {
		if p := u.Store.Pack(n); p != nil {
			packs = append(packs, weight{Pack: n, Chunks: p.Chunks})
		}
	}
	err := spread(ctx, u, doProve, orders(slices.Values(packs), orderBytes), func(_ []packtable.Number, p *[]store.Emptied) {
		proofs = append(proofs, *p...)
	})
	if err != nil {
		return err
	}
	u.enter(ctx, stepDrop)
	var lost uint64
	u.Group.View(func(r kv.Reader, _ consensus.Position) { lost = u.lastLost(r, u.through) })
	if lost > u.through {
		return errLeftQueue
	}
	_, err = u.Store.Drop(ctx, proofs, sentence)
	for n, bytes := range garbage {
		if u.Store.Pack(n) == nil {
			u.freed += bytes - min(bytes, u.growth[n])
		}
	}
	return err
}
