package collect

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// An order waits until its node has applied the log. So collection does without a node that lags, as it
// does without one that is down. That decides only who works: a mark is complete, and a drop proven, either way.
const (
	// A node lags if it has yet to apply what most nodes had applied one or two lagPatience ago.
	lagPatience = 5 * time.Second
	// lastOwnerPatience is how long a mark waits for a laggard without which it would have to begin again.
	lastOwnerPatience = 5 * time.Minute
)

// laggards is the leader's list of the nodes that lag.
type laggards struct {
	mu sync.Mutex
	// due is what a node must have applied. next, which was sampled then, takes its place after lagPatience.
	due, next consensus.Position
	sampled   time.Time
	since     map[uint64]time.Time
}

// observe is given what each node that is up has applied, by its ID.
func (l *laggards) observe(now time.Time, applied map[uint64]consensus.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.sampled) >= lagPatience && len(applied) > 0 {
		l.due, l.next, l.sampled = l.next, slices.Sorted(maps.Values(applied))[(len(applied)-1)/2], now
	}
	since := map[uint64]time.Time{}
	for id, at := range applied {
		if at < l.due {
			since[id] = cmp.Or(l.since[id], now)
		}
	}
	l.since = since
}

func (l *laggards) has(id uint64) bool { return l.hasFor(id, 0) }

// hasFor reports whether a node has lagged for at least that long.
func (l *laggards) hasFor(id uint64, atLeast time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	since, lags := l.since[id]
	return lags && time.Since(since) >= atLeast
}

func (c *Collector) findLaggards() {
	applied := map[uint64]consensus.Position{}
	for _, m := range c.Group.Live() {
		applied[m.ID], _ = c.Group.Progress(m)
	}
	c.laggards.observe(time.Now(), applied)
}

// able returns the nodes that can take on work: they are up, keep up with the log, and reach each other.
func (c *Collector) able(ctx context.Context) []consensus.Member {
	members := slices.DeleteFunc(c.Group.Live(), func(m consensus.Member) bool { return c.laggards.has(m.ID) })
	outside := c.outsiders(ctx, members)
	return slices.DeleteFunc(members, func(m consensus.Member) bool { return outside[m.ID] })
}

// leavesBehind reports whether the mark is to go on without a worker, because that lags.
func (k *coordinator) leavesBehind(w worker) bool {
	if !k.laggards.has(w.Member.ID) {
		return false
	}
	rest := workerSet{Workers: slices.Clone(k.Workers), Owners: k.Owners}
	for i, other := range rest.Workers {
		rest.Workers[i].Lost = other.Lost || other.Member.ID == w.Member.ID
	}
	_, complete := rest.shares()
	return complete || k.laggards.hasFor(w.Member.ID, lastOwnerPatience)
}

// callUnless is consensus.CallMember, and gives up in the same way once lags says so.
func callUnless[Req, Resp any](ctx context.Context, c *Collector, lags func() bool, to consensus.Member, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	ctx, stop := wait.Unless(ctx, tick, func() bool {
		if !lags() {
			return false
		}
		c.Log.Info("collection goes on without a node that lags behind the log", "laggard", to.Name)
		return true
	})
	defer stop()
	if m.Path != doNote.Path { // All get those, whether or not they work.
		defer c.finishes.note(to.Name)
	}
	return consensus.CallMember(ctx, c.Group, c.Client, to, m, req)
}

// assign gives a node one of the sweep's orders. If that node lags, another gets it: to begin the sweep again costs a large site half a minute.
func assign[Req, Resp any](ctx context.Context, u *sweeper, to consensus.Member, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	for {
		others := slices.DeleteFunc(slices.Clone(u.workers), func(w consensus.Member) bool { return u.laggards.has(w.ID) })
		if u.laggards.has(to.ID) && len(others) > 0 {
			to = others[rand.IntN(len(others))]
		}
		lagged := false
		resp, err := callUnless(ctx, u.Collector, func() bool { lagged = lagged || u.laggards.has(to.ID); return lagged }, to, m, req)
		if err == nil || !lagged || ctx.Err() != nil || len(others) == 0 {
			return resp, err
		}
	}
}
