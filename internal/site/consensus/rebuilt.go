package consensus

import (
	"hash/crc32"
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
	// Founders has a hash of each of those, in order. For a node that was added, they are the members of that day.
	Founders []uint32
}

func (c *Config) origin() origin {
	o := origin{Rebuilt: c.Rebuilt}
	for _, p := range c.Founders {
		o.Founders = append(o.Founders, sumOf(p))
	}
	slices.Sort(o.Founders)
	return o
}

func sumOf(p Peer) uint32 { return crc32.ChecksumIEEE([]byte(p.Name + " " + p.Addr)) }

// Rebuilt returns the number of the site's rebuild that this node's configuration is from.
func (g *Group) Rebuilt() int64 { return g.cfg.Rebuilt }

// disowns reports whether other is one of the machines that the rebuild of self has left behind. A node may
// keep its earlier configuration if the rebuild moved no node, or left that one in place with the site's data.
func (c *Config) disowns(self, other *hello) bool {
	if other.Origin.Rebuilt >= self.Origin.Rebuilt {
		return false
	}
	otherLife := self.Lineage != 0 && other.ofAnotherLife(membership{Lineage: self.Lineage})
	moved := slices.ContainsFunc(self.Origin.Founders, func(p uint32) bool { return !slices.Contains(other.Origin.Founders, p) })
	// A founder that a rebuild leaves out is left behind, even if the others stay where they were.
	added := !slices.Contains(other.Origin.Founders, sumOf(other.Peer))
	if added && !moved { // If the site has formed afresh without it, it waits with its data (see leftOut), unless the old site runs again.
		return otherLife && other.Stage.Running
	}
	return !slices.Equal(other.Origin.Founders, self.Origin.Founders) && (otherLife || !slices.Contains(c.Founders, other.Peer))
}

// shuns reports whether h is an empty node of a rebuilt site, and other may be of the life before that rebuild.
// It has no data to tell by, so it goes by the nodes that it expects: most must answer, and none with another life than other's.
func (h hello) shuns(other hello, heard map[string]hello) bool {
	if len(h.Expects) == 0 || other.Lineage == 0 || other.Origin.Rebuilt >= h.Origin.Rebuilt {
		return false
	}
	answering := 0
	for _, p := range h.Expects {
		if fellow, ok := heard[p.Name]; ok {
			if fellow.Origin.Rebuilt >= h.Origin.Rebuilt && fellow.ofAnotherLife(membership{Lineage: other.Lineage}) {
				return true
			}
			answering++
		}
	}
	// A node that is not on its own list has that list from the running site which admitted it.
	admitted := slices.Contains(h.Expects, other.Peer) && !slices.ContainsFunc(h.Expects, func(p Peer) bool { return p.Name == h.Name })
	return !admitted && answering < quorum(len(h.Expects))
}

// dropShunned takes out of heard the nodes that self shuns or that shun it, and returns their names.
func dropShunned(self string, heard map[string]hello) (names []string) {
	for name, h := range heard {
		if heard[self].shuns(h, heard) || h.shuns(heard[self], heard) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		delete(heard, name)
	}
	return names
}

// keptApart returns what to add to the reason why a node waits, if some are shunned.
func keptApart(shunned []string) string {
	if len(shunned) == 0 {
		return ""
	}
	return "; a rebuild lies between this node and " + listOf(shunned) + ", and most of the rebuilt site's nodes have yet to show that they belong together"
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

// handOverAdvice returns what to add to the refusal of a node that has a twin, if it is an old machine whose DNS name has moved.
func (g *Group) handOverAdvice(h *hello) string {
	if h.Origin.Rebuilt >= g.cfg.Rebuilt || !h.ofAnotherLife(g.membership()) {
		return ""
	}
	return "; this machine is from before the site's rebuild, and keeps its data: so that the sites copy what only the old machines have, " +
		"give the new machines addresses of their own with meshvault kit rebuild-site, then point the old names at the old machines and restart those"
}
