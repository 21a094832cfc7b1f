package collect

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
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
	// sentence is the position up to which the packs that it empties were condemned.
	sentence consensus.Position
	// cramped says that a wave has run out of room, and crowded that a pack stays since the disks have none for its twin.
	cramped, crowded bool

	// marked is markedThrough for the queue.
	marked  uint64
	covered coverage
	obstacles
	// revived has the packs whose verdicts have grown since they were read, or proven.
	revived map[packtable.Number]bool
	// emptied has the packs that await their drop, and dropped is when the last was made.
	emptied map[packtable.Number]emptied
	dropped time.Time

	// following is the wave after the present one, if the site has room to copy that during the drop. ahead is that copying, or nil.
	following [][]packtable.Number
	ahead     *copying

	freed, deferred, copied uint64
}

// drain empties all packs of the queue that are ready, a page at a time. A page that
// fails for lack of room, or for a pack that can't be read, does not hold up the others.
func (u *sweeper) drain(ctx context.Context) (failure error) {
	u.obstacles, u.revived, u.emptied = obstacles{}, map[packtable.Number]bool{}, map[packtable.Number]emptied{}
	u.workers = nil
	u.Group.View(func(r kv.Reader, _ consensus.Position) { u.marked, u.deferred = markedThrough(r), voided(r) })
	for last, waits := u.Store.Table.Summary().Last, false; ; {
		var packs []weight
		u.Group.View(func(r kv.Reader, _ consensus.Position) { packs = queued(r, last, u.queuePage) })
		if len(packs) == 0 {
			return failure
		}
		last = packs[0].Pack - 1
		if waits {
			u.leave(packs)
			continue
		}
		err := u.drainPage(ctx, packs)
		if waits = errors.Is(err, errWaiting); waits {
			continue
		}
		if err != nil && (len(u.workers) == 0 || !u.intact(err)) {
			return err
		}
		failure = cmp.Or(failure, err)
	}
}

// leave counts as deferred those of the packs that are still there.
func (u *sweeper) leave(packs []weight) {
	for _, w := range packs {
		if u.Store.Table.Pack(w.Pack) != nil {
			u.deferred += w.garbage()
		}
	}
}

func (u *sweeper) drainPage(ctx context.Context, packs []weight) error {
	ready, waiting, sentence := u.partReady(ctx, packs)
	u.leave(waiting)
	if len(ready) == 0 {
		return nil
	}
	if err := u.mayFree(); err != nil {
		return err
	}
	if u.workers = u.able(ctx); len(u.workers) == 0 {
		return rpc.Errorf(rpc.Unavailable, "the nodes can't reach each other")
	}
	u.sentence, u.dropped = sentence, time.Now()
	_, _, err := u.cover(ctx) // Nothing is copied while a missing manifest would stop the drop.
	if err == nil {
		u.sweeping.Store(true)
		if err = u.sweep(ctx, ready); u.intact(err) {
			err = cmp.Or(u.dropEmptied(ctx), err)
		}
	}
	if errors.Is(err, errWaiting) {
		u.leave(ready)
	}
	return err
}

// spread gives each order to whichever node is free, and passes the results,
// one at a time, to done. It stops at the first error.
func spread[Order, Result any](ctx context.Context, u *sweeper, m rpc.Method[Order, Result], orders iter.Seq[Order], done func(Order, *Result)) error {
	var mu sync.Mutex
	return treewalk.Spread(ctx, u.workers, orders, func(ctx context.Context, w consensus.Member, order Order) error {
		result, err := assign(ctx, u, w, m, &order)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			done(order, result)
		}
		return err
	})
}

// sweep empties packs. A site that is short of room drops each
// wave before it copies the next, and the sweep begins with
// the packs that need none. The others go after those that depend on them, and
// otherwise host by host in the order in which they were written, which keeps a restore's chunks together.
func (u *sweeper) sweep(ctx context.Context, packs []weight) error {
	slices.SortFunc(packs, func(a, b weight) int {
		return cmp.Or(cmp.Compare(a.user, b.user), cmp.Compare(max(a.Pack, a.lastDependent), max(b.Pack, b.lastDependent)), cmp.Compare(b.Pack, a.Pack))
	})
	u.growth = map[packtable.Number]uint64{}
	for _, w := range packs {
		if w.growth > 0 {
			u.growth[w.Pack] = w.growth * uint64(w.Stored) / uint64(w.Size)
		}
	}
	var failures []error
	defer u.abandonAhead()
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
			if !unused && !u.cramped && !u.needsRoom() {
				u.following = left[:min(len(left), len(u.workers))]
			}
			err := empty(ctx, wave)
			if u.following = nil; err != nil {
				u.abandonAhead()
			}
			if err != nil && u.intact(err) {
				u.Log.Info("collection goes on one pack at a time", "reason", err)
				if rpc.CodeOf(err) == rpc.Full {
					u.cramped = true
					u.dropCopied(ctx, wave, own)
					return u.sweepSingly(ctx, packs)
				}
				err = u.sweepSingly(ctx, own)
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
func (u *sweeper) dropCopied(ctx context.Context, batches [][]packtable.Number, packs []weight) {
	_ = u.dropEmptied(ctx) // What it leaves is tried again singly.
	garbage := map[packtable.Number]uint64{}
	for _, w := range packs {
		garbage[w.Pack] = w.garbage()
	}
	for _, batch := range batches {
		for _, n := range batch { // They were copied in this order.
			if u.drop(ctx, map[packtable.Number]uint64{n: garbage[n]}) != nil {
				break
			}
		}
	}
}

// intact reports whether the sweep can go on after an error. Otherwise the next attempt reads the queue again.
func (u *sweeper) intact(err error) bool {
	stopped := errors.Is(err, context.Canceled) || slices.ContainsFunc(u.workers, func(m consensus.Member) bool { return !u.Group.Up(m.ID) })
	waits := errors.Is(err, errWaiting) || errors.Is(err, packtable.ErrMissed)
	return !stopped && !waits && rpc.CodeOf(err) != rpc.NotFound && !errors.Is(err, consensus.ErrStale)
}

// sweepSingly is for a site that has no room for a wave, or has a pack that
// can't be read. Each pack that it drops makes room for a larger one.
func (u *sweeper) sweepSingly(ctx context.Context, packs []weight) (first error) {
	packs = slices.DeleteFunc(packs, func(w weight) bool { return u.Store.Table.Pack(w.Pack) == nil })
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
		err := u.wave(ctx, [][]packtable.Number{append(batch, w.Pack)})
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
// A drop waits for the log and copying for the disks, so the following wave is copied meanwhile.
func (u *sweeper) wave(ctx context.Context, batches [][]packtable.Number) error {
	garbage, err := u.finishCopying(ctx, batches)
	if err != nil {
		return err
	}
	if following := u.following; len(following) > 0 {
		early, stop := context.WithCancel(ctx)
		c := &copying{stop: stop}
		u.ahead, u.following = c, nil
		c.done.Go(func() { c.garbage, c.err = u.copyBatches(early, following, &c.copied) })
	}
	return u.drop(ctx, garbage)
}

// copying is a wave that is copied ahead of its turn.
type copying struct {
	stop    context.CancelFunc
	done    sync.WaitGroup
	garbage map[packtable.Number]uint64
	copied  uint64
	err     error
}

// finishCopying is copyAll for a wave that may have been copied ahead. A verdict that has grown since has its batch copied again.
func (u *sweeper) finishCopying(ctx context.Context, batches [][]packtable.Number) (map[packtable.Number]uint64, error) {
	c := u.ahead
	if c == nil {
		return u.copyAll(ctx, batches)
	}
	u.enter(ctx, stepCopy)
	c.done.Wait()
	u.abandonAhead()
	for _, batch := range batches {
		if c.err == nil && slices.ContainsFunc(batch, func(n packtable.Number) bool { return u.revived[n] }) {
			_, c.err = u.copyBatches(ctx, [][]packtable.Number{batch}, &u.copied)
		}
	}
	return c.garbage, c.err
}

// abandonAhead ends any copying ahead. What that has copied is found as duplicates when its turn comes.
func (u *sweeper) abandonAhead() {
	if c := u.ahead; c != nil {
		c.stop()
		c.done.Wait()
		u.copied += c.copied
	}
	u.ahead = nil
}

// copyAll has the live chunks of each batch copied by another node. It returns what dropping each pack gives back.
func (u *sweeper) copyAll(ctx context.Context, batches [][]packtable.Number) (map[packtable.Number]uint64, error) {
	u.enter(ctx, stepCopy)
	return u.copyBatches(ctx, batches, &u.copied)
}

// copyBatches is copyAll without a change to the sweeper. It adds the bytes to copied.
func (u *sweeper) copyBatches(ctx context.Context, batches [][]packtable.Number, copied *uint64) (map[packtable.Number]uint64, error) {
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
			*copied += r.Copied
			if r.Unfinished {
				again = append(again, copyOrder{Packs: o.Packs, Duplicates: true})
			}
		})
		if err != nil {
			return nil, err
		}
		todo = again
	}
	return garbage, nil
}

// dropUnused is wave for packs that have nothing to copy.
func (u *sweeper) dropUnused(ctx context.Context, batches [][]packtable.Number) error {
	if slices.ContainsFunc(slices.Concat(batches...), func(n packtable.Number) bool { return u.revived[n] }) {
		return u.wave(ctx, batches)
	}
	u.enter(ctx, stepCopy)
	garbage := map[packtable.Number]uint64{}
	for _, n := range slices.Concat(batches...) {
		if p := u.Store.Table.Pack(n); p != nil {
			garbage[n] = p.Stored()
		}
	}
	return u.drop(ctx, garbage)
}
