package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// A leader gives way once another node has reached more sites in handOverChecks
// checks in a row. Fewer might only have seen a cut begin or heal.
const handOverEvery, handOverChecks = 2 * time.Second, 5

var askReachable = rpc.Method[rpc.Empty, []string]{Path: "/v1/replicate/reachable", Allow: rpc.SiteNodes}

// reachableSites returns the member sites that this node reaches.
func (r *Replicator) reachableSites(context.Context, *rpc.Empty) (*[]string, error) {
	var sites []string
	for _, p := range r.Peers.all() {
		if p.listens() {
			sites = append(sites, p.site)
		}
	}
	return &sites, nil
}

// handOverIfCutOff passes the lead on when this node alone has lost its route to
// some site. The leader exchanges the catalog, so the whole site would be cut off.
func (r *Replicator) handOverIfCutOff(term context.Context) {
	for checks := 0; wait.Sleep(term, handOverEvery); {
		ctx, cancel := context.WithTimeout(term, handOverEvery)
		candidates := r.betterConnected(ctx)
		checks++
		if len(candidates) == 0 {
			checks = 0
		} else if checks >= handOverChecks && !r.fetchesFromLostSite() {
			r.Log.Warn("passing the lead on, since other nodes reach a site that this one can't")
			r.Group.ResignTo(ctx, candidates)
			checks = 0
		}
		cancel()
	}
}

// fetchesFromLostSite reports whether other nodes are still fetching from a site that this leader can't reach. The link may then
// only be full, and a new leader would have all that sent again. No more is asked of such a site, so this ends.
func (r *Replicator) fetchesFromLostSite() bool {
	d := r.director.Load()
	if d == nil {
		return false
	}
	peers := r.Peers.all()
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(peers, func(p *peer) bool { return !p.Reachable() && d.queue.Link(p.site).Stats().Asked > 0 })
}

// betterConnected returns the voters that reach all the sites that this node does, and more.
func (r *Replicator) betterConnected(ctx context.Context) (better []consensus.Member) {
	if !slices.ContainsFunc(r.Peers.all(), func(p *peer) bool { return !p.retired.Load() && !p.Reachable() }) {
		return nil
	}
	own, _ := r.reachableSites(ctx, nil) // It can't fail.
	for _, m := range r.Group.Current() {
		if !m.Voter {
			continue
		}
		theirs, err := askReachable.Call(ctx, r.Client, m.Addr, nil)
		if err == nil && len(*theirs) > len(*own) && !slices.ContainsFunc(*own, func(site string) bool { return !slices.Contains(*theirs, site) }) {
			better = append(better, m)
		}
	}
	return better
}
