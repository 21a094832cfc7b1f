package collect

import (
	"context"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// step names what a collection does next.
type step string

const (
	stepRelease step = "release"
	stepAwait   step = "await pins"
	stepFetch   step = "fetch manifests"
	stepMark    step = "mark"
	stepWeigh   step = "weigh"
	stepCondemn step = "condemn"
	stepRemark  step = "mark again"
	stepJudge   step = "judge"
	stepCopy    step = "copy"
	stepProve   step = "prove"
	stepCover   step = "cover"
	stepDrop    step = "drop"
)

// run is one attempt to find the garbage, and to fill the queue.
type run struct {
	*marker
	// protects says that it leaves what interrupted work has stored.
	protects bool
	// horizon is the position after which packs are left alone, because work
	// that no snapshot shows yet may have written them. pinned is that of the work that still runs.
	horizon, pinned consensus.Position

	choice
	// covered is the sweep's coverage, which it replaces if it stores verdicts.
	covered *coverage
}

// choice is what weighing has found. Once its packs are condemned, it serves all later attempts of that collection.
type choice struct {
	packs     []weight
	condemned consensus.Position
	// deferred is the garbage past the horizon, and awaited what a collection will free once the trash has been freed.
	deferred, awaited uint64
	// cramped says that it has left packs for a run after the sweep.
	cramped bool
	// crowded says that it has left packs in the data folders, until the nodes have more disks.
	crowded bool
}

// fillQueue takes all steps before the sweep. If it has to wait for manifests, it tells the workers where to go on.
func (u *run) fillQueue(ctx context.Context) error {
	chosen := u.packs
	if chosen != nil {
		u.Halt = halt{Condemned: u.condemned}
	} else if u.Halt.Condemned == 0 {
		var err error
		if chosen, err = u.condemn(ctx); err != nil || len(chosen) == 0 {
			return err
		}
	}
	u.enter(ctx, stepRemark)
	var marked consensus.Position
	if err := u.mark(ctx, func(_ kv.Reader, at consensus.Position) { marked = at }); err != nil || len(u.blocked) > 0 {
		return err
	}
	if chosen == nil { // An earlier attempt has chosen.
		u.enter(ctx, stepWeigh)
		var l chooser
		err := u.weighAll(ctx, u.Store.Table.Summary().Last, func(_ kv.Reader, w weight) {
			l.claim(w)
			if w = l.discount(w); w.Condemned != 0 && w.Condemned <= u.Halt.Condemned {
				chosen = append(chosen, w)
			}
		})
		if err != nil {
			return err
		}
	}
	chosen, _ = u.partShielded(chosen)
	u.enter(ctx, stepJudge)
	*u.covered = coverage{}
	if err := u.judge(ctx, chosen, marked); err != nil {
		return err
	}
	*u.covered = u.coverageBy(u.Snapshots, marked)
	return nil
}

// condemn marks and weighs, and condemns the packs that are worth emptying.
func (u *run) condemn(ctx context.Context) ([]weight, error) {
	u.enter(ctx, stepMark)
	var last packtable.Number
	err := u.mark(ctx, func(r kv.Reader, at consensus.Position) {
		last, u.horizon = packtable.Summarize(r).Last, u.oldestPin(r, at)
		u.pinned = u.horizon
		if u.protects {
			u.horizon = min(u.horizon, u.protectedIn(r).horizon())
		}
	})
	if err != nil || len(u.blocked) > 0 {
		return nil, err
	}

	u.enter(ctx, stepWeigh)
	chosen, err := u.choose(ctx, last)
	if err != nil || len(chosen) == 0 {
		return nil, err
	}

	u.sweeping.Store(true)
	u.enter(ctx, stepCondemn)
	condemned, err := u.Store.Condemn(ctx, numbersOf(chosen))
	if err != nil {
		return nil, err
	}
	u.Halt = halt{Condemned: condemned}
	u.packs, u.condemned = chosen, condemned
	if !u.refusesData(ctx) {
		u.enter(ctx, stepAwait)
		u.awaitPins(ctx, condemned)
	}
	return chosen, nil
}

// choose weighs the packs up to last, and returns those that are worth emptying.
func (u *run) choose(ctx context.Context, last packtable.Number) ([]weight, error) {
	l := chooser{most: u.mostChosen, room: u.room() / 2, busy: u.Store.busy(), percent: miniature.OfFileData(wastePercent)} // The growth is only an estimate.
	if u.needsRoom() {
		l.percent = tightPercent
	}
	// later is the chooser of a collection after the trash has been freed.
	later := chooser{room: math.MaxUint64, percent: l.percent}
	err := u.weighAll(ctx, last, func(r kv.Reader, w weight) {
		u.account(r, &l, w)
		if u.Trash > 0 {
			later.claim(w.withoutTrash())
			later.add(later.discount(w.withoutTrash()))
		}
	})
	if err != nil {
		return nil, err
	}
	worthIt, _ := later.choose()
	for _, w := range worthIt {
		u.awaited += w.onDisks(min(w.Dead, w.trash))
	}
	crowding, err := u.Store.DataFolders.Crowding(ctx, numbersOf(l.candidates), float64(l.live)/float64(max(l.live+l.waste, 1)))
	if err != nil {
		return nil, err
	}
	l.stays = crowding
	chosen, pardoned := l.choose()
	u.crowded = l.crowded
	if u.cramped = l.cramped || l.overflowed && len(chosen) == l.limit(); u.cramped {
		// The report tells the operator, and the next leader, that another collection must follow.
		u.deferred += l.garbage
		for _, w := range chosen {
			u.deferred -= w.garbage()
		}
	}
	u.Group.Look(func(r kv.Reader) { chosen = withDependents(r, chosen) })
	chosen, shielded := u.partShielded(chosen)
	pardoned = append(pardoned, slices.DeleteFunc(shielded, func(w weight) bool { return w.Condemned == 0 })...)
	return chosen, u.Store.Pardon(ctx, numbersOf(pardoned), u.Group.Applied())
}

// room returns how much can be stored for certain, reserve included: what two nodes could each take.
func (u *run) room() uint64 {
	var first, second int64
	for _, n := range u.Store.Roster.View().Nodes {
		if free := n.Report.Space.Reserve; n.Takes(0, true) {
			first, second = max(first, free), max(second, min(first, free))
		}
	}
	return uint64(second)
}

// account puts a weight in the chooser, unless the pack, or one that depends on it, is past the horizon.
// Interrupted work has no use for duplicates.
func (u *run) account(r kv.Reader, l *chooser, w weight) {
	l.claim(w)
	w = l.discount(w)
	if w.lastDependent != 0 {
		w.Added = packtable.Get(r, w.lastDependent).Added
	}
	if w.Added <= u.horizon || w.Condemned != 0 || w.referenced && w.Dead > 0 && w.lastDependent == 0 && w.Added <= u.pinned {
		l.add(w)
	} else if w.Dead > 0 {
		u.deferred += w.garbage()
	}
}
