package roster

import "testing"

func TestNodesAgreeAlthoughAReportStillMissesARemovedNode(t *testing.T) {
	nodes := []*Node{{Up: true}, {Up: true}, {Up: true, Report: Report{Unseen: []uint64{9}}}}
	for i, n := range nodes {
		n.ID = uint64(i + 1)
	}
	if agreeing := NewView(1, nodes).Agreeing(nodes); len(agreeing) != len(nodes) {
		t.Errorf("only %d nodes agree", len(agreeing))
	}
}
