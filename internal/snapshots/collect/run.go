package collect

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/wait"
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
	stepCopy    step = "copy"
	stepProve   step = "prove"
	stepDrop    step = "drop"
)

// run is one attempt at a collection.
type run struct {
	*marker
	// protects says that it leaves what interrupted work has stored.
	protects bool
	// horizon is the position after which packs are left alone, because work
	// that no snapshot shows yet may have written them. pinned is that of the work that still runs.
	horizon, pinned consensus.Position

	freed, deferred, copied uint64
	// growth is, for a pack that patches depend on, what those take on all disks once they are stored whole.
	growth map[packtable.Number]uint64
	// awaited is what a collection will free once the trash has been freed.
	awaited uint64
	// more says that another run would free more, once the pins allow.
	more bool
}

func (u *run) collect(ctx context.Context) error {
	u.enter(ctx, stepMark)
	var last packtable.Number
	err := u.mark(ctx, func(r kv.Reader, at consensus.Position) {
		last, u.horizon = packtable.Summarize(r).Last, oldestPin(r, at)
		u.pinned = u.horizon
		if u.protects {
			u.horizon = min(u.horizon, u.protectedIn(r).horizon())
		}
	})
	if err != nil || len(u.blocked) > 0 {
		return err
	}

	u.enter(ctx, stepWeigh)
	chosen, err := u.choose(ctx, last)
	if err != nil || len(chosen) == 0 {
		return err
	}

	u.sweeping.Store(true)
	u.enter(ctx, stepCondemn)
	condemned, err := u.Store.Condemn(ctx, numbersOf(chosen))
	if err != nil {
		return err
	}
	sentence, inUse := condemned, map[packtable.Number]bool(nil)
	if !u.refusesData(ctx) { // On a full site the pins' holders are themselves waiting for room.
		u.enter(ctx, stepAwait)
		u.awaitPins(ctx, condemned)
		var relied map[packtable.Number]bool
		sentence, relied = u.passPins(ctx, condemned)
		u.Group.Look(func(r kv.Reader) { inUse = usedByPins(r, chosen, relied, condemned) })
	}
	chosen = slices.DeleteFunc(chosen, func(w weight) bool {
		pinned := inUse[w.Pack] || sentence < condemned && (w.Condemned == 0 || w.Condemned > sentence)
		if pinned {
			u.deferred, u.more = u.deferred+w.garbage(), true
		}
		return pinned
	})
	if len(chosen) == 0 {
		return nil
	}

	u.enter(ctx, stepRemark)
	if err := u.mark(ctx, func(kv.Reader, consensus.Position) {}); err != nil || len(u.blocked) > 0 {
		return err
	}
	chosen, _ = u.partShielded(chosen)
	return u.sweep(ctx, chosen, sentence)
}

// choose weighs the packs up to last, and returns those that are worth emptying.
func (u *run) choose(ctx context.Context, last packtable.Number) ([]weight, error) {
	l := chooser{room: u.room() / 2, busy: u.Store.busy()} // The growth is only an estimate.
	// later is the chooser of a collection after the trash has been freed.
	later := chooser{room: math.MaxUint64}
	err := u.weighAll(ctx, last, func(r kv.Reader, w weight) {
		w.lastDependent = packtable.LastDependent(r, w.Pack)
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
	chosen, pardoned := l.choose()
	u.more = u.more || l.cramped || l.overflowed && len(chosen) == mostCandidates
	u.Group.Look(func(r kv.Reader) { chosen = withDependents(r, chosen) })
	chosen, shielded := u.partShielded(chosen)
	pardoned = append(pardoned, slices.DeleteFunc(shielded, func(w weight) bool { return w.Condemned == 0 })...)
	if err := u.Store.Pardon(ctx, numbersOf(pardoned), u.Group.Applied()); err != nil {
		return nil, err
	}
	for i, w := range chosen {
		if p := u.Store.Pack(w.Pack); w.Condemned != 0 && p != nil { // A dependent may have just been pardoned.
			chosen[i].Condemned = p.Condemned
		}
	}
	return chosen, nil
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
		u.deferred, u.more = u.deferred+w.garbage(), true
	}
}

// oldestPin returns where the oldest open pin began, or limit if that is earlier.
func oldestPin(r kv.Reader, limit consensus.Position) consensus.Position {
	for _, p := range pin.All(r) {
		limit = min(limit, p.Since)
	}
	return limit
}

// passPins returns the position up to which the pins let condemned packs go, apart from those that are relied on.
func (c *Collector) passPins(ctx context.Context, condemned consensus.Position) (sentence consensus.Position, relied map[packtable.Number]bool) {
	var pins []pin.Pin
	c.Group.Look(func(r kv.Reader) { pins = pin.All(r) })
	relied, pins = c.Store.Reliance(ctx, condemned, slices.DeleteFunc(pins, func(p pin.Pin) bool { return p.Since >= condemned }))
	sentence = condemned
	for _, p := range pins {
		sentence = min(sentence, p.Since)
	}
	return sentence, relied
}

// usedByPins returns the chosen packs that the holder of a pin relies on or may have written, and their bases.
// The horizon leaves out most of those, but a pack of patches can come until its bases are condemned.
func usedByPins(r kv.Reader, chosen []weight, relied map[packtable.Number]bool, condemned consensus.Position) map[packtable.Number]bool {
	since, used := oldestPin(r, condemned), map[packtable.Number]bool{}
	direct := func(n packtable.Number) bool {
		p := packtable.Get(r, n)
		return relied[n] || p != nil && p.Added > since
	}
	for _, w := range chosen {
		used[w.Pack] = direct(w.Pack) || slices.ContainsFunc(slices.Collect(packtable.Dependents(r, w.Pack)), direct)
	}
	return used
}

// awaitPins gives the pins that began before a position a moment to end.
func (c *Collector) awaitPins(ctx context.Context, before consensus.Position) {
	var oldest consensus.Position
	for deadline := time.Now().Add(c.Timing.Patience); ; {
		c.Group.Look(func(r kv.Reader) { oldest = oldestPin(r, before) })
		if oldest == before || time.Now().After(deadline) || !wait.Sleep(ctx, tick/10) {
			return
		}
	}
}
