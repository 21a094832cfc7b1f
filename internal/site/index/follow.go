package index

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A step indexes at most this many packs, or about this many chunks.
	stepPacks, stepChunks = 256, 1 << 17

	// renewAtOnce is how many partitions may have a second filter in the making.
	renewAtOnce = 32
	// inventoryFor is the longest that the filters wait for the inventory.
	inventoryFor = time.Minute
	// paceFor is the longest that a write waits for the index.
	paceFor = 10 * time.Second

	// briefAbsence covers nodes that start a moment after the others.
	briefAbsence = 3 * time.Second

	retryAfter = 250 * time.Millisecond
	// These bound how much a crash makes the node read again. Flushing more often
	// would make each compaction rewrite as much for fewer new entries.
	flushEvery, flushPacks = 10 * time.Minute, 4096
)

// follow indexes each pack as the table gains it.
func (x *Index) follow(ctx context.Context) {
	var shares assignment
	var assigned, failingSince time.Time
	for ctx.Err() == nil {
		changed := x.Group.Changed()
		if time.Since(assigned) >= retryAfter/2 || shares.sets == nil {
			if err := x.reassign(&shares); err != nil {
				x.noteCorrupt(err)
				return
			}
			assigned = time.Now()
		}
		moved, err := x.advance(ctx, !failingSince.IsZero() && time.Since(failingSince) > briefAbsence)
		if err != nil {
			x.Log.Debug("can't index a pack yet", "error", err)
			x.owed.Store(0) // Holding back writes won't help.
			changed, failingSince = nil, cmp.Or(failingSince, time.Now())
		} else {
			failingSince = time.Time{}
		}
		if moved {
			continue
		}
		pause := retryAfter
		if shares.sets == nil {
			pause /= 10 // The roster is about to have its first picture.
		} else if err == nil && x.Group.Idle() {
			x.Group.Rest(ctx, pause)
			continue
		}
		wait.Nap(ctx, pause, changed)
	}
}

// advance indexes the next packs, and reports whether it moved on. If impatient, it
// leaves those that are out of reach to fill, and still returns their error.
func (x *Index) advance(ctx context.Context, impatient bool) (bool, error) {
	s, trusted, _ := x.current()
	if !trusted {
		return false, nil
	}
	packs, upTo, last := x.nextPacks(s.Cursor, ^packtable.Number(0))
	if upTo == s.Cursor {
		return false, nil
	}
	if last > upTo {
		x.owed.Store(last)
	}
	updates, err := x.updatesOf(ctx, packs, s.Held, true)
	if unread, ok := x.passOver(packs, updates); err == nil || ok {
		err = x.accept(packs, updates, upTo, func(s *state) { s.addUnread(unread) })
		return err == nil, err
	}
	if impatient && x.restOutOfReach(packs, updates) {
		return true, errors.Join(err, x.accept(packs, updates, upTo, func(s *state) { s.fillLater(upTo) }))
	}
	for _, o := range updates {
		if !o.covers.Empty() {
			x.updates.put(o) // The next try need not read these again.
		}
	}
	return false, err
}

// Pace holds a writer back while this node's index is more than a step behind. Writers
// would otherwise take the processors from it, until lookups gave up waiting for it.
func (x *Index) Pace(ctx context.Context) error { return x.await(ctx, x.owed.Load(), paceFor) }

// nextPacks returns one step of the packs in (after, limit], where it ends, and where they do.
func (x *Index) nextPacks(after, limit packtable.Number) (packs []*packtable.Pack, upTo, last packtable.Number) {
	x.Group.View(func(r kv.Reader, _ consensus.Position) {
		last = max(min(packtable.Summarize(r).Last, limit), after)
		upTo = last
		chunks := uint32(0)
		for n := after + 1; n <= upTo; n++ {
			p := packtable.Get(r, n)
			if p == nil { // Skip a whole run of dropped packs with one seek.
				next := packtable.Page(packtable.After(r, n), 1)
				if len(next) == 0 || next[0].Number > upTo {
					return
				}
				p, n = next[0], next[0].Number
			}
			packs = append(packs, p)
			chunks += p.Chunks
			if len(packs) == stepPacks || chunks >= stepChunks {
				upTo = n
			}
		}
	})
	return packs, upTo, last
}

// updatesOf gathers the packs' entries in the wanted partitions. With an error it returns those
// that it has. The others lack their pack's ID.
func (x *Index) updatesOf(ctx context.Context, packs []*packtable.Pack, want partition.Set, useUpdates bool) ([]update, error) {
	found := make([]update, len(packs))
	var unread []*packtable.Pack
	var places []int
	for i, p := range packs {
		if useUpdates {
			found[i], _ = x.updates.take(p.ID)
		}
		if found[i].id = p.ID; !want.Minus(found[i].covers).Empty() {
			found[i] = update{}
			unread = append(unread, p)
			places = append(places, i)
		}
	}
	err := x.Trailers(ctx, unread, func(i int, entries []pack.Entry) (err error) {
		found[places[i]], err = parseUpdate(Update(unread[i].ID, entries, want))
		return err
	})
	return found, err
}

// assignment remembers the partitions of each node for one list of nodes.
type assignment struct {
	nodes    []partition.Node
	replicas int
	sets     []partition.Set
}

// replicasOn returns how many of so many nodes hold each partition, so that lookups outlast what packs do.
func replicasOn(nodes int, v *roster.View) int { return v.Outlasts(nodes) + 1 }

// holdersOf returns the nodes that should hold the index. One that is down keeps its
// share for a while, unless so many are that a partition may be on its last node.
// Repair then gives the packs a spare again, which is no use without their index.
func holdersOf(v *roster.View) []*roster.Node {
	staying := v.Where((*roster.Node).Stays)
	present := slices.DeleteFunc(slices.Clone(staying), func(n *roster.Node) bool { return !n.Up && time.Since(n.Since) > briefAbsence })
	votes := 0
	for _, n := range v.Where(func(n *roster.Node) bool { return n.Voter }) {
		if n.Up {
			votes++
		} else {
			votes--
		}
	}
	// A node that sees no majority is more likely the one that is away.
	if len(staying)-len(present) >= replicasOn(len(staying), v)-1 && votes > 0 {
		return present
	}
	return staying
}

// reassign takes on the partitions that fall to this node. It gives one up only
// when all the nodes that it now falls to have it whole.
func (x *Index) reassign(a *assignment) error {
	v := x.Roster.View()
	nodes := holdersOf(v)
	if v.Node(v.Self) == nil || len(nodes) == 0 {
		return nil
	}
	holders := make([]partition.Node, len(nodes))
	for i, n := range nodes {
		holders[i] = partition.Node{Name: n.Name, Place: n.Place()}
	}
	if replicas := replicasOn(len(holders), v); !slices.Equal(holders, a.nodes) || replicas != a.replicas {
		*a = assignment{holders, replicas, partition.Assign(holders, replicas)}
	}
	var own, awaited partition.Set
	for i, n := range nodes {
		switch {
		case n.ID == v.Self:
			own = a.sets[i]
		case n.Up:
			awaited = awaited.Union(a.sets[i].Minus(n.Report.Whole))
		default:
			awaited = awaited.Union(a.sets[i])
		}
	}
	s, trusted, _ := x.current()
	gained, released := own.Minus(s.Held), s.Held.Minus(own).Minus(awaited)
	if trusted && gained.Empty() && released.Empty() {
		return nil
	}
	last, anchor := x.lastPack()
	// Lookups learn of a release before its entries go.
	err := x.commit(x.db.NewBatch(), func(s *state) {
		if s.Held.Empty() { // It has nothing to bring up to date.
			s.Cursor, s.Anchor = last, anchor
		}
		s.assignments++
		s.Held, s.Filling = s.Held.Union(gained).Minus(released), s.Filling.Minus(released)
		if !gained.Empty() && s.Cursor > 0 {
			s.Filling, s.Filled, s.FillTo = s.Filling.Union(gained), 0, s.Cursor
		}
	})
	if err != nil || released.Empty() {
		return err
	}
	x.swap.Lock()
	defer x.swap.Unlock()
	batch := x.db.NewBatch()
	for p := range partition.Count {
		if lo, hi := partitionBounds(p); released.Has(p) {
			_ = batch.DeleteRange(lo, hi, nil)
			x.digests[p].forget()
		}
	}
	return x.commit(batch, func(*state) {})
}

// lastPack returns the table's last number, and the ID of that pack unless it has been dropped.
func (x *Index) lastPack() (last packtable.Number, id pack.ID) {
	x.Group.View(func(r kv.Reader, _ consensus.Position) {
		last = packtable.Summarize(r).Last
		if p := packtable.Get(r, last); p != nil {
			id = p.ID
		}
	})
	return last, id
}

// housekeep does the work that lookups don't wait for.
func (x *Index) housekeep(ctx context.Context) {
	flushed, upTo := time.Now(), packtable.Number(0)
	var ahead lookahead
	failed := map[packtable.Number]failedRead{}
	for x.Group.Rest(ctx, retryAfter) {
		err := errors.Join(x.fill(ctx, &ahead), x.readUnread(ctx, failed))
		if err == nil {
			err = x.purge(ctx)
		}
		if s, _, _ := x.current(); time.Since(flushed) > flushEvery || s.Cursor-upTo >= flushPacks {
			flushed, upTo = time.Now(), s.Cursor
			err = cmp.Or(err, x.writePending())
			_, _ = x.db.AsyncFlush() // Pebble logs a failure, and tries again.
		}
		if err != nil && ctx.Err() == nil {
			x.Log.Debug("can't complete the index yet", "error", err)
		}
	}
}

// keepFilters gives each partition that the node holds a filter of the right size.
// It begins once the node's inventory is made, since commits wait for that, and can do without filters.
func (x *Index) keepFilters(ctx context.Context) {
	x.Roster.AwaitOwnInventory(ctx, inventoryFor)
	for more := true; more; more = x.Group.Rest(ctx, retryAfter) {
		s, _, _ := x.current()
		var held []int
		for p := range partition.Count {
			if s.Held.Has(p) {
				held = append(held, p)
			} else {
				x.digests[p].forget()
			}
		}
		var names uint64
		x.Group.Look(func(r kv.Reader) { names = packtable.Summarize(r).Chunks / partition.Count })
		room, busy := int(budget.Filters.Most()+x.lentCache()), x.compactor.busy()
		due := slices.DeleteFunc(slices.Clone(held), func(p int) bool {
			x.digests[p].expect(int(names))
			return busy && x.digests[p].widen(room/len(held))
		})
		for some := range slices.Chunk(due, renewAtOnce) {
			if ctx.Err() != nil {
				return
			}
			if err := x.digests.renew(x.db, &x.writing, len(held), room, some...); err != nil {
				x.Log.Debug("can't build a filter yet", "error", err)
				break
			}
		}
		x.Mux.Memory.Holds(budget.Filters, x.digests.size())
	}
}

// purge deletes the entries of dropped packs once they are a fifth of the
// index, which makes its cost constant for each chunk dropped.
func (x *Index) purge(ctx context.Context) error {
	s, trusted, _ := x.current()
	var table packtable.Summary
	var alive []uint64 // a bit for each pack number
	x.Group.View(func(r kv.Reader, _ consensus.Position) {
		// The packs that replace the dropped ones must be indexed first.
		table = packtable.Summarize(r)
		if !trusted || table.Last > s.Cursor || len(s.Unread) > 0 || table.DroppedChunks <= s.Purged+table.Chunks/4 {
			return
		}
		alive = make([]uint64, table.Last/64+1)
		for p := range packtable.Glance(r, 0, table.Last) {
			alive[p.Number/64] |= 1 << (p.Number % 64)
		}
		for p := range packtable.Remains(r) { // Collection keeps their chunks if those are stored again.
			alive[p.Number/64] |= 1 << (p.Number % 64)
		}
	})
	if alive == nil {
		return nil
	}
	if err := x.writePending(); err != nil {
		return err
	}
	dead := func(n packtable.Number) bool { return n <= table.Last && alive[n/64]&(1<<(n%64)) == 0 }
	for p := range partition.Count {
		if s.Held.Has(p) && ctx.Err() == nil {
			if err := purgePartition(x.db, p, dead); err != nil {
				return err
			}
			x.digests[p].forget()
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return x.commit(x.db.NewBatch(), func(s *state) { s.Purged = table.DroppedChunks })
}
