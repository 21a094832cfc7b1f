package replicate

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/consensus"
)

// The segments that go one way over a link all pass through one node at each end, its
// gateway, so that they can share one connection. Any node can be that; none keeps state for it.
//
//	holder --export--> gateway ==== WAN ====> gateway --import--> unpacker

// gatewayRank returns the rank of the nodes that carry segments from one of the
// sorted sites to another, of which the smaller has that many nodes. It is the same
// at both ends, and differs for each link of a site: the ranks are the rounds of a
// tournament in which every site meets every other. Where there are nodes to spare,
// the way back is a return match. Rank 0 usually has the leader's work, and is left out.
func gatewayRank(sites []string, from, to string, nodes int) int {
	i, j := slices.Index(sites, from), slices.Index(sites, to)
	rounds := len(sites) - 1 + len(sites)%2
	rank := 1 + (i+j)%rounds
	if max(i, j) == rounds {
		rank = 1 + 2*min(i, j)%rounds
	}
	if i > j && rank+rounds < nodes {
		rank += rounds
	}
	return rank
}

// gateway returns the first live node from the rank of the link from p on.
func (r *Replicator) gateway(p *peer, turn int) consensus.Member {
	rank := int(p.gateway.Load()) + turn
	members := r.Group.Members()
	for i := range members {
		if m := members[(rank+i)%len(members)]; r.Group.IsCurrent(m) {
			return m
		}
	}
	return r.Group.Self()
}
