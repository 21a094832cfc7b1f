package collect

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/wait"
)

// The queue is the condemned packs that have a verdict. It is part of the pack table, and is all that a sweep needs.

// judge turns the marks into verdicts on packs, and so puts those in the queue.
func (u *run) judge(ctx context.Context, packs []candidate, marked consensus.Position) error {
	slices.SortFunc(packs, byNumber)
	weights := func(yield func(weight) bool) {
		for _, c := range packs {
			if !yield(weight{Pack: c.Pack, Chunks: uint32(c.Chunks)}) {
				return
			}
		}
	}
	return treewalk.Spread(ctx, u.active(), orders(weights, anyBytes), func(ctx context.Context, w worker, batch []packtable.Number) error {
		verdicts, err := send(ctx, u.coordinator, w, doJudge, batch)
		if err != nil {
			return err
		}
		for i := range *verdicts {
			v := &(*verdicts)[i]
			v.Marked, v.Through = marked, u.Halt.Through
			place, _ := placeOf(packs, v.Pack)
			v.Dead, v.Growth = packs[place].Dead, uint64(packs[place].Growth)
		}
		return consensus.InParts(ctx, u.Group, judging, *verdicts, func(ctx context.Context, part []packtable.Verdict) error {
			_, err := packtable.Judge.Propose(ctx, u.Group, &part)
			return err
		})
	})
}

var judging = &consensus.Bulk{Least: 128, Most: orderPacks}

var doJudge = orderMethod[[]packtable.Number, []packtable.Verdict]("judge")

// findLive says which chunks are marked in those of the packs that can be read.
func (t *task) findLive(ctx context.Context, numbers []packtable.Number) (*[]packtable.Verdict, error) {
	packs, err := t.Store.Table.Contents(ctx, numbers)
	if err != nil {
		return nil, err
	}
	var names []chunk.Name
	for _, p := range packs {
		for _, e := range p.Entries {
			names = append(names, e.Name)
		}
	}
	live, err := t.areLive(ctx, names)
	if err != nil {
		return nil, err
	}
	verdicts := make([]packtable.Verdict, len(packs))
	for i, p := range packs {
		verdicts[i].Pack = p.Number
		for j := range p.Entries {
			if live[j] {
				verdicts[i].Live = verdicts[i].Live.With(j)
			}
		}
		live = live[len(p.Entries):]
	}
	return &verdicts, nil
}

// queuePage bounds the packs that a sweep holds at a time. It puts those in the order of their hosts.
const queuePage = 1 << 18

// queued returns the newest packs of the queue up to last, in the order of their numbers. Packs of patches are newer than their bases, and so come first.
func queued(r kv.Reader, last packtable.Number, most int) (packs []weight) {
	for v := range packtable.VerdictsDown(r, last) {
		w := weightOf(packtable.Get(r, v.Pack))
		w.Dead, w.growth, w.marked, w.lastDependent = v.Dead, v.Growth, v.Marked, packtable.LastDependent(r, v.Pack)
		w.Unused = len(v.Live) == 0 && w.lastDependent == 0
		if w.Dependencies == nil && w.lastDependent == 0 { // Patches must go before their bases, whoever uses them.
			w.user = packtable.FirstUser(r, v.Pack)
		}
		if packs = append(packs, w); len(packs) == most {
			break
		}
	}
	slices.Reverse(packs)
	return packs
}

// voided returns the garbage that must wait for the next mark, because its verdicts are void.
func voided(r kv.Reader) (bytes uint64) {
	for v := range packtable.VoidVerdicts(r) {
		bytes += weightOf(packtable.Get(r, v.Pack)).onDisks(v.Dead)
	}
	return bytes
}

func isQueued(r kv.Reader) bool {
	for range packtable.Verdicts(r) {
		return true
	}
	return false
}

// markedThrough returns the Seq up to which the marks behind the queue's verdicts all cover the pending snapshots.
func markedThrough(r kv.Reader) uint64 {
	through := uint64(math.MaxUint64)
	for v := range packtable.Verdicts(r) {
		through = min(through, v.Through)
	}
	return through
}

// partReady separates the queued packs that can go now from those that must wait for a pin, the audit of a miss, or a
// pack of patches that is not ready. The ready ones were condemned at or before sentence.
func (c *Collector) partReady(ctx context.Context, packs []weight) (ready, waiting []weight, sentence consensus.Position) {
	for _, w := range packs {
		sentence = max(sentence, w.Condemned)
	}
	pinned, relied := sentence, map[packtable.Number]bool(nil)
	if !c.refusesData(ctx) { // On a full site the pins' holders are themselves waiting for room.
		c.Group.Look(func(r kv.Reader) {
			pinned = c.oldestPin(r, sentence)
			sentence, relied = c.passPins(r, sentence)
		})
	}
	goes := map[packtable.Number]bool{}
	c.Group.View(func(r kv.Reader, _ consensus.Position) {
		missed := packtable.LastMiss(r)
		for _, w := range slices.Backward(packs) { // A pack depends only on older ones.
			// The horizon leaves out most of what a pin's holder wrote, but patches can come until their bases are condemned.
			free := w.Condemned <= sentence && !relied[w.Pack] && w.Added <= pinned && w.marked >= missed
			for n := range packtable.Dependents(r, w.Pack) {
				free = free && goes[n]
			}
			if goes[w.Pack] = free; free {
				ready = append(ready, w)
			} else {
				waiting = append(waiting, w)
			}
		}
	})
	return ready, waiting, sentence
}

// pins returns the open pins of work that still runs.
func (c *Collector) pins(r kv.Reader) []pin.Pin {
	return slices.DeleteFunc(pin.All(r), func(p pin.Pin) bool { return c.committed(r, p.Key) })
}

// committed reports whether a pin's backup is saved. A renewal may cross the commit, and open the pin again.
func (c *Collector) committed(r kv.Reader, key record.Key) bool {
	_, saved := c.Catalog.Snapshots.ByKey(r, key)
	return saved
}

// oldestPin returns where the oldest open pin began, or limit if that is earlier.
func (c *Collector) oldestPin(r kv.Reader, limit consensus.Position) consensus.Position {
	for _, p := range c.pins(r) {
		limit = min(limit, p.Since)
	}
	return limit
}

// passPins returns the position up to which the pins let condemned packs go, apart from those that are relied on.
func (c *Collector) passPins(r kv.Reader, condemned consensus.Position) (sentence consensus.Position, relied map[packtable.Number]bool) {
	sentence, relied = condemned, map[packtable.Number]bool{}
	for _, p := range c.pins(r) {
		if !p.Accounted {
			sentence = min(sentence, p.Since)
		}
	}
	for n := range pin.ReliedOn(r) {
		relied[n] = true
	}
	return sentence, relied
}

// awaitPins gives the pins so long to get out of the way.
func (c *Collector) awaitPins(ctx context.Context, patience time.Duration, inTheWay func(kv.Reader) bool) {
	for deadline := time.Now().Add(patience); ; {
		var waits bool
		c.Group.Look(func(r kv.Reader) { waits = inTheWay(r) })
		if !waits || !time.Now().Before(deadline) || !wait.Sleep(ctx, tick/10) {
			return
		}
	}
}
