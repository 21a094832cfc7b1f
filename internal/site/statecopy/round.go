package statecopy

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

var (
	// settleMethod returns a settled position that is no earlier than the one asked for.
	settleMethod = rpc.Method[consensus.Position, consensus.Position]{Path: "/store/state/settle", Allow: rpc.SiteNodes}
	// saveMethod takes a node's copy to a position.
	saveMethod = rpc.Method[consensus.Position, rpc.Empty]{Path: "/store/state/save", Allow: rpc.SiteNodes}
)

const (
	// copies is one more than the nodes whose disks may be missing.
	copies = 3
	// After a round for which a crowd of callers has waited, the disks rest for as long as they took to save, up to longestRest.
	// So however many call, saving takes about half of a disk's time at most. A few callers never wait for a rest.
	// Nor do the first crowdedRounds in a row, since one commit makes a crowd with the links that carry its record.
	crowd, crowdedRounds = 4, 3
	longestRest          = 50 * time.Millisecond
	// askAgain is the pause before a round is repeated for a copy that is nearly ready.
	askAgain = 20 * time.Millisecond
)

// rounds are those that this node leads. One runs at a time, for all who were waiting when it began.
type rounds struct {
	slowToDestage, slowToSave roster.Laggards

	mu sync.Mutex
	// running is the present round, or nil.
	running *outcome
	// rested is when the next may begin, and crowded how many in a row have had a crowd.
	rested  time.Time
	crowded int
	// count is how many there have been, and saving how long the last took to save. Only the present round uses them.
	count  int
	saving time.Duration
}

// outcome is how a round ends. Its refusal is set once done is closed.
type outcome struct {
	done    chan struct{}
	at      consensus.Position
	refusal error
	// callers counts those who wait for the round, under the mutex of rounds.
	callers int
}

// A round ends in a refusal if the disks do not take its position. The codes tell the two kinds apart across the wire.
var (
	errNoCopy  = rpc.Errorf(rpc.Full, "too few disks take the copy of its catalog")
	errOnFlash = rpc.Errorf(rpc.DisksAway, "too few of its disks take the shards that are on flash")
)

func isRefusal(err error) bool {
	code := rpc.CodeOf(err)
	return code == rpc.Full || code == rpc.DisksAway
}

// lead has rounds run until a position is settled or refused.
func (c *Copies) lead(ctx context.Context, at consensus.Position) error {
	for r := &c.rounds; c.settled.Load() < at; {
		if err := cmp.Or(ctx.Err(), c.Group.Wait(ctx, at)); err != nil {
			return err
		}
		r.mu.Lock()
		if rest := time.Until(r.rested); rest > 0 {
			r.mu.Unlock()
			wait.Sleep(ctx, rest)
			continue
		}
		leads := r.running == nil
		if leads {
			r.running = &outcome{done: make(chan struct{}), at: c.Group.Applied()}
		}
		round := r.running
		round.callers++
		r.mu.Unlock()
		if leads {
			if c.settled.Load() < at {
				round.refusal = c.round(ctx, round.at)
			}
			r.mu.Lock()
			if r.crowded++; round.callers < crowd {
				r.crowded = 0
			} else if r.crowded >= crowdedRounds {
				r.rested = time.Now().Add(min(r.saving, longestRest))
			}
			r.running, r.saving = nil, 0
			r.mu.Unlock()
			close(round.done)
		}
		select {
		case <-round.done:
			if round.refusal != nil && round.at >= at {
				return round.refusal
			}
		case <-ctx.Done():
		}
	}
	return nil
}

// round tries to settle a position that this node has applied.
func (c *Copies) round(ctx context.Context, at consensus.Position) (refusal error) {
	began := time.Now()
	census, forbidden := c.census(ctx, &c.rounds.slowToDestage, at), false
	if len(census.onFlash) > 0 {
		// The packs must be judged in the very state that is saved, since repair may have moved their shards in a later one.
		c.Group.View(func(r kv.Reader, now consensus.Position) {
			at, census = now, c.census(ctx, &c.rounds.slowToDestage, now)
			forbidden = census.forbids(r)
		})
	}
	view, answers, promised := census.view, census.answers, census.Promised()
	if ctx.Err() != nil {
		return nil
	} else if promised && (forbidden || census.tooManyUnknown()) {
		c.refusedForFlash.Store(new(time.Now()))
		return errOnFlash
	}
	c.refusedForFlash.Store(nil)
	answering := func(r readiness) []*roster.Node {
		return view.Where(func(n *roster.Node) bool { answer, answered := answers[n]; return answered && answer.Readiness == r })
	}
	some := func(r readiness) bool { return len(answering(r)) > 0 }
	least := leastCopies(len(view.Where(func(n *roster.Node) bool {
		answer, answered := answers[n]
		return answered && answer.Readiness != diskless && hasDisk(n)
	})))
	able := inTurn(view.Layout, answering(ready), c.rounds.count)
	c.rounds.count++
	slices.SortStableFunc(able, func(a, b *roster.Node) int { return c.rank(a) - c.rank(b) })
	saved, counted := 0, time.Now()
	for saved < copies && len(able) > 0 {
		count := min(copies-saved, len(able))
		written, _ := ask(ctx, &c.rounds.slowToSave, able[:count], func(ctx context.Context, n *roster.Node) (*rpc.Empty, error) {
			return saveMethod.Call(ctx, c.Client, n.Addr, &at)
		})
		saved, able = saved+len(written), able[count:]
	}
	c.rounds.saving = time.Since(counted)
	c.Log.Debug("settled a round", "at", at, "copies", saved, "destage", counted.Sub(began), "save", c.rounds.saving)
	switch {
	case ctx.Err() != nil:
	case saved < copies && some(soon), saved < least && promised && some(later):
		wait.Sleep(ctx, askAgain)
	case saved < least && promised:
		return errNoCopy
	default:
		c.noteSettled(at)
	}
	return nil
}

// leastCopies is how many copies settle a position, if so many nodes with disks take part. Two leave a change a
// spare, and let a site of three go on with one full disk. A node that is down or slow may take up that spare.
func leastCopies(nodes int) int { return max(1, min(nodes, copies)-1) }

func hasDisk(n *roster.Node) bool {
	return slices.ContainsFunc(n.Report.Disks, func(d shard.DiskStatus) bool { return !d.Flash && !d.State.Away() })
}

// restsOnDisks reports whether the site is meant to come back from its disks. It is not if the nodes that were
// given none are more than parity covers, or half of the site, which the failure of one disk must not stop.
func restsOnDisks(view *roster.View, noDisk func(*roster.Node) bool) bool {
	without := len(view.Where(noDisk))
	with := len(view.Where(func(n *roster.Node) bool { return !noDisk(n) && n.HasSpindles() }))
	return without == 0 || without <= pack.Spares && without < with
}

// RestsOnDisks is that rule as of the nodes' reports.
func RestsOnDisks(view *roster.View) bool {
	return restsOnDisks(view, func(n *roster.Node) bool { return n.Up && n.Report.NoDisk })
}

// inTurn returns the nodes in the order in which a round asks them for a copy. The first
// are in different racks, and change from round to round, so that no disk has the work of them all.
func inTurn(layout domain.Layout, nodes []*roster.Node, round int) []*roster.Node {
	ring, first := domain.Alternate(layout, nodes, (*roster.Node).Place), round*copies%max(len(nodes), 1)
	// The ring ends with the rest of the largest rack.
	return domain.Alternate(layout, slices.Concat(ring[first:], ring[:first]), (*roster.Node).Place)
}

func (c *Copies) rank(n *roster.Node) int {
	if c.rounds.slowToSave.Has(n.ID) {
		return 1
	}
	return 0
}

// ask calls some nodes at once, and returns the answers of those that succeed, and how many fail. Once two have answered, the last node
// gets as long again as the others took, or roster.Patience. If it has lately missed that, it gets no time.
func ask[Resp any](ctx context.Context, slow *roster.Laggards, nodes []*roster.Node, call func(context.Context, *roster.Node) (*Resp, error),
) (_ map[*roster.Node]Resp, failed int) {
	type arrival struct {
		from *roster.Node
		resp *Resp
		err  error
	}
	began, arrivals, answers := time.Now(), make(chan arrival, len(nodes)), map[*roster.Node]Resp{}
	patience := func() time.Duration { return max(roster.Patience, time.Since(began)) }
	calls, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { time.AfterFunc(patience(), cancel) }()
	for _, n := range nodes {
		go func() {
			bound, cancel := n.Bind(calls)
			defer cancel()
			resp, err := call(bound, n)
			if err == nil && time.Since(began) < roster.Patience {
				slow.Clear(n.ID)
			}
			arrivals <- arrival{n, resp, err}
		}()
	}
	var impatience <-chan time.Time
	for pending := slices.Clone(nodes); len(pending) > 0; {
		if len(pending) == 1 && len(answers) >= copies-1 {
			if impatience = time.After(patience()); slow.Has(pending[0].ID) {
				return answers, failed
			}
		}
		select {
		case a := <-arrivals:
			pending = slices.DeleteFunc(pending, func(n *roster.Node) bool { return n == a.from })
			if a.err == nil {
				answers[a.from] = *a.resp
			} else {
				failed++
			}
		case <-impatience:
			slow.Mark(pending[0].ID)
			return answers, failed
		case <-ctx.Done():
			return answers, failed
		}
	}
	return answers, failed
}
