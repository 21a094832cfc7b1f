package replicate

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/format/segment"
	"meshvault/internal/mesh/schedule"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/recent"
	"meshvault/internal/wait"
)

const (
	// queuedNames bounds the names of all waiting segments, and so the leader's
	// memory. Offers may use half, so that plans always make progress.
	queuedNames = 4 << 20
	// rumourCount bounds the segments of which there are rumours.
	rumourCount = 1 << 17
	tickEvery   = 20 * time.Millisecond
	sweepEvery  = time.Second
	// largeSite is the number of live nodes from which the leader only directs.
	largeSite = 8
	// inline is the name of the link by which bodies that came with their offers are queued.
	inline = ""
)

// director is the leader's part: it decides what the site fetches, from where,
// and on which node. It lives for one term and keeps nothing on disk.
type director struct {
	*Replicator
	ctx   context.Context //nolint:containedctx // the term, which bounds work that calls start
	wg    sync.WaitGroup
	wake  chan struct{}
	lanes lanes
	// noting orders the changes to the list of hurried snapshots.
	noting sync.Mutex

	mu    sync.Mutex
	queue *schedule.Scheduler[segment.ID]
	// jobs are the segments that wait or are being fetched or unpacked; names and bytes are their totals.
	jobs  map[segment.ID]*job
	names int
	bytes int64
	// claims has each name that is being fetched or unpacked, with the channel that is closed when that attempt ends.
	claims map[chunk.Name]chan struct{}
	// attempts counts those attempts.
	attempts int
	// full says that the last segment found no room. Until one does, they are fetched one at a time.
	full    bool
	backups map[record.Key]*backup
	// rumours are the holders of segments that this site has not asked for yet.
	rumours recent.Map[segment.ID, []source]
	meters  map[string]*meter
	// pulls are the snapshots that the site knows of and lacks.
	pulls    map[record.ID]*pull
	datasets map[dataset]*backlog
	planned  planAverage
	// launched counts the pulls that run on goroutines of their own.
	launched int
	setbacks setbacks
	// inReach are the sites that were at the last tick. heal is closed and replaced when one is added.
	inReach map[string]bool
	heal    chan struct{}
}

// direct runs the director for one term.
func (r *Replicator) direct(ctx context.Context) {
	d := &director{
		Replicator: r, ctx: ctx, wake: make(chan struct{}, 1), lanes: newLanes(len(r.Group.Members())),
		queue: schedule.New[segment.ID](rand.Uint64()), jobs: map[segment.ID]*job{}, claims: map[chunk.Name]chan struct{}{},
		backups: map[record.Key]*backup{}, rumours: recent.Map[segment.ID, []source]{Limit: rumourCount}, meters: map[string]*meter{},
		pulls: map[record.ID]*pull{}, datasets: map[dataset]*backlog{}, inReach: map[string]bool{}, heal: make(chan struct{}),
	}
	d.tuneLinks(time.Now())
	r.director.Store(d)
	defer d.wg.Wait()
	defer r.director.Store(nil)
	d.wg.Go(d.followCatalog)
	d.wg.Go(d.keepPinned)
	d.wg.Go(d.giveWayIfDeaf)

	tick, sweep := time.NewTicker(tickEvery), time.NewTicker(sweepEvery)
	defer tick.Stop()
	defer sweep.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.wake:
		case now := <-tick.C:
			d.tuneLinks(now)
		case now := <-sweep.C:
			d.sweep(now)
		}
		d.dispatch()
	}
}

// hear takes news from another site.
func (d *director) hear(n *passedNews) (*rpc.Empty, error) {
	ids := make([]segment.ID, len(n.News.Offers))
	for i, o := range n.News.Offers {
		ids[i] = o.Segment.ID()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	defer wait.Wake(d.wake)
	for i, o := range n.News.Offers {
		b := d.hearOf(o.Backup)
		d.meter(n.From).total += int64(len(o.Body))
		if len(o.Segment.Names) == 0 || d.names > queuedNames/2 {
			continue
		}
		j := d.add(ids[i], want{o.Segment, o.Size}, schedule.Fresh, &b.flow)
		b.jobs[j], j.backups = struct{}{}, append(j.backups, b)
		if o.Body != nil && j.body == nil {
			j.body, j.sources[inline] = o.Body, source{Site: n.From, Node: o.Node}
			d.names += len(o.Body) / chunk.NameSize
			d.queue.Held(j.id, inline)
		} else {
			d.held(j, source{Site: n.From, Node: o.Node, Ready: o.Ready})
		}
	}
	for _, id := range n.News.Coming {
		d.queue.Coming(id, n.From)
	}
	for _, h := range n.News.Held {
		from := source{Site: n.From, Node: h.Node, Ready: true}
		if j := d.jobs[h.ID]; j != nil {
			d.held(j, from)
			continue
		}
		holders, _ := d.rumours.Get(h.ID)
		d.rumours.Put(h.ID, append(slices.DeleteFunc(holders, func(s source) bool { return s.Site == from.Site }), from), 1)
	}
	return &rpc.Empty{}, nil
}

// tuneLinks gives the links their present round trips and caps, and rests those out of reach.
func (d *director) tuneLinks(now time.Time) {
	peers, limits := d.peers.all(), *d.limits.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.Cap(siteCap(limits, d.site))
	for _, p := range peers {
		link := d.queue.Link(p.site)
		link.SetTrip(p.trip())
		link.Cap(linkCap(limits, d.site, p.site, len(peers)))
		reachable := p.reachable()
		if !reachable {
			link.Rest(now.Add(4 * tickEvery))
		} else if !d.inReach[p.site] {
			close(d.heal)
			d.heal = make(chan struct{})
		}
		d.inReach[p.site] = reachable
	}
}

// sweep forgets what no site in reach can serve.
func (d *director) sweep(now time.Time) {
	peers := d.peers.all()
	d.mu.Lock()
	defer d.mu.Unlock()
	reachable := map[string]bool{inline: true}
	for _, p := range peers {
		reachable[p.site] = p.reachable()
		d.meter(p.site).tick()
	}
	if slices.ContainsFunc(peers, func(p *peer) bool { return !reachable[p.site] }) {
		d.keepServed(reachable, now)
	}
	d.setbacks.report(d.Log, now, len(d.pulls))
	for key, b := range d.backups {
		if len(b.jobs) == 0 && b.wasHeard() && now.Sub(b.heard) > backupMemory {
			delete(d.backups, key)
		}
	}
}

// keepServed ends the waiting jobs that none of those links can serve. New ones
// stay, since a returning site's offers may come before this node has noticed the heal.
func (d *director) keepServed(links map[string]bool, now time.Time) {
	for _, j := range d.jobs {
		served := j.moving || now.Sub(j.added) < newsKept
		for site := range j.sources {
			served = served || links[site]
		}
		if !served {
			d.finish(j)
		}
	}
}

// anyNode returns one of the site's live nodes.
func (r *Replicator) anyNode(spread int) consensus.Member {
	leader, _ := r.Group.Leader()
	if live := workers(r.Group.Live(), leader); len(live) > 0 {
		return live[spread%len(live)]
	}
	return r.Group.Self()
}

// workers leaves out the leader if the site can spare it. One that is too busy to be heard loses the lead, and all its queue.
func workers(live []consensus.Member, leader consensus.Member) []consensus.Member {
	if len(live) < largeSite {
		return live
	}
	return slices.DeleteFunc(live, func(m consensus.Member) bool { return m.ID == leader.ID })
}

// spreadOf turns a hash into a small number that every site agrees on.
func spreadOf(hash [32]byte) int { return int(hash[0])<<8 | int(hash[1]) }
