package consensus

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// enrolPatience is how long a run that has been admitted waits to hear from a
	// leader before it starts over. It doubles each time, for the sake of slow disks.
	enrolPatience = 3 * time.Second
	// A node without a leader says why after complainAfter, and repeats it.
	complainAfter = 3 * time.Second
	complainEvery = 30 * time.Second
)

// run is one life of the member. It waits, with its log frozen, until it is
// admitted to an epoch. It never enters another: it ends, and a new run starts.
type run struct {
	id      uint64
	started time.Time
	// memberships are the last membership that was surely committed, and the later ones in the log,
	// when the run started. Any of them may be the one in force.
	memberships []membership
	// revoking says that the unapplied part then had a command that Revokes.
	revoking bool
	replica  atomic.Pointer[replica] // nil while waiting
}

func (g *Group) newRun() *run {
	must(g.disk.fs.RemoveAll(g.disk.incomingDir()))
	brief, cancel := context.WithTimeout(g.ctx, maxLag) // The site may be waiting to compare logs with this one.
	defer cancel()
	g.state.apply(brief, surelyCommitted(g.unapplied()))
	r := &run{id: randomID(), started: time.Now()}
	members := g.membership()
	if len(members.Members) > 0 {
		r.memberships = append(r.memberships, members)
	}
	rest := g.unapplied()
	committed := len(surelyCommitted(rest))
	for i, entry := range rest {
		r.revoking = r.revoking || g.revokes(entry)
		if entry.GetType() == pb.EntryConfChange {
			members = members.after(entry)
			if i < committed {
				r.memberships = nil
			}
			r.memberships = append(r.memberships, members)
		}
	}
	return r
}

// after returns the membership that an unapplied entry will leave.
func (r membership) after(entry *pb.Entry) membership {
	if entry.GetType() == pb.EntryConfChange {
		e, err := openEnvelope(entry)
		must(err)
		if e.coversTerm(entry.GetTerm()) {
			r, _ = r.apply(kv.Decode[change](e.body), entry.GetIndex()) // A refusal changes nothing.
		}
	}
	return r
}

func (g *Group) revokes(entry *pb.Entry) bool {
	if len(entry.GetData()) == 0 {
		return false
	}
	e, err := openEnvelope(entry)
	return err == nil && g.state.commands[e.kind] != nil && g.state.commands[e.kind].revokes()
}

// surelyCommitted returns those of a log's entries that its changes of the membership show to be committed.
// A leader proposes a change only once it has applied the one before. A founder gives no such proof.
// A run passes over the memberships before theirs, so that a cold start asks for no voters whose time is long past.
func surelyCommitted(entries []*pb.Entry) []*pb.Entry {
	committed, previous := 0, 0
	for i, entry := range entries {
		if entry.GetType() == pb.EntryConfChange {
			if !isFounding(idOf(entry)) {
				committed = previous
			}
			previous = i + 1
		}
	}
	return entries[:committed]
}

// latest returns the last membership in the run's log.
func (r *run) latest() membership {
	if len(r.memberships) == 0 {
		return membership{}
	}
	return r.memberships[len(r.memberships)-1]
}

func (g *Group) unapplied() []*pb.Entry {
	entries, err := g.entries.Entries(g.Applied()+1, g.entries.lastID().Index+1, math.MaxUint64)
	must(err)
	return entries
}

func (g *Group) hello() hello {
	run := g.current.Load()
	head := g.state.head.Load()
	h := hello{
		Peer: g.cfg.Self, Rack: g.cfg.Rack, Disk: g.disk.id.Load(), Run: run.id, Lineage: run.latest().Lineage,
		Last: g.entries.lastID(), Applied: head.applied, Latest: g.cfg.Latest, Format: head.format, Stopping: g.cfg.Mux.Stopping(),
		Checksum: g.sums.current(), Outvoted: g.sums.outvoted.Load(), Installation: g.cfg.Installation,
	}
	h.Shaky, h.Diskless = g.peers.shaky(), g.peers.diskless.Load()
	h.Suspects, h.Lossy = g.peers.suspects()
	h.Syncing, h.Waking = g.entries.syncs.read(), g.wakes.read()
	h.Excused, h.Kitless = g.excused.Load().current()
	if err := g.hindrance(run.replica.Load()); err != nil {
		h.Stalled = err.Error()
	}
	if r := run.replica.Load(); r != nil {
		h.Lineage = head.membership.Lineage
		h.Stage = stage{Running: true, Led: r.leader() != 0, Ready: r.ready.Load(), Leads: r.termLed.Load() != 0, Lags: r.lags.Load(), Behind: r.behind.Load()}
		h.Unreached = g.unreachedMembers(head.membership)
	} else if len(run.memberships) == 0 {
		h.Expects = g.cfg.expects()
	}
	if !h.Stage.Running {
		g.describeCopy(&h, len(run.memberships) == 0)
	}
	h.Revoking = run.revoking && !h.Stage.Running
	if !h.Stage.Led {
		h.Endings, h.Pledges = g.endings.all(), g.openPledges()
	}
	if why := g.blocked.Load(); why != nil && !h.Stage.Running {
		h.Waits = *why
	}
	if names := g.replaced.Load(); names != nil && !h.Stage.Running {
		h.Replaced = *names
	}
	if leader, ok := g.Leader(); ok {
		h.Leader = leader.Addr
	}
	if h.Stage.Leads {
		h.Down = g.peers.down()
	}
	return h
}

// live steers the member through its runs, until it stops.
func (g *Group) live() {
	defer g.peers.workers.Wait()
	defer g.endRun()
	var announced hello
	var differed Position
	var complained time.Time
	patience := enrolPatience
	for g.ctx.Err() == nil {
		role, news := g.role.next(), g.peers.news.next()
		run := g.current.Load()
		g.peers.watch(g.ctx, g.addresses(run))
		if h := g.hello(); announced.differs(&h) {
			announced = h
			g.activity.stir()
			g.peers.announce()
		}

		r := run.replica.Load()
		_, enrolled := g.membership().byRun(run.id)
		switch {
		case r == nil:
			g.seekEpoch(run)
		case r.leader() != 0 && g.compareChecksums(&differed):
			g.sums.outvoted.Store(true)
			g.endRun()
		case r.leader() != 0:
			patience, complained = enrolPatience, time.Now().Add(complainAfter-complainEvery)
		case enrolled && g.groupIsDead(r):
			g.startOver()
		case !enrolled && r.silence() > patience:
			patience = min(2*patience, time.Minute)
			g.startOver()
		}
		if why := g.Blocked(); why != "" && time.Since(run.started) > complainAfter && time.Since(complained) > complainEvery {
			complained = time.Now()
			g.cfg.Log.Warn("this node cannot serve", "reason", why)
		}

		if r == nil || r.leader() == 0 {
			g.activity.stir()
		}
		pause, woke := g.activity.pause(tick, idleRest)
		select {
		case <-g.ctx.Done():
		case <-role:
		case <-news:
		case <-woke:
		case <-time.After(pause):
		}
	}
}

// addresses returns where the other nodes may be.
func (g *Group) addresses(r *run) map[string]bool {
	addrs := map[string]bool{}
	memberships := []membership{g.membership()}
	if !g.Ready() {
		memberships = append(memberships, r.memberships...)
		for _, p := range slices.Concat(g.cfg.Founders, expectedBy(g.cfg.Self.Name, g.peers.heard())) {
			addrs[p.Addr] = true
		}
	}
	for _, members := range memberships {
		for _, m := range members.Members {
			addrs[m.Addr] = true
		}
	}
	delete(addrs, g.cfg.Self.Addr)
	return addrs
}

// groupIsDead reports whether a run without a leader will never have one again:
// the site has gone on without it, or too many of the voting runs have ended. It is
// as good as dead if it waits for silent voters that a cold start does not need.
// A wrong yes costs no more than a restart.
func (g *Group) groupIsDead(r *replica) bool {
	if r.silence() < 2*g.peers.probeGap() {
		return false // What the probes say may be older than the membership.
	}
	heard := g.peers.heard()
	if leader, ok := leaderAmong(heard); ok {
		if r.silence() < leaderSilence {
			return false
		}
		reply, err := g.askToJoin(leader)
		return err == nil && reply.Epoch != r.epoch
	}
	voters, excused := g.membership().voters(), excusedBy(heard, false)
	left, silent := 0, 0
	for _, m := range voters {
		if h, answers := heard[m.Name]; h.Run == m.Run {
			left++
		} else if !answers && !slices.Contains(excused, m.Name) {
			silent++
		}
	}
	if left >= quorum(len(voters)) {
		return false
	}
	return left+silent < quorum(len(voters)) || r.silence() > g.cfg.ColdPatience && needsNoSilentVoter(g.cfg.Self.Name, g.membership(), heard, g.peers.successors())
}

func leaderAmong(heard map[string]hello) (hello, bool) {
	var leader hello
	for _, h := range heard {
		if h.Stage.Leads && h.Last.compare(leader.Last) > 0 {
			leader = h
		}
	}
	return leader, leader.Stage.Leads
}

// admit starts the replica of a run, if that run is still waiting, after prepare.
func (g *Group) admit(id uint64, e epoch, prepare func()) (*replica, error) {
	g.life.Lock()
	defer g.life.Unlock()
	run := g.current.Load()
	r := run.replica.Load()
	switch {
	case run.id != id || g.ctx.Err() != nil || r != nil && r.epoch != e:
		return nil, rpc.Errorf(rpc.Conflict, "node %s is no longer waiting", g.cfg.Self.Name)
	case r == nil:
		prepare()
		r = startReplica(g, id, e)
		r.do(func() {
			r.workers.Go(func() { g.keepVoters(r) })
			r.workers.Go(func() { g.WhileLeader(r.ctx, g.requestChecksums) })
		})
		run.replica.Store(r)
		g.role.fire()
	}
	return r, nil
}

func (g *Group) endRun() {
	g.life.Lock()
	defer g.life.Unlock()
	if r := g.replica(); r != nil {
		r.stop()
		g.endings.add(ending{r.id, g.entries.lastID()})
	}
	g.current.Store(g.newRun())
	g.role.fire()
}

func (g *Group) startOver() {
	g.cfg.Log.Info("this node's Raft group is gone; waiting to join or found the next")
	g.endRun()
}

// seekEpoch takes a waiting run into the epoch that has a leader, or founds one.
func (g *Group) seekEpoch(r *run) {
	heard := g.peers.heard()
	quarantined := dropQuarantined(g.cfg.Self.Name, heard)
	if g.stopIfTooOld(heard) {
		return
	}
	if err := g.refuseOlderEpoch(heard); err != nil {
		g.blocked.Store(new(err.Error()))
		return
	}
	if leader, ok := leaderAmong(heard); ok {
		reply, err := g.askToJoin(leader)
		if err != nil {
			g.blocked.Store(new("could not join " + leader.Name + ": " + err.Error()))
			wait.Sleep(g.ctx, minProbeGap)
		} else if reply.Epoch != 0 {
			_, _ = g.admit(r.id, reply.Epoch, func() {}) // A pledge may have come first.
		}
		return
	}
	maps.DeleteFunc(heard, func(name string, h hello) bool { return name != g.cfg.Self.Name && r.latest().ousts(h) })
	successors := g.peers.successors()
	plan, why := planEpoch(coldStartState{
		self: g.cfg.Self.Name, memberships: r.memberships, heard: heard, successors: successors, apart: g.wentItsOwnWay, copy: g.copy.Load(),
		waited: time.Since(r.started), probeGap: g.peers.probeGap(), patience: g.cfg.ColdPatience,
	})
	if why == "" && len(r.memberships) == 0 && plan.from == nil && g.cfg.WhyNotForm != nil {
		why = g.cfg.WhyNotForm()
	}
	if why != "" {
		why += leftBehind(successors) + keptApart(quarantined)
	}
	if plan.gather {
		g.gatherCopies(heard)
	}
	g.replaced.Store(&plan.replaced)
	g.blocked.Store(&why)
	if why == "" && g.yield(plan) {
		wait.Sleep(g.ctx, minProbeGap)
	} else if why == "" {
		if err := g.found(r, plan); err != nil {
			g.cfg.Log.Info("could not start the site yet", "error", err)
			wait.Sleep(g.ctx, minProbeGap)
		}
	}
}

// Stalled says why a member that runs cannot do its part, or returns "" if it knows of no reason.
func (g *Group) Stalled(m Member) string { return g.peers.heard()[m.Name].Stalled }

// outOfTouch says why this node cannot catch up with its site, or returns "" if it is ready and has a leader.
func (g *Group) outOfTouch() string {
	r := g.replica()
	switch stalled := g.hindrance(r); {
	case stalled != nil:
		return stalled.Error()
	case g.entries.hangs():
		return "the disk with its data folder does not answer"
	case r == nil:
		if why := g.blocked.Load(); why != nil && *why != "" {
			return *why
		}
		return "starting"
	case r.leader() == 0:
		var down []string
		for _, m := range g.membership().voters() {
			if !g.up(m) && m.Run != r.id {
				down = append(down, m.Name)
			}
		}
		if len(down) == 0 {
			return "electing a leader"
		}
		return "no leader: a majority of the voters is needed, and this node is without " + listOf(down)
	case !r.ready.Load():
		return "catching up with the leader, or its disk is slow"
	}
	return ""
}
