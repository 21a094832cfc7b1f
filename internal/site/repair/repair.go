// Package repair returns a site to full redundancy with no one's help. It
// reconstructs lost shards, empties draining nodes, widens and rebalances packs as
// the site grows, scrubs, and salvages what is beyond parity.
//
// Every node runs the same loop and takes its share of the packs by number, and
// then some of the slower nodes'. No one coordinates: two nodes that repair the
// same pack waste some work, since the pack table accepts only the first.
package repair

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/stripe"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A node looks for work every lookEvery. A look takes longer with more nodes and shapes,
	// so the rest is also lookRatio times as long as the look, up to longestRest.
	lookEvery, longestRest, lookRatio = 250 * time.Millisecond, 5 * time.Second, 100
	retryAfter                        = 2 * time.Second
	// haltedRetry is retryAfter for packs that wait for what is away.
	haltedRetry = 30 * time.Second
	// A node assesses the site again after passPacks packs, or after passTime.
	passPacks, passTime = 256, time.Second
)

// errHalted says that a pack can neither be mended with what is there, nor be given up.
var errHalted = errors.New("it is beyond parity, and waits for what is away")

// Repair is one node's share of the site's upkeep.
type Repair struct {
	store *store.Store
	// ShortestScrub is the least time that a scrub of the node takes. Set it before Run.
	ShortestScrub time.Duration

	searchDue              atomic.Bool
	reconstructions, moves *pace.Pacer
	// forHosts and forCopies bound the bytes of the packs that AddSpares holds.
	forHosts, forCopies *semaphore.Weighted

	// Only Run's loop uses the rest. progress is where the work on each shape stands.
	progress map[string]*progress
	flight   flight
	// rest is the wait that the last look has earned.
	rest time.Duration
	// Packs added after settled may still get a late shard from their writer.
	settled, settling consensus.Position
	sampled           time.Time
	// lastThird is when this node last gave a pack a third parity shard.
	lastThird time.Time
	// whole is since when an empty disk of this node has been needed by no pack.
	whole time.Time
}

type progress struct {
	cursor  packtable.Number
	retryAt time.Time
}

// New returns the upkeep of s.
func New(s *store.Store) *Repair {
	return &Repair{
		store: s, ShortestScrub: 24 * time.Hour, flight: newFlight(),
		reconstructions: pace.NewComputePacer(s.Activity.Busy), moves: pace.NewPacer(s.Activity.Busy),
		forHosts: semaphore.NewWeighted(hostsWindow), forCopies: semaphore.NewWeighted(copiesWindow),
	}
}

// Run repairs and scrubs until ctx ends.
func (r *Repair) Run(ctx context.Context) {
	var scrub sync.WaitGroup
	defer scrub.Wait()
	defer r.flight.drain()
	scrub.Go(func() { r.scrubForever(ctx) })
	scrub.Go(func() { r.recoverForever(ctx) })
	scrub.Go(func() { r.store.Group.WhileLeader(ctx, r.forgetRemoved) })
	scrub.Go(func() { r.store.Group.WhileLeader(ctx, r.moveStuckForever) })
	for r.store.Group.WaitReady(ctx) == nil && (r.pass(ctx) && ctx.Err() == nil || r.store.Group.Rest(ctx, max(lookEvery, r.rest))) {
		if time.Since(r.sampled) > time.Second {
			r.settled, r.settling, r.sampled = r.settling, r.store.Group.Applied(), time.Now()
			r.endLoss(ctx)
		}
	}
}

func (r *Repair) assess(v *roster.View) *assessment {
	var groups []packtable.Group
	var accepted bool
	r.store.Group.Look(func(table kv.Reader) { groups, accepted = packtable.Groups(table), packtable.LossAccepted(table) })
	s := newAssessment(v, groups)
	s.accepted = accepted
	if !accepted {
		s.halt = store.Halt(v, groups)
	}
	return s
}

// backlog is a group that needs work.
type backlog struct {
	shape packtable.Shape
	packs uint64
	// size is that of an average pack.
	size uint32
	plan
	*progress
}

// backlogs returns the work that can be done now, most pressing first.
func (s *assessment) backlogs() (backlogs []*backlog) {
	for _, g := range s.groups {
		size := uint32(g.Bytes / g.Packs)
		if p, ok := s.plan(g.Shape, size); ok {
			backlogs = append(backlogs, &backlog{shape: g.Shape, packs: g.Packs, size: size, plan: p})
		}
	}
	slices.SortStableFunc(backlogs, func(a, b *backlog) int { return cmp.Compare(a.urgency, b.urgency) })
	return backlogs
}

// pass does some of the most pressing work, and reports whether there is more.
func (r *Repair) pass(ctx context.Context) (more bool) {
	began := time.Now()
	s := r.assess(r.store.Roster.View())
	workers := s.Agreeing(s.Where(func(n *roster.Node) bool { return n.Counts(0) }))
	self := slices.Index(workers, s.Node(s.Self))
	if self < 0 {
		return false
	}
	backlogs, before := s.backlogs(), r.progress
	r.progress, r.rest = map[string]*progress{}, wait.Times(lookRatio, began, longestRest)
	for _, c := range backlogs {
		key := c.shape.String()
		if s.halts(c.plan) {
			key += " halted" // Its wait ends with the halt.
		}
		c.progress = cmp.Or(before[key], new(progress))
		r.progress[key] = c.progress
	}
	backlogs = slices.DeleteFunc(backlogs, func(c *backlog) bool { return time.Now().Before(c.retryAt) })
	// Loads are stale after any move, and a lesser urgency waits for a new look.
	for len(backlogs) > 0 && !more {
		n := 1
		for n < len(backlogs) && backlogs[n].urgency == backlogs[0].urgency && backlogs[0].urgency != lopsided {
			n++
		}
		switch {
		case !s.tight(backlogs[:n]):
			more = r.work(ctx, s, r.tasksOf(backlogs[:n], self, len(workers)))
		case self == 0:
			more = r.workTightly(ctx, s, r.tasksOf(backlogs[:n], 0, 1))
		}
		backlogs = backlogs[n:]
	}
	if !more {
		r.flight.drain()
		r.flight.reset(workers[self])
	}
	return more
}

// tasksOf returns one worker's next tasks among equally urgent backlogs.
func (r *Repair) tasksOf(backlogs []*backlog, self, workers int) (tasks []*task) {
	r.store.Group.Look(func(table kv.Reader) {
		tasks = assignment{backlogs: backlogs, workers: uint64(workers), self: uint64(self), list: func(c *backlog, after packtable.Number) iter.Seq[packtable.Number] {
			return packtable.WithShape(table, c.shape, after)
		}}.tasks()
	})
	return r.trickle(tasks)
}

// consider gives one pack the layout that it should have, and reports whether it changed it.
func (r *Repair) consider(ctx context.Context, s *assessment, old *packtable.Pack, settled consensus.Position) (bool, error) {
	p, ok := s.plan(old.Shape(), old.Size)
	if !ok || p.urgency != exposed && old.Added > settled || p.urgency >= bunched && old.Condemned != 0 {
		return false, nil
	}
	if !s.hurries(p.urgency) {
		ctx = keeper.InBackground(ctx)
	}
	return r.mend(ctx, old, p, s)
}

// halts reports whether packs with that plan wait for what is away.
func (s *assessment) halts(p plan) bool { return p.short && (!p.beyond || s.halt != "") }

// fill gives a shipment the bytes for its shards: the shards themselves if they only move and are good, or else the whole pack.
func (r *Repair) fill(ctx context.Context, loan *buffer.Loan, m *stripe.Shipment, old *packtable.Pack, p plan, halted bool) (err error) {
	if p.copies && !p.short {
		if m.Coded, err = r.store.Stripes.ReadShards(ctx, loan, old, m.Nodes); err == nil {
			return nil
		}
	}
	if p.short && len(p.targets) > 0 {
		if m.Bytes = r.store.Salvager.ReadStrays(ctx, loan, old); m.Bytes != nil {
			return nil
		}
	}
	// A halt keeps packs from being given up, but not from being put together from their good pages.
	if halted && (!p.beyond || len(p.targets) == 0 || !r.store.Stripes.EnoughRemains(ctx, old)) {
		return errHalted
	}
	m.Bytes, err = r.store.Stripes.ReadPack(ctx, loan, old)
	return err
}

func (r *Repair) mend(ctx context.Context, old *packtable.Pack, p plan, s *assessment) (bool, error) {
	halted := s.halts(p)
	var loan buffer.Loan
	shipment := &stripe.Shipment{Pack: *old, Handling: p.allowance.handling()}
	shipment.Pack.Third, shipment.Gather = p.third, keeper.IsBackground(ctx)
	shipment.Pack.Shards, shipment.Nodes = p.layout(s, old)
	err := r.fill(ctx, &loan, shipment, old, p, halted)
	switch {
	case errors.Is(err, stripe.ErrLost) && halted:
		err = errHalted
	case errors.Is(err, stripe.ErrLost) && p.beyond:
		err = r.giveUp(ctx, old)
	case err == nil && len(p.targets) > 0:
		if err = r.relay(ctx, old, shipment); err == nil {
			loan.End() // A call that failed may still be reading the bytes.
		}
	case err == nil:
		return false, nil
	}
	if err != nil {
		if now := r.store.Table.Pack(old.Number); now == nil || now.Layout != old.Layout || rpc.CodeOf(err) == rpc.Conflict {
			return false, nil // Someone else was quicker.
		}
		return false, err
	}
	return true, nil
}

// relay stores new shards, and only then has the table name them in place of the old.
func (r *Repair) relay(ctx context.Context, old *packtable.Pack, shipment *stripe.Shipment) error {
	if err := r.store.Stripes.Put(ctx, shipment); err != nil {
		return err
	}
	_, err := packtable.Relay.Propose(ctx, r.store.Group, &packtable.Relaying{Number: old.Number, Layout: old.Layout, Shards: shipment.Pack.Shards, Third: shipment.Pack.Third})
	return err
}
