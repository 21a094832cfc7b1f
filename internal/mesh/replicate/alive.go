package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
)

// A very slow link that is full may lose all of the leader's probes for a while. The traffic that
// fills it then shows that it works, and may arrive at any of the site's nodes.

// silencesTime keeps a node that is slow to answer from holding up a report.
const silencesTime = 500 * time.Millisecond

var askSilences = rpc.Method[rpc.Empty, gossip.Silences]{Path: "/v1/replicate/silences", Allow: rpc.SiteNodes, Prompt: true}

// silences returns how long ago this node last had a call or an answer from each site.
func (r *Replicator) silences(context.Context, *rpc.Empty) (*gossip.Silences, error) {
	silences := r.Gossip.Callers()
	for _, p := range r.Peers.all() {
		if called, ok := silences[p.site]; !ok || p.Silence() < called {
			silences[p.site] = p.Silence()
		}
	}
	return &silences, nil
}

// alive returns whether the link to each of the peers works, by site.
func (r *Replicator) alive(ctx context.Context, peers []*peer) map[string]bool {
	alive := map[string]bool{}
	for _, p := range peers {
		alive[p.site] = p.Reachable()
	}
	if !slices.ContainsFunc(peers, func(p *peer) bool { return !alive[p.site] && p.Alive(0) }) {
		return alive
	}
	ctx, cancel := context.WithTimeout(ctx, silencesTime)
	defer cancel()
	silences := r.Gossip.Shortest(ctx, askSilences)
	for _, p := range peers {
		if silence, heard := silences[p.site]; heard && p.Alive(silence) {
			alive[p.site] = true
		}
	}
	return alive
}
