package consensus

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"
)

// This model plays every short history of a site against the real planEpoch and membership.apply. A step is a commit, a change
// of the membership, or a cold start that gets any part of its way. One disk may once come back empty, or as any copy of itself.
// No cold start may lack a commit, and no two epochs may commit apart.
//
// Where knowing more only lets more cold starts go ahead, nodes know the most that they can: they have
// applied all that is committed, and hold the endings of their runs. Raft itself is taken on trust.

var deeper = flag.Int("deeper", 0, "add so many steps to the histories of the cold start's model")

// nodeSet has a bit for each node.
type nodeSet uint8

func (s nodeSet) has(i int) bool { return s>>i&1 == 1 }
func (s nodeSet) size() int      { return bits.OnesCount8(uint8(s)) }

func (s nodeSet) all(yield func(int) bool) {
	for i := 0; i < 8 && (!s.has(i) || yield(i)); {
		i++
	}
}

func (s nodeSet) String() (names string) {
	for i := range s.all {
		names += modelName(i)
	}
	return names
}

func modelName(i int) string { return "abcdefg"[i : i+1] }

// modelEntry is the end of a log.
type modelEntry struct {
	id      entryID
	before  *modelEntry
	members *membership
	// earlier is the membership before the last change in this epoch, by which a leader that lags may still count.
	earlier *membership
}

func (e *modelEntry) next() entryID { return entryID{e.id.Term | 1, e.id.Index + 2} }

func (e *modelEntry) holds(other *modelEntry) bool {
	for e != nil && e != other {
		e = e.before
	}
	return e != nil
}

type modelDisk struct {
	id      uint64
	log     *modelEntry
	founded *modelEntry // which it has applied on its own authority
	pledges []pledged
	before  *modelDisk
}

type modelNode struct {
	disk    *modelDisk
	run     uint64
	epoch   epoch // zero while it waits
	endings []ending
}

// modelSite is a value, so a step changes only its own copy.
type modelSite struct {
	everyone  nodeSet
	nodes     [7]modelNode
	tips      [10]*modelEntry // the leaders' logs, by the step that founded their epoch
	committed *modelEntry
	runs      uint64
	diskLost  bool
	// A node is in alike if no step has told it from the one before it.
	alike   nodeSet
	history [10]func() string
	// cost counts the steps, and each cold start twice, since it can go so many ways.
	steps, cost int
}

// subsets yields one of each kind among the subsets of from that have least to most nodes.
func (w *modelSite) subsets(from nodeSet, least, most int) (found []nodeSet) {
	for s := from; s > 0; s = (s - 1) & from {
		if n := s.size(); n >= least && n <= most && s&w.alike&^(s<<1) == 0 {
			found = append(found, s)
		}
	}
	return found
}

func (w modelSite) choosing(s nodeSet) modelSite {
	w.alike &^= s ^ s<<1
	return w
}

func (w *modelSite) write(i int, change func(*modelDisk)) {
	d := *w.nodes[i].disk
	d.before = w.nodes[i].disk
	change(&d)
	w.nodes[i].disk = &d
}

func (w *modelSite) restart(i int) {
	n := &w.nodes[i]
	if n.epoch != 0 && n.disk.log != nil {
		n.endings = append(slices.Clip(n.endings), ending{n.run, n.disk.log.id})
	}
	w.runs++
	n.run, n.epoch = w.runs, 0
}

// running returns those of the members whose runs are in an epoch.
func (w *modelSite) running(members []Member, e epoch) (s nodeSet) {
	for _, m := range members {
		if i := m.Name[0] - 'a'; w.nodes[i].run == m.Run && w.nodes[i].epoch == e {
			s |= 1 << i
		}
	}
	return s
}

type explorer struct {
	plan              func(coldStartState) (plan, string)
	depth             int
	plans, coldStarts int
	broken            string
}

func (x *explorer) fail(w modelSite, last string) {
	if x.broken == "" {
		for _, step := range w.history[:w.steps] {
			x.broken += step() + "; "
		}
		x.broken += last
	}
}

func (x *explorer) step(w modelSite, what func() string) {
	w.history[w.steps] = what
	w.steps, w.cost = w.steps+1, w.cost+1
	x.explore(w)
}

func (x *explorer) explore(w modelSite) {
	for _, heard := range w.subsets(w.everyone, quorum(w.everyone.size()), 7) {
		x.gather(w.choosing(heard), heard)
	}
	for slot, tip := range w.tips {
		if tip != nil && x.broken == "" {
			x.lead(w, slot)
		}
	}
}

// lead plays all that the leader of an epoch can do next.
func (x *explorer) lead(w modelSite, slot int) {
	tip := w.tips[slot]
	next := modelEntry{tip.next(), tip, tip.members, tip.earlier}
	if tip.earlier != nil {
		x.commit(w, slot, &next, tip.earlier, "a lagging leader's entry")
	}
	if tip.earlier != nil && tip != w.committed {
		return
	}
	x.commit(w, slot, &next, tip.members, "an entry")
	if w.cost == x.depth {
		return
	}
	if tip.members.Seats != seatsSettled {
		x.propose(w, slot, change{Op: opSettle}, "the settling")
	}
	for _, one := range w.subsets(w.everyone, 1, 1) {
		i := bits.TrailingZeros8(uint8(one))
		for _, kind := range []op{opJoin, opPromote, opDemote} {
			w, m, e := w.choosing(one), tip.members.Members[i], epochOf(tip.id.Term)
			if kind == opJoin {
				w.restart(i)
				w.nodes[i].epoch, m.Run, m.ID = e, w.nodes[i].run, w.nodes[i].disk.id
			} else if m.Voter == (kind == opPromote) || kind == opPromote && w.running([]Member{m}, e) == 0 {
				continue
			}
			x.propose(w, slot, change{Op: kind, Member: m, Noted: true}, []string{"the joining of ", "the promotion of ", "the demotion of "}[kind-opJoin]+m.Name)
		}
	}
}

// propose has a change of the membership committed, or reach only the leader's log.
func (x *explorer) propose(w modelSite, slot int, c change, what string) {
	tip := w.tips[slot]
	members, err := tip.members.apply(c, tip.next().Index)
	if err != nil {
		return
	}
	changed := &modelEntry{tip.next(), tip, &members, tip.members}
	x.commit(w, slot, changed, tip.members, what)
	for _, leader := range w.subsets(w.running(tip.members.voters(), epochOf(tip.id.Term)), 1, 1) {
		x.step(w.appending(slot, changed, leader), func() string { return fmt.Sprint(what, " reaches only ", leader) })
	}
}

func (w modelSite) appending(slot int, e *modelEntry, holders nodeSet) modelSite {
	w.tips[slot] = e
	for i := range holders.all {
		w.write(i, func(d *modelDisk) { d.log = e })
	}
	return w.choosing(holders)
}

// commit has an entry reach each least majority of the voters, or every node that runs.
func (x *explorer) commit(w modelSite, slot int, e *modelEntry, by *membership, what string) {
	needed := quorum(len(by.voters()))
	choices := w.subsets(w.running(by.voters(), epochOf(e.id.Term)), needed, needed)
	if len(choices) > 0 && !e.holds(w.committed) {
		x.fail(w, fmt.Sprint(choices[0], " commit in an epoch that lacks a commit"))
	}
	if len(choices) == 0 || w.cost == x.depth {
		return
	}
	if all := w.running(e.members.Members, epochOf(e.id.Term)) | choices[0]; all != choices[0] {
		choices = append(choices, all)
	}
	w.committed = e
	for _, holders := range choices {
		x.step(w.appending(slot, e, holders), func() string { return fmt.Sprint(holders, " commit ", what) })
	}
}

// gather has these nodes wait together, on their own disks or with one lost.
func (x *explorer) gather(w modelSite, heard nodeSet) {
	for i := range heard.all {
		w.restart(i)
	}
	x.elect(w, heard, nil, "")
	if w.diskLost {
		return
	}
	for _, one := range w.subsets(heard, 1, 1) {
		i := bits.TrailingZeros8(uint8(one))
		was, how := w.nodes[i], " empty"
		for d := (&modelDisk{id: 99, before: was.disk.before}); d != nil; d, how = d.before, " old" {
			w := w.choosing(one)
			w.diskLost, w.nodes[i].disk, w.nodes[i].endings = true, d, nil
			x.elect(w, heard, was.endings[max(0, len(was.endings)-1):], ", with "+modelName(i)+how+",")
		}
	}
}

// elect lets each node with the best log plan. The node that lost its disk has handed it an ending.
func (x *explorer) elect(w modelSite, heard nodeSet, handed []ending, fault string) {
	var best entryID
	var tied nodeSet
	for i := range heard.all {
		if log := w.nodes[i].disk.log; log != nil && log.id.compare(best) > 0 {
			best, tied = log.id, 1<<i
		} else if log != nil && log.id == best {
			tied |= 1 << i
		}
	}
	for _, one := range w.subsets(tied, 1, 1) {
		w, founder := w.choosing(one), bits.TrailingZeros8(uint8(one))
		sound := w.nodes[founder].disk.log.holds(w.committed)
		if sound && w.cost+2 > x.depth || x.broken != "" {
			return
		}
		w.nodes[founder].endings = slices.Concat(w.nodes[founder].endings, handed)
		x.plans++
		switch p, why := x.plan(w.seenBy(founder, heard)); {
		case why != "":
		case sound:
			x.coldStarts++
			x.found(w, founder, p, func() string { return fmt.Sprint(heard, fault, " pledge to ", one) })
		default:
			x.fail(w, fmt.Sprint(heard, fault, " restart the site on the log of ", one, ", which lacks a commit"))
		}
	}
}

func (w *modelSite) seenBy(founder int, heard nodeSet) coldStartState {
	own := w.nodes[founder].disk
	s := coldStartState{self: modelName(founder), heard: make(map[string]hello, 7), waited: time.Hour}
	for i := range heard.all {
		n := w.nodes[i]
		h := hello{Peer: Peer{modelName(i), modelName(i)}, Disk: n.disk.id, Run: n.run, Endings: n.endings}
		if n.disk.log != nil {
			h.Lineage, h.Last = 1, n.disk.log.id
		}
		if i != founder && h.Last == own.log.id {
			h.Last.Index-- // Entries are two apart. So any node can win a tie, whatever its name.
		}
		h.Pledges = slices.DeleteFunc(slices.Clone(n.disk.pledges), func(p pledged) bool { return p.Epoch <= epochOf(h.Last.Term) })
		s.heard[h.Name] = h
	}
	for e, last := own.log, new(membership); ; e, last = e.before, e.members {
		if e.members != last {
			s.memberships = slices.Insert(s.memberships, 0, *e.members)
		}
		if e == own.founded || w.committed.holds(e) {
			return s
		}
	}
}

// found plays a cold start up to the pledges, up to the founder's entry, and up to a commit. The random part of its epoch is low or high.
func (x *explorer) found(w modelSite, founder int, p plan, what func() string) {
	w.cost++
	generation, slot := p.epoch()>>randomBits, w.steps+1
	draws := []int{100 - slot}
	if slices.ContainsFunc(w.nodes[:], func(n modelNode) bool { return n.epoch>>randomBits == generation }) {
		draws = append(draws, 100+slot)
	}
	for _, draw := range draws {
		w, e := w, generation<<randomBits|epoch(draw)
		for _, h := range p.pledgers {
			i := int(h.Name[0] - 'a')
			if w.nodes[i].epoch = e; i != founder {
				w.write(i, func(d *modelDisk) { d.pledges = append(slices.Clip(d.pledges), pledged{e, p.pledgedRoster()}) })
			}
		}
		w = w.choosing(w.running(p.membership.voters(), e))
		x.step(w, what)
		log := w.nodes[founder].disk.log
		entry := &modelEntry{id: entryID{e.firstTerm(), log.id.Index + 2}, before: log, members: &p.membership}
		w.write(founder, func(d *modelDisk) { d.log, d.founded = entry, entry })
		w.tips[slot] = entry
		x.step(w, func() string { return what() + ", which founds" })
		first := &modelEntry{id: entry.next(), before: entry, members: entry.members}
		x.commit(w, slot, first, entry.members, "after "+what())
	}
}

// exploreSite plays the histories of a site in which all nodes have the same log.
func exploreSite(nodes, depth int, plan func(coldStartState) (plan, string)) *explorer {
	const first = epoch(1 << randomBits)
	members := &membership{Lineage: 1, Seats: seatsSettled, Members: make([]Member, nodes)}
	w := modelSite{everyone: 1<<nodes - 1, alike: 1<<nodes - 2, runs: 10}
	w.committed = &modelEntry{id: entryID{first.firstTerm() + 1, 10}, members: members}
	w.tips[0] = w.committed
	for i := range nodes {
		id := uint64(i + 1)
		members.Members[i] = Member{ID: id, Run: id, Name: modelName(i), Addr: modelName(i), Voter: i < members.wantedVoters()}
		w.nodes[i] = modelNode{disk: &modelDisk{id: id, log: w.committed}, run: id, epoch: first}
	}
	x := &explorer{plan: plan, depth: depth}
	x.explore(w.choosing(w.running(members.voters(), first)))
	return x
}

func TestNoShortHistoryLosesACommitInAColdStart(t *testing.T) {
	t.Parallel()
	for nodes, depth := range map[int]int{3: 4, 4: 3, 5: 3, 6: 2, 7: 2} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			x := exploreSite(nodes, depth+*deeper, planEpoch)
			t.Logf("%d steps and a cold start: %d plans, %d of which went ahead", x.depth, x.plans, x.coldStarts)
			if x.broken != "" || x.coldStarts == 0 {
				t.Errorf("after %d cold starts: %s", x.coldStarts, x.broken)
			}
		})
	}
}

func TestTheModelFindsWhatEachRuleOfTheColdStartPrevents(t *testing.T) {
	t.Parallel()
	eachHello := func(change func(*hello)) func(*coldStartState) {
		return func(s *coldStartState) {
			for name, h := range s.heard {
				change(&h)
				s.heard[name] = h
			}
		}
	}
	eachMembership := func(change func(*membership)) func(*coldStartState) {
		return func(s *coldStartState) {
			for i := range s.memberships {
				change(&s.memberships[i])
			}
		}
	}
	for name, c := range map[string]struct {
		nodes, depth int
		mislead      func(*coldStartState)
	}{
		"pledges are forgotten": {5, 4, eachHello(func(h *hello) { h.Pledges = nil })},
		"any log reaches an ending": {3, 1, eachHello(func(h *hello) {
			h.Endings = slices.Clone(h.Endings)
			for i := range h.Endings {
				h.Endings[i].Last = entryID{}
			}
		})},
		"the voters count as settled at once":        {5, 2, eachMembership(func(m *membership) { m.Seats = seatsSettled })},
		"two voters go without the one just demoted": {3, 2, eachMembership(func(m *membership) { m.Demoted = nil })},
	} {
		x := exploreSite(c.nodes, c.depth, func(s coldStartState) (plan, string) { c.mislead(&s); return planEpoch(s) })
		if t.Logf("if %s: %s", name, x.broken); !strings.Contains(x.broken, "lacks a commit") {
			t.Errorf("nothing is lost if %s", name)
		}
	}
}
