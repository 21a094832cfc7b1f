package consensus

import (
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// A site has two histories once it has formed afresh or been rolled back, and some disks still have the one before.
// If one of them went on from an epoch in which the other ends, it is the later. If each has an epoch of its own,
// nothing tells which is: not even the higher epoch, since neither founder knew of the other's.

// wentItsOwnWay reports whether a node has served in an epoch that is not in this one's history.
// That is true too of a node that is merely ahead, so it is for the leader or the best log to ask.
func (g *Group) wentItsOwnWay(h hello) bool {
	if isFounding(h.Applied) || g.inHistory(h.Applied) {
		return false
	}
	for _, term := range (reader{g.disk.db}).ScanBack([]byte(termPrefix), numberKey(termPrefix, g.Applied()+1)) {
		if epochOf(kv.Decode[uint64](term)) == epochOf(h.Applied.Term) {
			return false
		}
	}
	return true
}

// rivals returns the members that are back with another history, if they may be enough to have confirmed
// something in it. One alone is only an old disk, once all the others have shown that they have this one.
func (r membership) rivals(heard map[string]hello, excused []string, apart func(hello) bool) (names []string) {
	unknown := 0
	for _, m := range r.Members {
		switch h := heard[m.Name]; {
		case slices.Contains(excused, m.Name):
		case h.Last.Index == 0:
			unknown++
		case h.ofAnotherLife(r) || apart(h):
			names = append(names, m.Name)
		}
	}
	if len(names)+unknown < 2 {
		return nil
	}
	return names
}

// isRival reports whether a node that asks to join is among the rivals.
func (g *Group) isRival(h hello) bool {
	heard := g.peers.heard()
	heard[h.Name] = h
	return slices.Contains(g.membership().rivals(heard, nil, g.wentItsOwnWay), h.Name)
}

// rivalry says which members a running site does not take in as they are rivals, and what to do. It returns "" if there are none.
func (g *Group) rivalry() string {
	members, heard := g.membership(), g.peers.heard()
	rivals := members.rivals(heard, nil, g.wentItsOwnWay)
	if len(rivals) == 0 || !g.Ready() {
		return ""
	}
	return members.twoHistories(heard, rivals) + "; otherwise do that to " + listOf(rivals)
}

// twoHistories names the rivals, and says how to go on with their history.
func (r membership) twoHistories(heard map[string]hello, rivals []string) string {
	var others []string
	for _, m := range r.Members {
		if heard[m.Name].Last.Index > 0 && !slices.Contains(rivals, m.Name) {
			others = append(others, m.Name)
		}
	}
	return fmt.Sprintf("the disks of %[1]s are from another life of the site than those of %[2]s, and either may hold backups that the other lacks; "+
		"to go on with %[1]s, stop %[2]s, move the data folders there aside, and start %[2]s empty", listOf(rivals), listOf(others))
}
