package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// voterAbsence is how long a voter may be down before a learner takes its place.
	voterAbsence = 5 * time.Second
	// goneFactor is how many times longer it keeps its vote if none can.
	goneFactor = 3
	// promotionLag is how many entries a learner may be behind and still be promoted.
	promotionLag = 1024
)

// fitness ranks members as voters, best first.
type fitness int

const (
	fit      fitness = iota
	lagging          // behind, or down for a moment
	draining         // and caught up
	absent           // down for long, or impaired
	gone             // down for longer still
)

// keepVoters has the leader keep the wanted number of voters, on fit nodes.
func (g *Group) keepVoters(r *replica) {
	g.WhileLeader(r.ctx, func(ctx context.Context) {
		var absent map[uint64]bool
		for ctx.Err() == nil {
			absent = g.noteAbsences(ctx, absent)
			members := g.membership()
			ranks := g.rank(r, members)
			switch c, ok := nextVoterChange(members, ranks, r.id); {
			case !g.reachesMost(members):
				// Its probes are then no guide: it keeps its majority, so some of those that seem gone are not.
			case !ok && members.Seats == seatsChanged:
				_ = g.change(ctx, change{Op: opSettle}) // The next turn tries again.
			case !ok:
			case c.Member.Run == r.id:
				r.handOver(members, ranks)
			case g.change(ctx, c) == nil:
				g.cfg.Log.Info("the voters changed", "node", c.Member.Name, "votes", c.Op == opPromote)
				continue
			}
			pause, woke := g.activity.pause(tick, idleProbe)
			wait.Nap(ctx, pause, woke)
		}
	})
}

// rank returns each member's fitness, by run.
func (g *Group) rank(r *replica, members membership) map[uint64]fitness {
	match := map[uint64]Position{}
	r.do(func() {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if p.State == tracker.StateReplicate {
				match[id] = p.Match
			}
		})
	})
	applied, patience := g.Applied(), cmp.Or(g.cfg.VoterAbsence, voterAbsence)
	ranks := map[uint64]fitness{}
	for _, m := range members.Members {
		switch absence := g.peers.absence(m.Addr); {
		case absence > goneFactor*patience:
			ranks[m.Run] = gone
		case absence > patience:
			ranks[m.Run] = absent
		case g.Impaired(m) != "":
			ranks[m.Run] = absent
		case g.peers.lost(m) || match[m.Run] < m.Joined || match[m.Run]+promotionLag < applied:
			ranks[m.Run] = lagging
		case m.Draining:
			ranks[m.Run] = draining
		default:
			ranks[m.Run] = fit
		}
	}
	return ranks
}

// nextVoterChange returns the next step towards the wanted voters. A voter is
// replaced by promoting its successor first, so there are never too few. Votes are
// spread evenly over racks or machines.
//
// One that is gone and has no successor loses its vote all the same, if that
// leaves a majority the same size. The others are each needed for every commit
// either way, and a cold start then knows that it need not wait for this one.
func nextVoterChange(members membership, ranks map[uint64]fitness, leader uint64) (change, bool) {
	voters := members.voters()
	layout, votes := LayoutOf(members.Members), map[string]int{}
	for _, m := range voters {
		votes[layout.Domain(m.Place())]++
	}
	crowd := func(m Member) int { return votes[layout.Domain(m.Place())] }
	follows := func(m Member) int {
		if m.Run == leader {
			return 0
		}
		return 1
	}
	worst := slices.MaxFunc(voters, func(a, b Member) int {
		return cmp.Or(int(ranks[a.Run]-ranks[b.Run]), crowd(a)-crowd(b), follows(a)-follows(b))
	})
	learner := func(f fitness) (change, bool) {
		learners := slices.DeleteFunc(slices.Clone(members.Members), func(m Member) bool { return m.Voter || ranks[m.Run] != f })
		if len(learners) == 0 {
			return change{}, false
		}
		return change{Op: opPromote, Member: slices.MinFunc(learners, func(a, b Member) int { return crowd(a) - crowd(b) })}, true
	}
	wanted := members.wantedVoters()
	switch c, ok := learner(fit); {
	case len(voters) > wanted:
		return change{Op: opDemote, Member: worst, Noted: true}, true
	case ok && (len(voters) < wanted || ranks[worst.Run] >= draining || ranks[worst.Run] == fit && crowd(c.Member)+1 < crowd(worst)):
		return c, true
	}
	if c, ok := learner(draining); ok && (len(voters) < wanted || ranks[worst.Run] >= absent) {
		return c, true
	}
	return change{Op: opDemote, Member: worst, Noted: true}, ranks[worst.Run] == gone && len(voters) > 2 && quorum(len(voters)-1) == quorum(len(voters))
}

// handOver passes the leadership to a fit voter, if there is one.
func (r *replica) handOver(members membership, ranks map[uint64]fitness) {
	if transferee, ok := members.find(func(m Member) bool { return m.Voter && m.Run != r.id && ranks[m.Run] == fit }); ok {
		r.do(func() { r.raft.TransferLeader(transferee.Run) })
	}
}
