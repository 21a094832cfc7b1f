package replicate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meshvault/internal/mesh/catalog"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/wait"
)

// peers are the other sites of the mesh.
type peers struct {
	mu     sync.Mutex
	bySite map[string]*peer
}

func (ps *peers) get(site string) *peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.bySite[site]
}

// named is get for a site that should be a member.
func (ps *peers) named(site string) (*peer, error) {
	if p := ps.get(site); p != nil {
		return p, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "site %s is not a member", site)
}

func (ps *peers) all() []*peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Values(ps.bySite))
}

// peer is one node's view of another site, and its connections there.
type peer struct {
	site string
	stop context.CancelFunc
	// control carries news, so that it never queues behind segments.
	control *rpc.Client
	data    *lines
	outbox  outbox
	doubt   chan struct{} // asks for a probe
	// retired sites are fetched from, and told nothing.
	retired atomic.Bool

	mu    sync.Mutex
	nodes []string
	// place is this node's rank among its own site's members. Its buddy is the
	// peer's node at that place, or as many further on as have been passed over.
	place, passed int
	// gateway is the place of the node that carries the peer's segments here, if it is up.
	gateway int
	// heard lasts until a probe goes unanswered for probeTimeout, or is refused.
	heard   context.Context //nolint:containedctx // it ends the calls that wait on a silent node
	silence context.CancelFunc
	// lost is since when no probe has been answered. It is zero while the site is in reach.
	lost time.Time
	// trips are the latest round trips of probes.
	trips []time.Duration
}

// followMembers keeps peers in step with the catalog's member sites, and with
// the retired ones that have returned.
func (r *Replicator) followMembers(ctx context.Context, wg *sync.WaitGroup) {
	sites, returned := map[string]catalog.Member{}, *r.returned.Load()
	r.Group.View(func(state kv.Reader, _ consensus.Position) {
		for _, m := range r.Catalog.Sites(state) {
			if m.Name != r.site && len(m.Nodes) > 0 && (!m.Retired || returned[m.Name]) {
				sites[m.Name] = m
			}
		}
	})
	members, self := r.Group.Members(), r.Group.Self()
	place := max(0, slices.IndexFunc(members, func(m consensus.Member) bool { return m.ID == self.ID }))

	r.peers.mu.Lock()
	defer r.peers.mu.Unlock()
	next := map[string]*peer{}
	names := append(slices.Collect(maps.Keys(sites)), r.site)
	slices.Sort(names)
	for site, m := range sites {
		p := r.peers.bySite[site]
		if p == nil {
			p = r.connect(ctx, wg, site, m.Nodes, place)
		}
		p.retired.Store(m.Retired)
		p.mu.Lock()
		p.nodes, p.place, p.gateway = m.Nodes, place, gatewayPlace(names, site, r.site, min(len(members), len(m.Nodes)))%max(len(members), 1)
		p.mu.Unlock()
		next[site] = p
	}
	for site, p := range r.peers.bySite {
		if next[site] == nil {
			p.stop()
		}
	}
	r.peers.bySite = next
}

func (r *Replicator) connect(ctx context.Context, wg *sync.WaitGroup, site string, nodes []string, place int) *peer {
	dial := func(quiet bool) *rpc.Client {
		return rpc.NewClient(r.Credentials, rpc.Options{Site: site, WAN: true, Quiet: quiet, Local: r.Mux})
	}
	quiet := func() *rpc.Client { return dial(true) }
	p := &peer{
		site: site, nodes: nodes, place: place, control: dial(false), data: newLines(quiet, r.reach),
		doubt:  make(chan struct{}, 1),
		outbox: outbox{wake: make(chan struct{}, 1)},
	}
	ctx, p.stop = context.WithCancel(ctx)
	p.heard, p.silence = context.WithCancel(ctx)
	wg.Go(func() { p.tend(ctx) })
	wg.Go(func() { r.deliver(ctx, p) })
	return p
}

// buddy is the node of another site that this one talks to.
type buddy struct {
	addr  string
	heard context.Context //nolint:containedctx // see peer.heard
}

// buddy returns the present buddy, or the node that is turn places past it.
func (p *peer) buddy(turn int) buddy {
	p.mu.Lock()
	defer p.mu.Unlock()
	return buddy{p.nodes[(p.place+p.passed+turn)%len(p.nodes)], p.heard}
}

// blame takes the next node as buddy if this one is at addr, and has the site probed.
// It never goes back on its own, since a connection that has found its rate is worth keeping.
func (p *peer) blame(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pass(addr)
	wait.Wake(p.doubt)
}

func (p *peer) pass(addr string) {
	if p.nodes[(p.place+p.passed)%len(p.nodes)] == addr {
		p.passed++
	}
}

// firstBuddy returns the node that is the buddy unless some have been passed over.
func (p *peer) firstBuddy() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.nodes[p.place%len(p.nodes)]
}

// turnTo takes the node at addr as buddy.
func (p *peer) turnTo(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; i < len(p.nodes) && p.nodes[(p.place+p.passed)%len(p.nodes)] != addr; i++ {
		p.passed++
	}
}

// reachable reports whether the site has answered lately. One dead node does not make it false.
func (p *peer) reachable() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lost.IsZero() || time.Since(p.lost) < probeTimeout/2
}

// listens reports whether news would reach the site now.
func (p *peer) listens() bool { return !p.retired.Load() && p.reachable() }

// trip returns the least of the recent round trips, which leaves out queueing, or zero.
func (p *peer) trip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.trips) == 0 {
		return 0
	}
	return slices.Min(p.trips)
}
