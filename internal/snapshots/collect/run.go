package collect

import (
	"context"
	"slices"
	"time"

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
	packs       []candidate
	condemned   consensus.Position
	condemnedAt time.Time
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
		found, err := u.weigh(ctx, terms{Last: u.Store.Table.Summary().Last, CondemnedBy: u.Halt.Condemned})
		if err != nil {
			return err
		}
		if chosen, err = found.candidates(ctx, noLevel); err != nil {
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
	if !u.condemnedAt.IsZero() && !u.isLate() && !u.refusesData(ctx) {
		u.enter(ctx, stepAwait)
		u.awaitPins(ctx, u.Timing.Patience-time.Since(u.condemnedAt), func(r kv.Reader) bool { return u.holdsUp(r, chosen) })
	}
	return nil
}

// holdsUp reports whether a pin keeps the sweep from some of the packs, which are in the order of their numbers.
func (u *run) holdsUp(r kv.Reader, packs []candidate) bool {
	sentence, relied := u.passPins(r, u.condemned)
	for n := range relied {
		if _, chosen := placeOf(packs, n); chosen {
			return true
		}
	}
	if sentence < u.condemned || len(packs) == 0 {
		return len(packs) > 0
	}
	newest := packtable.Get(r, packs[len(packs)-1].Pack)
	return newest != nil && newest.Added > u.oldestPin(r, u.condemned)
}

// condemn marks and weighs, and condemns the packs that are worth emptying.
func (u *run) condemn(ctx context.Context) ([]candidate, error) {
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
	u.packs, u.condemned, u.condemnedAt = chosen, condemned, time.Now()
	return chosen, nil
}

// choose weighs the packs up to last, and returns those that are worth emptying.
func (u *run) choose(ctx context.Context, last packtable.Number) ([]candidate, error) {
	found, err := u.weigh(ctx, terms{Last: last, Horizon: u.horizon, Pinned: u.pinned, Trash: u.Trash > 0})
	if err != nil {
		return nil, err
	}
	now, percent := &found.Now, miniature.OfFileData(wastePercent)
	if u.needsRoom() {
		percent = tightPercent
	}
	_, u.awaited = found.Later.lowest(found.Later.allowed(percent, false))
	u.deferred = found.Deferred
	l := chooser{waste: now.Waste, allowed: now.allowed(percent, u.Store.busy()), room: u.room() / 2} // The growth is only an estimate.
	level, _ := now.lowest(l.allowed)
	candidates, err := found.candidates(ctx, level)
	if err != nil {
		return nil, err
	}
	if l.stays, err = u.Store.DataFolders.Crowding(ctx, numbersOf(candidates), float64(now.Live)/float64(max(now.Live+now.Waste, 1))); err != nil {
		return nil, err
	}
	chosen, pardoned := l.choose(candidates)
	if u.crowded, u.cramped = l.crowded, l.cramped; u.cramped {
		// The report tells the operator, and the next leader, that another collection must follow.
		left := now.Waste
		for _, c := range chosen {
			left -= min(left, uint64(c.Dead))
		}
		u.deferred += uint64(float64(now.Garbage) * float64(left) / float64(now.Waste))
	}
	u.Group.Look(func(r kv.Reader) { chosen = withDependents(r, chosen) })
	chosen, shielded := u.partShielded(chosen)
	pardoned = append(pardoned, slices.DeleteFunc(shielded, func(c candidate) bool { return !c.has(isCondemned) })...)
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
