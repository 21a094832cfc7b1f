package consensus

import (
	"slices"
	"time"
)

// servingLag is how long after most nodes a node may apply an entry, and still take hosts' calls.
const servingLag = time.Second

// Lags reports whether most of the site's nodes could serve, and have applied what this one has long failed to.
// Hosts are then better off with those. The node stays Up, since its shards and its vote don't wait for its applier.
// The node that has applied most never lags. See journal/grey-failures.md.
func (g *Group) Lags() bool {
	r := g.replica()
	return r != nil && r.lags.Load()
}

// appliedByMost returns the last entry that most members are known to have applied. Those that can't serve count as having none.
func (g *Group) appliedByMost() Position {
	members := g.membership().Members
	if len(members) == 0 {
		return 0
	}
	applied := make([]Position, len(members))
	for i, m := range members {
		if g.up(m) {
			applied[i], _ = g.Progress(m)
		}
	}
	slices.Sort(applied)
	return applied[len(members)-quorum(len(members))]
}
