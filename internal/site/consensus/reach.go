package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Raft's messages travel on their sender's connections. So a node that answers the others, and
// cannot call them, acknowledges nothing and casts no vote. Only it can tell, and so it says so.

// unreachedAfter is how long all probes of a node must fail before it counts as one that this node cannot call.
const unreachedAfter = 2 * time.Second

// heartbeat is a sign of life from the run that leads.
type heartbeat struct {
	from uint64
	at   time.Time
}

// unreached reports whether the probes of an address fail, and had long been failing at that time.
func (p *peers) unreached(addr string, at time.Time) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	w := p.watches[addr]
	return w != nil && w.failed && at.Sub(w.failing) > unreachedAfter
}

// oneWay returns an error if this run hears a leader that it cannot call.
func (r *replica) oneWay() error {
	beat := r.beat.Load()
	if beat == nil || time.Since(beat.at) > leaderSilence {
		return nil
	}
	if m, ok := r.g.membership().byRun(beat.from); ok && r.g.peers.unreached(m.Addr, beat.at) {
		return fmt.Errorf("it hears its leader, but cannot call %s at %s; check its firewall, routes and MTU", m.Name, m.Addr)
	}
	return nil
}

// reachesMost reports whether this node can call a majority of the voting runs.
func (g *Group) reachesMost(members membership) bool {
	return len(slices.DeleteFunc(members.voters(), g.peers.lost)) >= quorum(len(members.voters()))
}

// hindrance says what keeps this node from its part in the group, if it knows. r is nil while its run waits.
func (g *Group) hindrance(r *replica) error {
	if err := g.cfg.Stalled(); err != nil || r == nil {
		return err
	}
	if g.choked.Load() { // It can store nothing, so its hosts are better off at another site.
		return errChoked
	}
	if verdict := g.peers.impairment(g.cfg.Self.Name); verdict.aside {
		return errors.New(verdict.why)
	}
	return r.oneWay()
}

// unreachedMembers returns the members that this node cannot call.
func (g *Group) unreachedMembers(members membership) (names []string) {
	for _, m := range members.Members {
		if g.peers.unreached(m.Addr, time.Now()) {
			names = append(names, m.Name)
		}
	}
	return names
}

// Unreached returns the members that are Up, and that m says it cannot call although it is Up too.
func (g *Group) Unreached(m Member) []string { return g.bothUp(m, g.peers.heard()[m.Name].Unreached) }

// Lossy is Unreached for the members to which m keeps losing packets.
func (g *Group) Lossy(m Member) []string { return g.bothUp(m, g.peers.heard()[m.Name].Lossy) }

func (g *Group) bothUp(m Member, names []string) []string {
	if !g.up(m) {
		return nil
	}
	members := g.membership()
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		other, known := members.byName(name)
		return !known || !g.up(other)
	})
}

// InReach returns the addresses of the other nodes that answer, whether or not this one knows them as members.
func (g *Group) InReach() (addrs []string) {
	for name, h := range g.peers.heard() {
		if name != g.cfg.Self.Name {
			addrs = append(addrs, h.Addr)
		}
	}
	return addrs
}

// Silent reports whether a probe of m has gone unanswered. Unlike one that refuses connections, it may end none of its own.
func (g *Group) Silent(m Member) bool {
	g.peers.mu.RLock()
	defer g.peers.mu.RUnlock()
	w := g.peers.watches[m.Addr]
	return w != nil && w.late()
}
