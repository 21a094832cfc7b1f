package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// exemptionLife is how long an operator's word holds. A recovery that hasn't
// happened by then must be asked for again, so that it never fires by surprise.
const exemptionLife = time.Minute

// exemption names the nodes that a cold start may go without.
type exemption struct {
	names []string
	given time.Time
	// kitless is as in hello.
	kitless bool
}

func (e *exemption) current() (names []string, kitless bool) {
	if e == nil || time.Since(e.given) > exemptionLife {
		return nil, false
	}
	return e.names, e.kitless
}

// Removed returns the names that may not join.
func (g *Group) Removed() []string { return slices.Clone(g.membership().Removed) }

// Recover restarts a site that is waiting for nodes whose disks are gone for
// good, and returns once this node is ready. Commits that only those disks held
// are lost. The nodes stay members, and join again if they come back. On a site
// that has a leader, it does nothing.
func (g *Group) Recover(ctx context.Context, names []string) error {
	return g.excuse(ctx, names, false)
}

// RecoverWithoutKit is Recover for an operator who has only a credential. It refuses if that may have been revoked unseen.
func (g *Group) RecoverWithoutKit(ctx context.Context, names []string) error {
	return g.excuse(ctx, names, true)
}

func (g *Group) excuse(ctx context.Context, names []string, kitless bool) error {
	heard := g.peers.heard()
	var replaced []string
	for _, h := range heard {
		if h.Stage.Led {
			return nil
		}
		replaced = append(replaced, h.Replaced...)
	}
	members := g.membership()
	if r := g.current.Load(); r.replica.Load() == nil {
		members = r.latest()
	}
	if found := g.copy.Load(); len(members.Members) == 0 && found != nil && found.Copy != nil && allEmpty(heard) {
		members = found.members
	}
	if len(members.Members) == 0 {
		return rpc.Errorf(rpc.Unavailable, "node %s is empty, so the site cannot be recovered from it", g.cfg.Self.Name)
	}
	for _, name := range names {
		m, known := members.byName(name)
		if !known && !slices.Contains(members.Removed, name) {
			return rpc.Errorf(rpc.Invalid, "the site has no node named %q", name)
		}
		if known && heard[name].Disk == m.ID && !slices.Contains(replaced, name) {
			return rpc.Errorf(rpc.Conflict, "node %s is running on its own disk; name only nodes that are gone", name)
		}
	}
	if slices.Contains(names, g.cfg.Self.Name) && slices.Contains(replaced, g.cfg.Self.Name) && !slices.Contains(heard[g.cfg.Self.Name].Replaced, g.cfg.Self.Name) {
		// It may have to start again empty, and would then forget the operator's word.
		return rpc.Errorf(rpc.Unavailable, "the disk of node %s is to be given up, so the site cannot be recovered from it", g.cfg.Self.Name)
	}
	site := coldStartState{self: g.cfg.Self.Name, memberships: []membership{members}, heard: heard, successors: g.peers.successors()}
	if kitless && site.needsKit() {
		why := "the site stopped just after a revocation"
		if site.lacksMostVoters() {
			why = "most of the site's voters are missing"
		}
		return rpc.Errorf(rpc.Denied, "%s, so node %s cannot tell whether your credential has been revoked; "+
			"bring the missing nodes back, or repeat the command with --kit KIT", why, g.cfg.Self.Name)
	}
	g.cfg.Log.Warn("an operator asked to restart the site without some nodes", "nodes", names)
	g.excused.Store(&exemption{slices.Clone(names), time.Now(), kitless})
	defer g.excused.Store(nil)
	if _, err := g.Barrier(ctx); err != nil {
		return rpc.Errorf(rpc.Conflict, "the site has not restarted: %s", g.Blocked())
	}
	return nil
}

// Drain marks a member as leaving, or no longer so. It then votes only if no
// other node can, and the store moves its data away.
func (g *Group) Drain(ctx context.Context, name string, draining bool) error {
	return g.DrainLeaving(ctx, name, draining, 0)
}

// DrainLeaving is Drain that refuses to leave fewer than least members in service, whatever else is being drained.
func (g *Group) DrainLeaving(ctx context.Context, name string, draining bool, least int) error {
	return g.Decide(ctx, func(ctx context.Context) error {
		return g.change(ctx, change{Op: opDrain, Member: Member{Name: name, Draining: draining}, Least: least})
	})
}

// Remove takes a member out of the site, and bars its name until Allow. It
// refuses if the voters that remain could not elect a leader.
func (g *Group) Remove(ctx context.Context, name string) error { return g.RemoveLeaving(ctx, name, 0) }

// RemoveLeaving is Remove that also refuses to leave fewer than least members, whatever else is being removed.
func (g *Group) RemoveLeaving(ctx context.Context, name string, least int) error {
	return g.remove(ctx, change{Op: opRemove, Member: Member{Name: name}, Least: least})
}

// Bar is RemoveLeaving for a node that may have yet to join.
func (g *Group) Bar(ctx context.Context, name string, least int) error {
	return g.remove(ctx, change{Op: opRemove, Member: Member{Name: name}, Least: least, Unjoined: true})
}

func (g *Group) remove(ctx context.Context, c change) error {
	name := c.Member.Name
	return g.Decide(ctx, func(ctx context.Context) error {
		if voters := g.membership().without(name).voters(); g.countUp(voters) < quorum(len(voters)) {
			return rpc.Errorf(rpc.Conflict, "without %s, too few of the site's voters would be up; bring the others back first", name)
		}
		return g.change(ctx, c)
	})
}

// Allow lets a name that was removed join again, and so too a machine at that address that was replaced.
func (g *Group) Allow(ctx context.Context, name, addr string) error {
	return g.allow(ctx, Member{Name: name, Addr: addr})
}

// AllowReplacement is Allow for a machine that is to take a member's place. A drain of that member ends when it does.
func (g *Group) AllowReplacement(ctx context.Context, name, addr string) error {
	return g.allow(ctx, Member{Name: name, Addr: addr, ToBeReplaced: true})
}

func (g *Group) allow(ctx context.Context, m Member) error {
	return g.Decide(ctx, func(ctx context.Context) error { return g.change(ctx, change{Op: opAllow, Member: m}) })
}

func (g *Group) countUp(members []Member) int {
	up := 0
	for _, m := range members {
		if g.up(m) {
			up++
		}
	}
	return up
}

// Margin returns how many more voters can stop before the site has no majority,
// and whether it has all the voters that it should, all of them up. One that cannot call all the others does not count.
func (g *Group) Margin() (margin int, full bool) {
	members := g.membership()
	voters := members.voters()
	up := g.countUp(slices.DeleteFunc(slices.Clone(voters), func(m Member) bool {
		unreached := g.Unreached(m)
		return slices.ContainsFunc(voters, func(other Member) bool { return slices.Contains(unreached, other.Name) })
	}))
	return up - quorum(len(voters)), up == len(voters) && up >= members.wantedVoters()
}

// Progress returns the position that a member had applied when it last answered,
// and whether it answers now, which it may do before it is Up.
func (g *Group) Progress(m Member) (applied Position, answers bool) {
	if m.Name == g.cfg.Self.Name {
		return g.Applied(), true
	}
	h, ok := g.peers.at(m.Addr)
	return h.Applied.Index, ok
}

// Whereabouts returns the address at which a member runs on its own disk. The site
// records a new one only once it has restarted.
func (g *Group) Whereabouts(m Member) string {
	if h, heard := g.peers.heard()[m.Name]; heard && h.Disk == m.ID {
		return h.Addr
	}
	return m.Addr
}

// LeaderElsewhere returns the address of another node that says it leads. This
// node may not have joined it yet.
func (g *Group) LeaderElsewhere() (addr string, ok bool) {
	h, ok := leaderAmong(g.peers.heard())
	return h.Addr, ok && h.Name != g.cfg.Self.Name
}

// Resign passes the leadership on, if this node has it, so that stopping the
// node costs no election timeout. It returns when that is done or ctx ends.
func (g *Group) Resign(ctx context.Context) { g.ResignTo(ctx, g.Members()) }

// ResignTo is Resign, with a choice of candidates. It does nothing if none is a fit voter.
func (g *Group) ResignTo(ctx context.Context, candidates []Member) {
	r := g.replica()
	if margin, _ := g.Margin(); r == nil || r.termLed.Load() == 0 || margin < 1 {
		return
	}
	members := g.membership()
	r.handOver(membership{Members: candidates}, g.rank(r, members))
	_ = g.await(ctx, &g.role, func() bool { return r.leader() != r.id && r.leader() != 0 }) // An election will do instead.
}
