package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// expects returns the nodes that this one, while it is empty, takes its site to have.
func (c *Config) expects() []Peer {
	if len(c.LastMembers) > 0 {
		return c.LastMembers
	}
	return c.Founders
}

// expectedBy returns the nodes that one expects, those that they expect, and so on. One that was away
// while the site grew knows of too few, and one that took another's place does not list itself.
// A node that nobody expects has no say, since an operator may have rebuilt the site without it.
func expectedBy(name string, heard map[string]hello) (all []Peer) {
	all = slices.Clone(heard[name].Expects)
	asked := map[string]bool{name: true}
	for i := 0; i < len(all); i++ {
		if next := all[i].Name; !asked[next] {
			asked[next] = true
			all = append(all, heard[next].Expects...)
		}
	}
	return all
}

// planFormation forms a site only if all its nodes are there and empty. Any
// fewer might be the blank replacements of a site that lives on elsewhere.
func (s coldStartState) planFormation() (plan, string) {
	var best hello
	for _, name := range slices.Sorted(maps.Keys(s.heard)) {
		if h := s.heard[name]; h.Last.Index > 0 && h.Last.compare(best.Last) > 0 {
			best = h
		}
	}
	if best.Name != "" {
		return plan{}, "this node is empty, and waits for " + best.Name + " to bring the site back" + best.says()
	}
	members := membership{Lineage: randomID()}
	var absent []string
	for _, p := range expectedBy(s.self, s.heard) {
		if h, ok := s.heard[p.Name]; !ok || h.Stage.Running {
			absent = append(absent, p.Name)
		}
		if _, known := members.byName(p.Name); !known {
			members = members.with(Member{Name: p.Name})
		}
	}
	holder, seeking := s.newestCopy(members)
	switch {
	case len(absent) > 0:
		return plan{}, "an empty site forms once all of its nodes have started, since any of them may have its data; waiting for " + listOf(absent) +
			"; to rebuild a destroyed site on other nodes, see: meshvault kit rebuild-site --help"
	case len(members.Members) == 0:
		return plan{}, "waiting for the site's first node to form it"
	case len(seeking) > 0:
		return plan{gather: true}, "every data folder is empty; waiting for " + listOf(seeking) + " to look for the site's state on the disks"
	case holder != "" && holder != s.self:
		return plan{}, "every data folder is empty; waiting for " + holder + " to bring the site back from its disks" + s.heard[holder].says()
	case holder == "" && members.Members[0].Name != s.self:
		return plan{}, cmp.Or(s.heard[members.Members[0].Name].Waits, "waiting for the site's first node to form it")
	case s.waited < 2*s.probeGap:
		return plan{}, "listening for nodes that were added to the site later"
	case holder != "":
		if late := s.lateDisks(); len(late) > 0 {
			return plan{}, fmt.Sprintf("every data folder is empty, and the site's last changes may be only on the disks of %s; mount those and restart their nodes, "+
				"or if they are gone for good, run: meshvault node recover --without %s --kit KIT", listOf(late), strings.Join(distinct(late), ","))
		}
		return s.planReturn(members), ""
	}
	return s.staff(members), ""
}

// says passes on a node's reason for waiting, as the end of the reason of one that waits for it.
func (h hello) says() string {
	if h.Waits == "" {
		return ""
	}
	return "; " + h.Name + " says: " + h.Waits
}

// ofAnotherLife reports whether a node's disk is from when the site had formed at another time than with these members.
func (h hello) ofAnotherLife(members membership) bool {
	return h.Applied.Index > 0 && h.Lineage != members.Lineage
}

// leftOut reports whether the site formed on empty disks without ever asking a node that has
// data. Nothing then shows that its data is the one to give up: it may be all that there is.
func (h hello) leftOut(members membership) bool {
	_, known := members.byName(h.Name)
	return !known && h.ofAnotherLife(members) && !slices.Contains(members.Removed, h.Name)
}

// LeftOut says which nodes keep the data of another life of the site and so do not join, and what to do. It returns "" if there are none.
func (g *Group) LeftOut() string {
	members := g.membership()
	var names, present []string
	for name, h := range g.peers.heard() {
		if len(members.Members) > 0 && h.leftOut(members) {
			names = append(names, name)
		}
	}
	for _, h := range g.peers.oldMachines() {
		if len(members.Members) > 0 && h.Installation < g.cfg.Installation && h.leftOut(members) && !h.Stage.Running { // Those that run hand their backups over.
			names = append(names, h.Name)
		}
	}
	if len(names) == 0 {
		return g.rivalry()
	}
	for _, m := range members.Members {
		present = append(present, m.Name)
	}
	return fmt.Sprintf("the site formed afresh without %[1]s, where its earlier data is; to get that back, let the other sites copy any newer backups, "+
		"stop %[2]s, and start those on empty data folders; to give it up, start %[1]s on empty ones", listOf(names), listOf(present))
}
