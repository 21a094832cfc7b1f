package roster

import "slices"

// unseen returns the members that are not Up in this view.
func (v *View) unseen() (ids []uint64) {
	for _, n := range v.Nodes {
		if !n.Up {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// seenByMost reports whether at least half of the other nodes that are Up reach a member.
// It may do so although the path from this node is broken.
func seenByMost(nodes []*Node, id uint64) bool {
	votes, voters := 0, 0
	for _, n := range nodes {
		if n.Up && n.ID != id {
			voters++
			if !slices.Contains(n.Report.Unseen, id) {
				votes++
			}
		}
	}
	return votes > 0 && 2*votes >= voters
}

// Agreeing returns those of some nodes that reach just the members that most do, or all of them if none does.
// Nodes that disagree on who is there would undo each other's repairs.
func (v *View) Agreeing(nodes []*Node) []*Node {
	var away []uint64
	for _, n := range v.Nodes {
		if !seenByMost(v.Nodes, n.ID) {
			away = append(away, n.ID)
		}
	}
	removed := func(id uint64) bool { return v.Node(id) == nil } // A report may be older than the removal.
	differs := func(n *Node) bool {
		return !slices.Equal(slices.DeleteFunc(slices.Clone(n.Report.Unseen), removed), away)
	}
	if agreeing := slices.DeleteFunc(slices.Clone(nodes), differs); len(agreeing) > 0 {
		return agreeing
	}
	return nodes
}
