// Package repair returns a site to full redundancy with no one's help. It
// rebuilds lost shards, empties draining nodes, widens and rebalances packs as
// the site grows, scrubs, and salvages what is beyond parity.
//
// Every node runs the same loop and takes its share of the packs by number. No
// one coordinates: two nodes that repair the same pack waste some work, since
// the pack table accepts only the first.
package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/roster"
	"meshvault/internal/site/shard"
	"meshvault/internal/site/store"
	"meshvault/internal/site/stripe"
	"meshvault/internal/wait"
)

const (
	lookEvery  = 250 * time.Millisecond
	retryAfter = 2 * time.Second
	// A node surveys the site again after passPacks packs, or after passTime.
	passPacks, passTime = 256, time.Second
	// workers is how many full packs a node repairs at once while nothing else needs it.
	workers = 4
	// leastWeight is what a small pack counts as. Its repair is mostly waiting for
	// syncs and the log, which many can share.
	leastWeight = store.PackSize / 32
	// A node counts as serving for quietAfter since its last read or write. It then
	// repairs one full pack at a time, and rests restFactor times as long as that took.
	quietAfter, restFactor = time.Second, 4
)

// Repair is one node's share of the site's upkeep.
type Repair struct {
	store *store.Store
	// ScrubPeriod is the least time that a scrub of the node takes. Set it before Run.
	ScrubPeriod time.Duration

	// progress is where the work on each shape stands. Only Run's loop uses it.
	progress map[string]progress
	// Packs added after settled may still get a late shard from their writer.
	settled, settling consensus.Position
	sampled           time.Time
}

type progress struct {
	cursor  packtable.Number
	retryAt time.Time
}

// New returns the upkeep of s.
func New(s *store.Store) *Repair { return &Repair{store: s, ScrubPeriod: 5 * time.Minute} }

// Run repairs and scrubs until ctx ends.
func (r *Repair) Run(ctx context.Context) {
	var scrub sync.WaitGroup
	defer scrub.Wait()
	scrub.Go(func() { r.scrubForever(ctx) })
	for r.store.Group.WaitReady(ctx) == nil && (r.pass(ctx) && ctx.Err() == nil || wait.Sleep(ctx, lookEvery)) {
		if time.Since(r.sampled) > time.Second {
			r.settled, r.settling, r.sampled = r.settling, r.store.Group.Applied(), time.Now()
			r.forgetRemoved(ctx)
		}
	}
}

func (r *Repair) survey(v *roster.View) *survey {
	var groups []packtable.Group
	r.store.Group.View(func(table kv.Reader, _ consensus.Position) { groups = packtable.Groups(table) })
	return newSurvey(v, groups)
}

// chore is a group that needs work.
type chore struct {
	shape packtable.Shape
	packs uint64
	plan
}

// chores returns the work that can be done now, most pressing first.
func (s *survey) chores() (chores []chore) {
	for _, g := range s.groups {
		if p, ok := s.plan(g.Shape, uint32(g.Bytes/g.Packs)); ok {
			chores = append(chores, chore{shape: g.Shape, packs: g.Packs, plan: p})
		}
	}
	slices.SortStableFunc(chores, func(a, b chore) int { return cmp.Compare(a.urgency, b.urgency) })
	return chores
}

// pass does some of the most pressing work, and reports whether there is more.
func (r *Repair) pass(ctx context.Context) (more bool) {
	s := r.survey(r.store.Roster.View())
	crew := s.Where(func(n *roster.Node) bool { return n.Counts(0) })
	self := slices.Index(crew, s.Node(s.Self))
	if self < 0 {
		return false
	}
	chores, before := s.chores(), r.progress
	r.progress = map[string]progress{}
	for _, c := range chores {
		r.progress[c.shape.String()] = before[c.shape.String()]
	}
	deadline := time.Now().Add(passTime)
	for i, c := range chores {
		// Loads are stale after any move, and a lesser urgency waits for a new look.
		if more && (c.urgency > chores[i-1].urgency || c.urgency == lopsided || time.Now().After(deadline)) {
			break
		}
		at := r.progress[c.shape.String()]
		if time.Now().Before(at.retryAt) {
			continue
		}
		numbers := r.share(c, at.cursor, uint64(self), uint64(len(crew)))
		reached, mended, err := r.work(ctx, s, c, numbers, deadline)
		if at.cursor, more = reached, more || mended > 0; err != nil && ctx.Err() == nil {
			r.store.Log.Warn("can't repair a pack yet", "error", err)
			if mended == 0 {
				at.retryAt = time.Now().Add(retryAfter)
			}
		}
		r.progress[c.shape.String()] = at
	}
	return more
}

// share returns this node's next packs of a chore. It goes on after cursor, so
// that packs that fail don't keep it from the others, and starts over at the end.
func (r *Repair) share(c chore, cursor packtable.Number, self, crew uint64) (numbers []packtable.Number) {
	r.store.Group.View(func(table kv.Reader, _ consensus.Position) {
		for n := range packtable.WithShape(table, c.shape, cursor) {
			// Mixed, since the packs of one shape may be every sixth.
			if n*0x9e3779b97f4a7c15>>32%crew != self {
				continue
			}
			if numbers = append(numbers, n); len(numbers) >= min(cmp.Or(c.limit, passPacks), passPacks) {
				return
			}
		}
	})
	if len(numbers) == 0 && cursor > 0 {
		return r.share(c, 0, self, crew)
	}
	return numbers
}

// work repairs packs until the deadline, and at least one. It returns the last
// one that it tried and how many it mended.
func (r *Repair) work(ctx context.Context, s *survey, c chore, numbers []packtable.Number, deadline time.Time) (reached packtable.Number, mended int64, err error) {
	var count atomic.Int64
	var crew errgroup.Group
	room := semaphore.NewWeighted(workers * store.PackSize)
	var begun int64 // since the last rest
	began := time.Now()
	for i, n := range numbers {
		weight := int64(leastWeight)
		if p := r.store.Pack(n); p != nil {
			weight = min(max(weight, int64(p.Size)), store.PackSize)
		}
		if i > 0 && time.Now().After(deadline) || room.Acquire(ctx, weight) != nil {
			break
		}
		crew.Go(func() error {
			defer room.Release(weight)
			done, err := r.mend(ctx, s, n)
			if done {
				count.Add(1)
			}
			return err
		})
		if reached, begun = n, begun+weight; begun > store.PackSize/2 {
			if c.urgency != exposed && r.store.Idle() < quietAfter {
				_ = crew.Wait() // The last Wait returns the error.
				wait.Sleep(ctx, min(restFactor*time.Since(began), passTime))
			}
			begun, began = 0, time.Now()
		}
	}
	err = crew.Wait()
	return reached, count.Load(), err
}

// mend gives one pack the layout that it should have, and reports whether it changed it.
func (r *Repair) mend(ctx context.Context, s *survey, n packtable.Number) (bool, error) {
	old := r.store.Pack(n)
	if old == nil {
		return false, nil
	}
	p, ok := s.plan(old.Shape(), old.Size)
	if !ok || p.urgency != exposed && old.Added > r.settled || p.urgency >= narrow && old.Condemned != 0 {
		return false, nil
	}
	whole, err := r.store.Stripes.ReadPack(ctx, old)
	switch {
	case errors.Is(err, stripe.ErrLost) && p.beyond:
		err = r.store.Salvage(ctx, old, whole)
	case err == nil && len(p.targets) > 0:
		err = r.relay(ctx, s, p, old, whole)
	case err == nil:
		return false, nil
	}
	if err != nil {
		if now := r.store.Pack(n); now == nil || now.Layout != old.Layout || rpc.CodeOf(err) == rpc.Conflict {
			return false, nil // Someone else was quicker.
		}
		return false, err
	}
	return true, nil
}

// relay stores new shards, and only then has the table name them in place of the old.
func (r *Repair) relay(ctx context.Context, s *survey, p plan, old *packtable.Pack, whole []byte) error {
	shipment := &stripe.Shipment{Pack: *old, Bytes: whole, Handling: shard.Handling{Reserve: p.urgency == exposed}}
	shipment.Pack.Shards, shipment.Nodes = p.layout(s.View, old)
	if err := r.store.Stripes.Put(ctx, shipment); err != nil {
		return err
	}
	_, err := packtable.Relay.Propose(ctx, r.store.Group, &packtable.Relaying{Number: old.Number, Layout: old.Layout, Shards: shipment.Pack.Shards})
	return err
}

// forgetRemoved has the leader clear the garbage of nodes that will never sweep it.
func (r *Repair) forgetRemoved(ctx context.Context) {
	g := r.store.Group
	if leader, ok := g.Leader(); !ok || leader.ID != g.Self().ID {
		return
	}
	var removed []uint64
	g.View(func(table kv.Reader, _ consensus.Position) {
		members := consensus.MembersOf(table)
		removed = slices.DeleteFunc(packtable.Littered(table), func(id uint64) bool {
			return slices.ContainsFunc(members, func(m consensus.Member) bool { return m.ID == id })
		})
	})
	for _, id := range removed {
		_, _ = packtable.Swept.Propose(ctx, g, &packtable.Mark{Node: id, At: math.MaxUint64 - 1}) // or next time
	}
}
