package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// stragglerWait is how long a cold start waits for members that don't vote. One
// of them may hold the best log, if the voters are all on old disks.
const stragglerWait = 2 * time.Second

// coldStartState is what a waiting run knows when it has found no leader.
type coldStartState struct {
	self        string
	memberships []membership     // empty if self's log is
	heard       map[string]hello // by name, self included
	waited      time.Duration
	probeGap    time.Duration
}

// plan is an epoch to found.
type plan struct {
	membership membership
	pledgers   []hello // every node in the membership that answers
	after      epoch   // the highest that any of them has seen
	forced     bool    // a node that may hold a better log is excused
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
	excused := excusedBy(s.heard)
	latest := s.memberships[len(s.memberships)-1]
	var needed, running []string
	for _, members := range s.memberships {
		needed = append(needed, s.missingVoters(members)...)
		for _, m := range members.voters() {
			if s.heard[m.Name].Stage.Running {
				running = append(running, m.Name)
			}
		}
	}
	// With most of the site out of reach, these may be old disks on one side of a
	// partition, and the site alive on the other.
	var absent []string
	for _, m := range latest.Members {
		if _, ok := s.heard[m.Name]; !ok && !slices.Contains(excused, m.Name) {
			absent = append(absent, m.Name)
		}
	}
	p := s.staff(latest)
	if len(absent) >= len(p.pledgers) {
		needed = append(needed, absent...)
	}
	p.forced = len(needed) > 0
	needed = slices.DeleteFunc(needed, func(name string) bool { return slices.Contains(excused, name) })

	best := s.heard[s.self]
	for _, h := range s.heard {
		if h.Lineage == latest.Lineage && cmp.Or(h.Last.compare(best.Last), strings.Compare(best.Name, h.Name)) > 0 {
			best = h
		}
	}
	rivals := slices.DeleteFunc(s.rivals(latest), func(name string) bool { return slices.Contains(excused, name) })
	switch {
	case len(rivals) > 0:
		return plan{}, fmt.Sprintf("the disks of %s are from another life of the site, and may hold backups that this node's lacks; "+
			"to go on with this node's, run: meshvault node recover --without %s", listOf(rivals), strings.Join(distinct(slices.Concat(rivals, needed)), ","))
	case len(needed) > 0:
		return plan{}, fmt.Sprintf("the site has no leader, and its last commits may be only on the disk of %s; "+
			"bring that back, or if it is gone for good, run: meshvault node recover --without %s",
			listOf(needed), strings.Join(distinct(needed), ","))
	case len(running) > 0:
		return plan{}, "waiting for " + listOf(running) + " to elect a leader or to compare logs"
	case best.Name != s.self:
		return plan{}, "waiting for " + best.Name + ", which has the best log, to restart the site" + best.says()
	case len(absent) > 0 && s.waited < stragglerWait:
		return plan{}, "waiting a moment for " + listOf(absent)
	}
	return p, ""
}

// missingVoters returns the voters without whose logs a commit may be lost. One
// that is back on another disk has no log to give, and that is no loss as long as
// every majority includes a voter that has.
func (s coldStartState) missingVoters(members membership) []string {
	voters := members.voters()
	var silent, replaced []string
	for _, m := range voters {
		if h, ok := s.heard[m.Name]; !ok {
			silent = append(silent, m.Name)
		} else if h.Disk != m.ID {
			replaced = append(replaced, m.Name)
		}
	}
	if len(silent)+len(replaced) >= quorum(len(voters)) {
		return append(silent, replaced...)
	}
	return silent
}

// staff returns the plan in which the members that are waiting take part, with
// their present disks and runs. Only they vote, those that voted before first.
func (s coldStartState) staff(members membership) plan {
	p := plan{membership: members}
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
			m = h.member()
			m.Voter, m.Draining, m.Joined = len(p.pledgers) < members.wantedVoters(), old.Draining, s.heard[s.self].Last.Index+1
			p.pledgers = append(p.pledgers, h)
			p.after = max(p.after, epochOf(h.Last.Term))
		}
		p.membership = p.membership.with(m)
	}
	return p
}

func excusedBy(heard map[string]hello) []string {
	var names []string
	for _, h := range heard {
		names = append(names, h.Excused...)
	}
	return names
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
func listOf(names []string) string     { return strings.Join(distinct(names), ", ") }
