package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// A site that is reinstalled on other machines keeps its name and those of its nodes. If it also keeps
// an address, its old machines find it there. They must not join it: they would give up the only
// copy of their last backups, or take a new node's place. So each set is down to the other, and the
// old one restarts as a site of its own, from which those backups can be fetched.

var errOtherMachines = rpc.Errorf(rpc.Conflict, "the site has been rebuilt on other machines")

// Installation returns the number of the latest installation from which this node, or a member that is up, has its folder.
func (g *Group) Installation() int64 {
	latest, members := g.cfg.Installation, g.membership()
	for _, h := range g.peers.heard() {
		if members.hasDiskOf(&h) {
			latest = max(latest, h.Installation)
		}
	}
	return latest
}

func (r membership) hasDiskOf(h *hello) bool {
	m, known := r.byName(h.Name)
	return known && m.ID == h.Disk
}

func (g *Group) fences(self, other *hello) bool {
	members := g.membership()
	if !self.Stage.Running {
		members = g.current.Load().latest()
	}
	return g.cfg.fences(members, other)
}

// fences reports whether other is an old machine to a node whose data has those members. It is if its folder is from before
// this node's installation, and either its data is of another lineage, or the installation has given its name to another disk.
func (c *Config) fences(members membership, other *hello) bool {
	if other.Installation >= c.Installation {
		return false
	}
	if members.Lineage != 0 && other.ofAnotherLife(members) {
		return true
	}
	// A node that was added later is not on its own list, which names no installation's nodes.
	renewed := other.Name == c.Self.Name || hasName(c.Founders, c.Self.Name) && hasName(c.Founders, other.Name)
	return renewed && !members.hasDiskOf(other)
}

func hasName(nodes []Peer, name string) bool {
	return slices.ContainsFunc(nodes, func(p Peer) bool { return p.Name == name })
}

// quarantines reports whether h is an empty node of a reinstalled site, and other may be of the life before that installation.
// It has no data to tell by, so it goes by the nodes that it expects: most must answer, and none with another life than other's.
func (h hello) quarantines(other hello, heard map[string]hello) bool {
	if len(h.Expects) == 0 || other.Lineage == 0 || other.Installation >= h.Installation {
		return false
	}
	answering := 0
	for _, p := range h.Expects {
		if fellow, ok := heard[p.Name]; ok {
			if fellow.Installation >= h.Installation && fellow.ofAnotherLife(membership{Lineage: other.Lineage}) {
				return true
			}
			answering++
		}
	}
	return answering < quorum(len(h.Expects))
}

// dropQuarantined takes out of heard the nodes that self quarantines or that quarantine it, and returns their names.
func dropQuarantined(self string, heard map[string]hello) (names []string) {
	for name, h := range heard {
		if heard[self].quarantines(h, heard) || h.quarantines(heard[self], heard) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		delete(heard, name)
	}
	return names
}

// keptApart returns what to add to the reason why a node waits, if some are quarantined.
func keptApart(quarantined []string) string {
	if len(quarantined) == 0 {
		return ""
	}
	return "; a rebuild lies between this node and " + listOf(quarantined) + ", and most of the rebuilt site's nodes have yet to show that they belong together"
}

// successors returns the addresses that answer as machines of an installation which has left this node behind.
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
	return "; this node keeps its data, since the site has been rebuilt without it, and runs at " + listOf(successors) +
		": start its other old machines, so that the sites copy what only they have, or give this node a folder from meshvault kit rebuild-site"
}

// oldMachine is the last word from a node that this one fences, or that has another lineage's data.
type oldMachine struct {
	hello
	at time.Time
}

// noteOld records an oldMachine. The caller holds mu.
func (p *peers) noteOld(h *hello) {
	maps.DeleteFunc(p.old, func(_ uint64, m oldMachine) bool { return time.Since(m.at) > visitorMemory })
	p.old[h.Disk] = oldMachine{*h, time.Now()}
}

// oldMachines returns those that were lately heard.
func (p *peers) oldMachines() (all []hello) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, m := range p.old {
		if time.Since(m.at) <= visitorMemory {
			all = append(all, m.hello)
		}
	}
	return all
}

// OldMachines returns the names of the machines from before the site's latest installation that this node has lately heard.
func (g *Group) OldMachines() (names []string) {
	for _, h := range g.peers.oldMachines() {
		// One with a folder of this installation is only an old disk, unless another machine runs under its name.
		if m, known := g.membership().byName(h.Name); h.Installation < g.cfg.Installation || known && m.ID != h.Disk && g.up(m) {
			names = append(names, h.Name)
		}
	}
	return distinct(names)
}
