package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// retiredEvery is how soon a node learns that its leader has heard from a retired site.
const retiredEvery = time.Second

// watchRetired keeps r.returned up to date. A retired site that runs may hold
// the only copy of a snapshot. One that is dead must cost nothing, so it is
// left to gossip, which tries it anyway, to notice the difference.
func (r *Replicator) watchRetired(ctx context.Context) {
	for r.Group.Rest(ctx, retiredEvery) {
		var retired map[string]bool
		r.Group.View(func(state kv.Reader, _ consensus.Position) { retired = members.Retired(state) })
		if len(retired) == 0 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, wan.ProbeTimeout)
		contacts, err := r.Gossip.LeaderContacts(asking)
		cancel()
		if err != nil {
			continue
		}
		returned := map[string]bool{}
		for _, c := range contacts {
			returned[c.Site] = retired[c.Site] && c.Up
		}
		r.returned.Store(&returned)
	}
}

// HandsOver reports whether a retired site or old machines among a snapshot's holders are in reach.
func (r *Replicator) HandsOver(holders []string) bool {
	return slices.ContainsFunc(holders, func(site string) bool {
		p := r.Peers.get(site)
		return p != nil && p.retired.Load() && p.Reachable()
	})
}
