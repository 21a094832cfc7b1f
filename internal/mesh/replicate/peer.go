package replicate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/wait"
)

// Peers are a node's links to the other sites of the mesh.
type Peers struct {
	mu     sync.Mutex
	bySite map[string]*peer
}

func (ps *Peers) get(site string) *peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.bySite[site]
}

// Strained reports whether a site is in reach, but its answers have lately been slow.
func (ps *Peers) Strained(site string) bool {
	p := ps.get(site)
	return p != nil && p.Strained()
}

// named is get for a site that should be a member.
func (ps *Peers) named(site string) (*peer, error) {
	if p := ps.get(site); p != nil {
		return p, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "site %s is not a member", site)
}

func (ps *Peers) all() []*peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Values(ps.bySite))
}

// peer is one node's view of another site.
type peer struct {
	*wan.Link
	site   string
	stop   context.CancelFunc
	outbox outbox
	// incarnation is the site's when the link was made. Its connections may lead to those machines even after their names have moved.
	incarnation machines.Incarnation
	// retired sites are fetched from, and told nothing.
	retired atomic.Bool
	// gateway is the rank of the node that carries the peer's segments here, if it is up.
	gateway atomic.Int64

	pushRoute    pushRoute
	pushSender   pushSender
	pushReceiver pushReceiver
}

// followMembers keeps Peers in step with the catalog's member sites, and with
// the retired ones that have returned. Superseded machines count as a retired site while they are needed.
func (r *Replicator) followMembers(ctx context.Context, wg *sync.WaitGroup) {
	sites, returned := map[string]members.Member{}, *r.returned.Load()
	certified := map[string]string{} // the site whose certificates superseded machines have
	incarnations := map[string]machines.Incarnation{}
	r.Group.View(func(state kv.Reader, _ consensus.Position) {
		superseded := ledger.Superseded(state)
		r.Mux.Superseded.Store(superseded)
		if superseded {
			return // These fetch nothing more.
		}
		for _, f := range machines.Formers(state) {
			if nodes := machines.Routes(state, f); len(nodes) > 0 {
				sites[f.Name()], certified[f.Name()] = members.Member{Nodes: nodes, Retired: true}, f.Site
			}
		}
		for _, m := range r.Catalog.Mesh.Sites(state) {
			if m.Name != r.site && len(m.Nodes) > 0 && (!m.Retired || returned[m.Name]) {
				sites[m.Name], incarnations[m.Name] = m, machines.IncarnationOf(state, m.Name)
			}
		}
	})
	members, self := r.Group.Members(), r.Group.Self()
	rank := max(0, slices.IndexFunc(members, func(m consensus.Member) bool { return m.ID == self.ID }))

	r.Peers.mu.Lock()
	defer r.Peers.mu.Unlock()
	next := map[string]*peer{}
	names := append(slices.Collect(maps.Keys(sites)), r.site)
	slices.Sort(names)
	for site, m := range sites {
		p := r.Peers.bySite[site]
		if p == nil || p.incarnation != incarnations[site] {
			p = r.connect(ctx, wg, site, cmp.Or(certified[site], site), m.Nodes, rank)
			p.incarnation = incarnations[site]
		}
		p.SetNodes(m.Nodes, rank)
		p.retired.Store(m.Retired)
		p.gateway.Store(int64(gatewayRank(names, site, r.site, min(len(members), len(m.Nodes)))))
		next[site] = p
	}
	for site, p := range r.Peers.bySite {
		if next[site] != p {
			p.stop()
		}
	}
	r.Peers.bySite = next
}

func (r *Replicator) connect(ctx context.Context, wg *sync.WaitGroup, site, certified string, nodes []string, rank int) *peer {
	p := &peer{Link: wan.New(r.Credentials, r.Mux, certified), site: site, outbox: outbox{wake: make(chan struct{}, 1)}}
	p.ToOldMachines = site != certified
	p.pushReceiver.wanted = make(chan struct{}, 1)
	p.SetNodes(nodes, rank)
	ctx, p.stop = context.WithCancel(ctx)
	wg.Go(func() { p.Run(ctx, func() { wait.Wake(p.outbox.wake) }) })
	wg.Go(func() { r.deliver(ctx, p) })
	wg.Go(func() { p.receivePushes(ctx) })
	return p
}

// listens reports whether news would reach the site now.
func (p *peer) listens() bool { return !p.retired.Load() && p.Reachable() }
