package replicate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A snapshot that has all arrived waits up to flushEvery for others to share its last packs,
	// or half as long as the links that brought it will be busy if that is less.
	flushEvery = 2 * time.Second
	// flushAfter is how long an open pack that nobody waits for may keep its claims.
	flushAfter = 10 * time.Second
	// inheritTime is how long a new leader waits for the packs that the last one left open.
	inheritTime = time.Second
)

// attempt is one try at a segment, from its request until its chunks are durable.
type attempt struct {
	run  store.RunID
	node consensus.Member
	from *schedule.Link
	// names are those that it has claimed, and transfers those that rely on it.
	names     []chunk.Name
	transfers []*schedule.Transfer
	// onStalledLink says that its link has stalled. It then claims nothing, so that no other snapshot waits for it.
	onStalledLink bool
	// backlog says that it is none of tonight's data.
	backlog bool
	// ofBatch says that it is a batch's. Only other batches wait for those.
	ofBatch bool
	// staged is since when it has been in an open pack. demanded says that a check waits for it.
	staged   time.Time
	demanded bool
	// ended is closed when its chunks are durable, or it has failed.
	ended chan struct{}
}

// claims keep chunks that are on their way, and so not in the index yet, from being asked for twice.
type claims struct {
	byName     map[chunk.Name]*attempt
	byTransfer map[*schedule.Transfer]map[*attempt]struct{}
	// open are the staged attempts of each node that no flush has taken yet.
	open map[uint64][]*attempt
	// flushing are the nodes that have a flush under way, and flushed is when one was last asked to.
	flushing map[uint64]bool
	flushed  time.Time
	// awaited are the links that have brought open attempts for which a check waits, and whether any of those is tonight's.
	awaited map[*schedule.Link]bool
}

func newClaims() claims {
	return claims{
		byName: map[chunk.Name]*attempt{}, byTransfer: map[*schedule.Transfer]map[*attempt]struct{}{},
		open: map[uint64][]*attempt{}, flushing: map[uint64]bool{}, awaited: map[*schedule.Link]bool{},
	}
}

func (c *claims) idle() bool { return len(c.byTransfer) == 0 }

// claim gives the attempt those of the names that no other has. It marks the rest, unless there are none.
func (c *claims) claim(a *attempt, t *schedule.Transfer, names []chunk.Name) (taken []bool) {
	a.names, a.ofBatch = names, t.Batch != nil
	c.rely(t, a)
	for i, name := range names {
		switch other := c.byName[name]; {
		case other == nil || other.ofBatch && !a.ofBatch:
			if !a.onStalledLink {
				c.byName[name] = a
			}
		case other == a:
		default:
			if taken == nil {
				taken = make([]bool, len(names))
			}
			taken[i] = true
			c.rely(t, other)
		}
	}
	return taken
}

func (c *claims) rely(t *schedule.Transfer, a *attempt) {
	if c.byTransfer[t] == nil {
		c.byTransfer[t] = map[*attempt]struct{}{}
	}
	if _, known := c.byTransfer[t][a]; !known {
		c.byTransfer[t][a] = struct{}{}
		a.transfers = append(a.transfers, t)
	}
}

func (c *claims) staged(a *attempt) {
	a.staged, c.open[a.node.ID] = time.Now(), append(c.open[a.node.ID], a)
	c.noteAwaited(a)
}

func (c *claims) noteAwaited(a *attempt) {
	if a.demanded && !a.staged.IsZero() {
		c.awaited[a.from] = c.awaited[a.from] || !a.backlog
	}
}

// demand returns the attempts that a transfer relies on, and has them flushed soon.
func (c *claims) demand(t *schedule.Transfer) []*attempt {
	for a := range c.byTransfer[t] {
		a.demanded = true
		c.noteAwaited(a)
	}
	return slices.Collect(maps.Keys(c.byTransfer[t]))
}

func (c *claims) end(a *attempt) {
	for _, name := range a.names {
		if c.byName[name] == a {
			delete(c.byName, name)
		}
	}
	for _, t := range a.transfers {
		delete(c.byTransfer[t], a)
		if len(c.byTransfer[t]) == 0 {
			delete(c.byTransfer, t)
		}
	}
	close(a.ended)
}

// startFlushes has nodes write the open packs that are due. It needs the director's mutex.
func (d *director) startFlushes() {
	c, now := &d.claims, time.Now()
	busy := d.queue.Drain()
	for link, fresh := range c.awaited { // A backlog is no reason to hold up tonight's data, or what another link has brought.
		stats := link.Stats()
		if fresh {
			stats = link.FreshStats()
		}
		busy = min(busy, schedule.TimeFor(stats.Owed, stats.Speed))
	}
	// Compressed files are asked for only after a check, and take long to open.
	if now.Sub(c.flushed) < min(busy/2, flushEvery) && (len(d.effort.deferred) == 0 || now.Sub(c.flushed) < flushEvery/20) {
		return
	}
	clear(c.awaited)
	for node, open := range c.open {
		if c.flushing[node] {
			for _, a := range open {
				c.noteAwaited(a)
			}
			continue
		}
		runs := map[store.RunID]bool{}
		for _, a := range open {
			if a.demanded || now.Sub(a.staged) > flushAfter {
				runs[a.run] = true
			}
		}
		if len(runs) == 0 {
			continue
		}
		due := slices.DeleteFunc(slices.Clone(open), func(a *attempt) bool { return !runs[a.run] })
		c.open[node] = slices.DeleteFunc(open, func(a *attempt) bool { return runs[a.run] })
		c.flushing[node], c.flushed = true, now
		d.wg.Go(func() { d.flush(due, &flushOrder{Runs: slices.Collect(maps.Keys(runs))}) })
	}
}

// flush ends attempts of one node. What has not been stored after all is found by the next check.
func (d *director) flush(due []*attempt, order *flushOrder) {
	defer wait.Wake(d.wake)
	node := due[0].node
	_, err := consensus.CallMember(d.ctx, d.Group, d.Client, node, doFlush, order)
	if err != nil {
		d.Log.Debug("a flush failed", "node", node.Name, "error", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if rpc.CodeOf(err) == rpc.Full {
		d.noteFull(false)
	}
	delete(d.claims.flushing, node.ID)
	for _, a := range due {
		d.claims.end(a)
	}
}

// flushInherited makes what the last leader had fetched visible, so that it is not fetched again.
func (d *director) flushInherited() {
	ctx, cancel := context.WithTimeout(d.ctx, inheritTime)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range d.Group.Live() {
		calls.Go(func() { _, _ = consensus.CallMember(ctx, d.Group, d.Client, node, doFlush, &flushOrder{All: true}) })
	}
}
