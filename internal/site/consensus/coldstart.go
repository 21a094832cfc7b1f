package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/site/statefile"
)

// stragglerWait is how long a cold start waits for members that don't vote. One
// of them may hold the best log, if the voters are all on old disks.
const stragglerWait = 2 * time.Second

// coldPatience is the same for voters that are not needed.
const coldPatience = 10 * time.Second

// coldStartState is what a waiting run knows when it has found no leader.
type coldStartState struct {
	self        string
	memberships []membership     // empty if self's log is
	heard       map[string]hello // by name, self included
	waited      time.Duration
	probeGap    time.Duration
	// patience is how long to wait for a voter that is not needed.
	patience time.Duration
	// successors are the addresses that a rebuild has given to other machines.
	successors []string
	// apart is Group.wentItsOwnWay, if set.
	apart func(hello) bool
	// copy is what self has found on its disks.
	copy *foundCopy
}

// plan is an epoch to found.
type plan struct {
	membership membership
	pledgers   []hello // every node in the membership that answers
	after      epoch   // the highest that any of them has seen
	forced     bool    // a node that may hold a better log is excused
	// from, if set, is the state on which the epoch is founded, in place of a log.
	from *statefile.Copy
	// resumed then has, by name, the IDs that nodes take back.
	resumed map[string]uint64
	// replaced, if there is no epoch to found, are the nodes that answer, and whose earlier disks are needed, or that are rivals.
	replaced []string
	// gather, if there is no epoch to found, says that all nodes are there to have their copies read together.
	gather bool
}

// planEpoch decides whether this node should found an epoch now. If not, it
// says what the site is waiting for.
func planEpoch(s coldStartState) (plan, string) {
	for _, name := range slices.Sorted(maps.Keys(s.heard)) {
		if s.heard[name].Stage.Led {
			return plan{}, "waiting to reach the leader that " + name + " has"
		}
	}
	if len(s.memberships) == 0 {
		return s.planFormation()
	}
	return s.planColdStart()
}

func (s coldStartState) planColdStart() (plan, string) {
	needsKit := s.needsKit()
	excused, flag := excusedBy(s.heard, needsKit), ""
	if needsKit {
		flag = " --kit KIT"
	}
	latest := s.memberships[len(s.memberships)-1]
	var needed, awaited, running []string
	for _, members := range s.inForce() {
		needed = append(needed, s.missingVoters(members)...)
		if !s.endingsSuffice(members) { // They would matter if several disks were old.
			awaited = append(awaited, s.silentVoters(members)...)
		}
		for _, m := range members.voters() {
			if s.heard[m.Name].Stage.Running {
				running = append(running, m.Name)
			}
		}
	}
	// With most of the site out of reach, these may be old disks on one side of a
	// partition, and the site alive on the other.
	var absent []string
	waiting := 1
	for _, m := range latest.Members {
		if h, ok := s.heard[m.Name]; !ok && !slices.Contains(excused, m.Name) {
			absent = append(absent, m.Name)
		} else if ok && !h.Stage.Running && m.Name != s.self {
			waiting++
		}
	}
	if len(absent) >= waiting {
		needed = append(needed, absent...)
	}
	forced := len(needed) > 0
	unexcused := func(names []string) []string {
		return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(excused, name) })
	}
	needed, awaited = unexcused(needed), unexcused(awaited)
	replaced := slices.DeleteFunc(distinct(needed), func(name string) bool { return s.heard[name].Name == "" })
	best := s.best(latest.Lineage)
	rivals := latest.rivals(s.heard, excused, func(h hello) bool { return best.Name == s.self && s.apart != nil && s.apart(h) })
	behind, seeking := s.behindCopies(best)
	switch {
	case len(rivals) > 0:
		return plan{replaced: slices.Concat(rivals, replaced)}, fmt.Sprintf("%s; otherwise run: meshvault node recover --without %s%s",
			latest.twoHistories(s.heard, rivals), strings.Join(distinct(slices.Concat(rivals, needed)), ","), flag)
	case behind != "" && len(distinct(needed)) == len(replaced): // Otherwise a silent node may have the log that the copy was made from.
		return plan{}, behind
	case len(needed) > 0:
		return plan{replaced: replaced}, fmt.Sprintf("the site has no leader, and its last commits may be only on the disk of %s; "+
			"bring that back, or if it is gone for good, run: meshvault node recover --without %s%s",
			listOf(needed), strings.Join(distinct(needed), ","), flag)
	case len(running) > 0:
		return plan{}, "waiting for " + listOf(running) + " to elect a leader or to compare logs"
	case best.Name != s.self:
		return plan{}, "waiting for " + best.Name + ", which has the best log, to restart the site" + best.says()
	case len(seeking) > 0 && (forced || s.waited < s.patience): // A disk that hangs must not stop an ordinary start.
		return plan{}, "waiting for " + listOf(seeking) + " to look for a later state of the site on the disks"
	case s.waited >= s.patience:
	case len(awaited) > 0:
		return plan{}, "waiting a few seconds for " + listOf(awaited) + ", before the site restarts with the voters that it has"
	case len(absent) > 0 && s.waited < stragglerWait:
		return plan{}, "waiting a moment for " + listOf(absent)
	}
	p := s.staff(latest)
	p.forced = forced
	return p, ""
}

// needsKit reports whether the operator who asks to go on without some nodes may have been revoked unseen.
func (s coldStartState) needsKit() bool { return s.lacksMostVoters() || s.revoking() }

// revoking reports whether a node has a revocation that it can't apply until the site runs.
func (s coldStartState) revoking() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.heard)), func(h hello) bool { return h.Revoking })
}

// lacksMostVoters reports whether the voters that are missing could have committed something alone.
func (s coldStartState) lacksMostVoters() bool {
	return slices.ContainsFunc(s.inForce(), func(members membership) bool { return len(s.missingVoters(members)) >= quorum(len(members.voters())) })
}

// best returns the node with the best log of a lineage.
func (s coldStartState) best(lineage uint64) hello {
	best, byApplied := s.heard[s.self], false
	for _, h := range s.heard {
		byApplied = byApplied || h.Lineage == lineage && h.Format >= appliedBreaksTies
	}
	for _, h := range s.heard {
		further := 0
		if byApplied {
			further = cmp.Compare(h.Applied.Index, best.Applied.Index)
		}
		if h.Lineage == lineage && cmp.Or(h.Last.compare(best.Last), further, strings.Compare(best.Name, h.Name)) > 0 {
			best = h
		}
	}
	return best
}

// inForce returns every membership under which something may have been committed that this node's log lacks.
func (s coldStartState) inForce() []membership {
	all, own := slices.Clone(s.memberships), s.heard[s.self]
	for _, h := range s.heard {
		for _, p := range h.Pledges {
			if p.Roster.Lineage == own.Lineage && p.Epoch > epochOf(s.best(own.Lineage).Last.Term) {
				all = append(all, p.Roster)
			}
		}
	}
	return all
}

// missingVoters returns the voters without whose logs a commit may be lost. One
// that is back on another disk, or as one of the site's new machines, has no log to give,
// and that is no loss as long as every majority includes a voter that has.
func (s coldStartState) missingVoters(members membership) []string {
	voters := members.voters()
	silent := s.silentVoters(members)
	var replaced []string
	for _, m := range voters {
		if h, ok := s.heard[m.Name]; ok && h.Disk != m.ID || !ok && slices.Contains(s.successors, m.Addr) {
			replaced = append(replaced, m.Name)
		}
	}
	// Of the disks that answer and have a commit, one may be an old copy.
	copies := members.leastCopies()
	if s.hasDemoted(members) {
		copies = quorum(len(voters))
	}
	if len(silent)+len(replaced)+1 < copies || s.endingsSuffice(members) {
		return nil
	}
	if d := members.Demoted; copies < 2 && d != nil && members.Seats == seatsChanged { // It may have the only other copy.
		return append(silent, d.Name)
	}
	if len(silent)+len(replaced) >= quorum(len(voters)) {
		return append(silent, replaced...)
	}
	return silent
}

// hasDemoted reports whether the member that last lost its vote waits here, on the disk that it had then. With the voters, it makes
// up all that a leader can have counted, and no leader had fewer than those. So a commit is on as many of them as a majority of the voters is.
func (s coldStartState) hasDemoted(members membership) bool {
	if members.Demoted == nil {
		return false
	}
	h, answers := s.heard[members.Demoted.Name]
	_, stays := s.memberships[len(s.memberships)-1].byName(h.Name)
	return answers && stays && h.Disk == members.Demoted.Disk && !h.Stage.Running
}

// leastCopies is how many of the voters have each commit. Until they are settled, its leader may have had one voter more or fewer.
func (r membership) leastCopies() int {
	if r.Seats == seatsSettled {
		return quorum(len(r.voters()))
	}
	return (len(r.voters()) + 1) / 2
}

// endingsSuffice reports whether a majority answers, and endings show that the best log has every commit.
func (s coldStartState) endingsSuffice(members membership) bool {
	voters, unknown := members.voters(), 0
	for _, m := range voters {
		if !s.accountsFor(m.Run, members.Lineage) {
			unknown++
		}
	}
	return unknown < members.leastCopies() && len(voters)-len(s.silentVoters(members)) >= quorum(len(voters))
}

func (s coldStartState) silentVoters(members membership) (names []string) {
	for _, m := range members.voters() {
		if _, ok := s.heard[m.Name]; !ok && !slices.Contains(s.successors, m.Addr) {
			names = append(names, m.Name)
		}
	}
	return names
}

// accountsFor reports whether a node that will pledge knows the best log to hold all that a run has acknowledged.
func (s coldStartState) accountsFor(run, lineage uint64) bool {
	for _, m := range s.memberships[len(s.memberships)-1].Members {
		if h := s.heard[m.Name]; !h.Stage.Running && slices.ContainsFunc(h.Endings, func(e ending) bool {
			return e.Run == run && e.Last.compare(s.best(lineage).Last) <= 0
		}) {
			return true
		}
	}
	return false
}

// needsNoSilentVoter reports whether a cold start could go ahead, if the nodes that answer ended their runs now.
func needsNoSilentVoter(self string, members membership, heard map[string]hello, successors []string) bool {
	s := coldStartState{self: self, memberships: []membership{members}, heard: map[string]hello{}, successors: successors}
	for name, h := range heard {
		if h.Stage.Running {
			h.Stage, h.Endings = stage{}, append(slices.Clip(h.Endings), ending{h.Run, h.Last})
		}
		s.heard[name] = h
	}
	return len(s.missingVoters(members)) == 0
}

// staff returns the plan in which the members that are waiting take part, with
// their present disks and runs. Only they vote, those that voted before first.
func (s coldStartState) staff(members membership) plan {
	p := plan{membership: members}
	p.membership.Seats, p.membership.Demoted = seatsSettled, nil
	rank := func(m Member) int {
		switch {
		case m.Name == s.self:
			return 0
		case m.Draining:
			return 3
		case m.Voter:
			return 1
		}
		return 2
	}
	if _, ok := members.byName(s.self); !ok {
		members = members.with(Member{Name: s.self})
	}
	ranked := slices.Clone(members.Members)
	slices.SortStableFunc(ranked, func(a, b Member) int { return rank(a) - rank(b) })
	for _, old := range ranked {
		m := old
		m.Voter = false
		if h, ok := s.heard[m.Name]; ok && !h.Stage.Running {
			m = h.member().succeeding(old)
			m.Voter, m.Joined = len(p.pledgers) < members.wantedVoters(), s.heard[s.self].Last.Index+1
			p.pledgers = append(p.pledgers, h)
			p.after = max(p.after, epochOf(h.Last.Term))
			for _, pledge := range h.Pledges {
				p.after = max(p.after, pledge.Epoch)
			}
		}
		p.membership = p.membership.ousting(m).with(m)
	}
	return p
}

func excusedBy(heard map[string]hello, needsKit bool) []string {
	var names []string
	for _, h := range heard {
		if !needsKit || !h.Kitless {
			names = append(names, h.Excused...)
		}
	}
	return names
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
func listOf(names []string) string     { return strings.Join(distinct(names), ", ") }
