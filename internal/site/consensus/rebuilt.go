package consensus

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
)

// A site that is rebuilt on other machines keeps its name and those of its nodes. If it also keeps
// an address, its old machines find it there. They must not join it: they would give up the only
// copy of their last backups, or take a new node's place. So each set is down to the other, and the
// old one restarts as a site of its own, from which those backups can be fetched.

var errOtherMachines = rpc.Errorf(rpc.Conflict, "the site has been rebuilt on other machines")

// origin tells which rebuild of the site a node's configuration is from.
type origin struct {
	Rebuilt int64
	// Founders is a hash of those.
	Founders uint64
}

func (c *Config) origin() origin {
	sum := fnv.New64a()
	for _, p := range slices.SortedFunc(slices.Values(c.Founders), func(a, b Peer) int { return cmp.Compare(a.Name, b.Name) }) {
		_, _ = fmt.Fprintln(sum, p.Name, p.Addr) // It never fails.
	}
	return origin{c.Rebuilt, sum.Sum64()}
}

// disowns reports whether other is one of the machines that the rebuild of self has left behind. A node may
// keep its earlier configuration if the rebuild moved no node, or left that one in place with the site's data.
func (c *Config) disowns(self, other *hello) bool {
	if other.Origin.Rebuilt >= self.Origin.Rebuilt || other.Origin.Founders == self.Origin.Founders {
		return false
	}
	return !slices.Contains(c.Founders, other.Peer) || self.Lineage != 0 && other.ofAnotherLife(membership{Lineage: self.Lineage})
}

// successors returns the addresses that answer as machines of a rebuild which has left this node behind.
func (p *peers) successors() (addrs []string) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for addr, w := range p.watches {
		if w.successor {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// leftBehind returns what to add to the reason why a node waits, if some addresses are those of successors.
func leftBehind(successors []string) string {
	if len(successors) == 0 {
		return ""
	}
	return "; the site has been rebuilt without this node, and runs at " + listOf(successors) +
		": start its other old machines, so that the sites copy what only they have, or name this node to meshvault kit rebuild-site"
}
