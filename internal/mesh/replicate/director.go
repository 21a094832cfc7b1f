package replicate

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A paced link can have room without any event, so a director with work looks each busyTick.
	busyTick, idleTick = 20 * time.Millisecond, time.Second
	// largeSite is the number of live nodes from which the leader only directs.
	largeSite = 8
)

// director is the leader's part. It tells the scheduler what happens, and has the site's
// nodes do what that decides. It lives for one term and keeps nothing on disk.
type director struct {
	*Replicator
	ctx context.Context //nolint:containedctx // the term, which bounds work that calls start
	wg  sync.WaitGroup
	// wake has the scheduler asked for work, and healed has the parked snapshots looked at.
	// begun has the pin taken, and filled the site's room looked at.
	wake, healed, begun, filled chan struct{}
	checkers                    checkers
	// noting orders the changes to the list of hurried snapshots.
	noting sync.Mutex
	// followed is the Seq of the last pending snapshot that followPending has passed. skipped says that it has not read them all.
	followed atomic.Uint64
	skipped  atomic.Bool

	mu    sync.Mutex
	queue *schedule.Scheduler
	// checks has what interrupts each check that is under way.
	checks map[*schedule.Transfer]context.CancelFunc
	// fetches has what ends each fetch that is under way.
	fetches map[*schedule.Segment]context.CancelFunc
	// unpacking counts the segments between a link and an open pack.
	// unpackingOld is those of them that are a backlog's.
	unpacking, unpackingOld int
	claims                  claims
	ending                  ending
	holders                 holders
	// lookups are those that fetches may still join, by whether they are a backlog's.
	lookups map[bool]*sharedLookup
	fullness
	// pushWasted is when a push last brought little that was needed, as when hosts of several sites take one update.
	pushWasted time.Time
	meters     map[string]*meter
	// avoided has, for each site, the address of the node that last failed to send a plan.
	avoided  map[string]string
	told     map[string]toldCap
	failures failures
	rechecks recheckTimer
	effort   effortState
	catchUp  catchUp
}

// direct runs the director for one term.
func (r *Replicator) direct(ctx context.Context) {
	d := &director{
		Replicator: r, ctx: ctx, wake: make(chan struct{}, 1), healed: make(chan struct{}, 1), begun: make(chan struct{}, 1),
		filled: make(chan struct{}, 1), checkers: newCheckers(len(r.Group.Members())),
		queue: schedule.New(rand.Uint64()), claims: newClaims(), meters: map[string]*meter{}, avoided: map[string]string{}, told: map[string]toldCap{},
		checks: map[*schedule.Transfer]context.CancelFunc{}, fetches: map[*schedule.Segment]context.CancelFunc{},
		lookups: map[bool]*sharedLookup{},
	}
	d.full = d.Store.Capacity.DownToKept() && d.Store.Capacity.Space(ctx).TakesCopies(segmentSize) != nil // or it would learn that by dropping a window of segments
	d.queue.Size = r.window
	d.tune()
	r.director.Store(d)
	defer d.wg.Wait()
	defer r.director.Store(nil)
	d.flushInherited()
	d.wg.Go(d.followPending)
	d.wg.Go(d.followUnread)
	d.wg.Go(d.followTrash)
	d.wg.Go(d.followBacklog)
	d.wg.Go(d.followHolders)
	d.wg.Go(d.followRemains)
	d.wg.Go(d.followKeyLists)
	d.wg.Go(d.keepPinned)
	d.wg.Go(d.tendRoom)
	d.wg.Go(d.announceRoom)

	var tuned time.Time
	var capped *[]api.Limit
	for pause := time.Duration(0); wait.Nap(ctx, pause, d.wake); {
		if limits := d.limits.Load(); limits != capped || time.Since(tuned) >= busyTick {
			d.tune()
			tuned, capped = time.Now(), limits
		}
		pause = busyTick
		if idle := d.dispatch(); idle {
			pause = idleTick
		}
	}
}

// tune gives the links their present round trips and caps, and lets the scheduler's time pass.
func (d *director) tune() {
	peers, limits := d.Peers.all(), *d.limits.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.queue.Cap(siteCap(limits, d.site))
	for site := range d.meters {
		if !slices.ContainsFunc(peers, func(p *peer) bool { return p.site == site }) {
			d.queue.Link(site).Tune(false, 0, 0)
		}
	}
	d.holders.listening = d.holders.listening[:0]
	for _, p := range peers {
		if p.listens() {
			d.holders.listening = append(d.holders.listening, p.site)
		}
		link, reachable := d.queue.Link(p.site), p.Reachable()
		if reachable && !link.Reachable() {
			wait.Wake(d.healed)
		}
		limit := schedule.Tighter(linkCap(limits, d.site, p.site, len(peers)), d.told[p.site].at(now))
		link.Tune(reachable, p.RoundTrip(), limit)
		d.meter(p.site).tick(now)
	}
	d.queue.Tick(now)
	d.chooseEffort(now)
	for _, late := range d.queue.Recall(now) {
		if recall := d.fetches[late]; recall != nil { // Otherwise it has just failed.
			recall()
		}
	}
	d.failures.report(d.Log, now)
}

// dispatch starts all the work for which there is room, and reports whether none is left.
func (d *director) dispatch() (idle bool) {
	limit := unpackingPerNode * len(d.Group.Current())
	coming := map[string][]segment.ID{} // by origin
	d.mu.Lock()
	d.startBatches()
	for t := d.queue.NextCheck(); t != nil; t = d.queue.NextCheck() {
		d.startCheck(t)
	}
	for d.unpacking < limit || d.unpacking-d.unpackingOld < limit/2 && !d.full && !d.closed {
		next := d.queue.NextFetch
		if d.closed || d.full && d.unpacking+len(d.fetches) > 0 {
			next = d.queue.NextAdmitted
		} else if d.unpacking >= limit {
			next = d.queue.NextFresh
		}
		f, ok := next(time.Now())
		if !ok {
			break
		}
		d.countRequest(f)
		if f.Plan != nil {
			d.startPlan(f)
			continue
		}
		d.startFetch(f)
		if !f.Inline {
			coming[f.Transfer.Origin()] = append(coming[f.Transfer.Origin()], f.ID)
		}
	}
	d.prepareEnding(time.Now())
	d.startFlushes()
	idle = d.queue.Idle() && d.claims.idle()
	d.mu.Unlock()
	if !idle {
		wait.Wake(d.begun)
	}
	for origin, ids := range coming {
		d.announce(origin, announcements{Coming: ids})
	}
	return idle
}

// hear takes news from another site.
func (d *director) hear(n *passedNews) (*newsReply, error) {
	offers := slices.Clone(n.News.Offers)
	if len(offers) > 0 {
		d.hearCap(n.Site, n.News.Cap)
	}
	d.Group.Look(func(r kv.Reader) {
		offers = slices.DeleteFunc(offers, func(o offer) bool {
			e, _ := d.Catalog.Snapshots.ByKey(r, o.Backup)
			return e.Listed()
		})
	})
	wants := make([]schedule.Want, len(offers))
	for i, o := range offers {
		wants[i] = schedule.Want{
			ID: o.Segment.ID(), Segment: o.Segment, Size: o.Size, Exact: o.Ready || o.Body != nil, Run: o.Run, Part: o.Part, Body: o.Body,
			Ticket: uint64(o.Ticket),
		}
	}
	now, applied := time.Now(), d.Group.Applied()

	d.mu.Lock()
	defer d.mu.Unlock()
	defer wait.Wake(d.wake)
	for i, o := range offers {
		d.meter(n.Site).total += int64(len(o.Body))
		d.noteWork(now)
		d.Log.Debug("heard an offer", "backup", [16]byte(o.Backup), "from", n.Site, "size", o.Size, "bases", len(o.Segment.Bases), "later", o.Later, "ago", now.Sub(time.UnixMicro(int64(o.Run))))
		d.holders.note(now, wants[i].ID, n.Site, 0)
		for _, site := range o.PushedTo {
			if p := d.Peers.get(site); p != nil {
				d.queue.Announced(wants[i].ID, schedule.Source{Site: site, Coming: true, Due: now.Add(p.RoundTrip())})
			}
		}
		taken := deferredOffer{o.Backup, applied, wants[i], schedule.Source{Site: n.Site, Node: n.News.Node, Ready: o.Ready}}
		if o.Later && o.Body == nil && o.Ticket == 0 && d.effort.defers(taken) {
			d.queue.StillRunning(now, o.Backup)
		} else {
			d.takeOffer(now, taken)
		}
	}
	for _, backup := range n.News.Running {
		d.queue.StillRunning(now, backup)
	}
	for _, backup := range n.News.Ending {
		d.ending.note(now, backup)
	}
	for _, id := range n.News.Coming {
		d.queue.Announced(id, schedule.Source{Site: n.Site, Coming: true})
	}
	for _, h := range n.News.Held {
		d.queue.Announced(h.ID, schedule.Source{Site: n.Site, Node: h.Node, Ready: true})
		d.holders.note(now, h.ID, n.Site, 0)
	}
	return &newsReply{Epoch: d.queue.Link(n.Site).Epoch(), Full: !d.queue.TakesOffers(), MaxSegment: d.maxSegment(), LinkBound: d.effort.bound.holds(now)}, nil
}

// anyNode returns one of the nodes that may be given work.
func (r *Replicator) anyNode(spread int) consensus.Member {
	leader, _ := r.Group.Leader()
	if live := workers(r.Group.Current(), leader); len(live) > 0 {
		return live[spread%len(live)]
	}
	return r.Group.Self()
}

// workers leaves out the leader if the site can spare it. One that is too busy to be heard loses the lead.
func workers(live []consensus.Member, leader consensus.Member) []consensus.Member {
	if len(live) < largeSite {
		return live
	}
	return slices.DeleteFunc(live, func(m consensus.Member) bool { return m.ID == leader.ID })
}

// spreadOf turns a hash into a small number that every site agrees on.
func spreadOf(hash [32]byte) int { return int(hash[0])<<8 | int(hash[1]) }
