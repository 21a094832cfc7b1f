package statecopy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/text"
)

// Problems says what the nodes' reports show to be amiss with the copies, and what to do.
func Problems(v *roster.View) (problems []string) {
	up := v.Where(func(n *roster.Node) bool { return n.Up })
	if tooFewTake(v, refusesCopy) {
		problems = append(problems, "too few disks take the copy of the site's catalog, so no backup or change is confirmed; free some space on the disks, or replace them")
	}
	if slices.ContainsFunc(up, func(n *roster.Node) bool { return n.Report.RefusesForFlash }) {
		problems = append(problems, "too few disks take the shards of new data from flash, so no backup or change is confirmed; "+
			"free some space on the disks, bring them back, or add others")
	}
	for _, n := range up {
		if isStuck(n) {
			problems = append(problems, fmt.Sprintf("%s can't move %s of shards from flash to its disks; they go to other nodes' disks if those have room",
				n.Name, text.Bytes(n.Report.StuckOnFlash)))
		}
		if n.Report.LeftBehind > 0 {
			problems = append(problems, fmt.Sprintf("%s has yet to move %s of shards from its data folder to its disks, and they would be lost with that folder; add a disk if they have too little room",
				n.Name, text.Bytes(n.Report.LeftBehind)))
		}
	}
	if ahead := DescribeAhead(up); ahead != "" {
		problems = append(problems, ahead)
	}
	return problems
}

// DescribeAhead names the nodes' copies that have changes which the site lacks, and says what to do. It returns "" if there are none.
func DescribeAhead(nodes []*roster.Node) string {
	var files []string
	for _, n := range nodes {
		for _, path := range n.Report.CopiesAhead {
			files = append(files, path+" on "+n.Name)
		}
	}
	if len(files) == 0 {
		return ""
	}
	return "some copies of the catalog have changes that the site lacks, so confirmed backups, holds, locks or revocations may be lost: " +
		strings.Join(files, ", ") + "; to get the backups, stop the nodes and read all their disks with `meshvault snapshots --from`; " +
		"repeat the other changes, and then run: meshvault disk accept-loss"
}

func refusesCopy(n *roster.Node) bool {
	return slices.ContainsFunc(n.Report.Disks, func(d shard.DiskStatus) bool { return d.RefusesCopy })
}

// tooFewTake reports whether no change could be settled without the copies of the nodes that refuse.
func tooFewTake(v *roster.View, refuses func(*roster.Node) bool) bool {
	keeping := v.Where(func(n *roster.Node) bool { return n.Up && !n.Report.NoDisk && hasDisk(n) })
	taking := slices.DeleteFunc(slices.Clone(keeping), refuses)
	return len(taking) < len(keeping) && len(taking) < leastCopies(len(keeping)) &&
		RestsOnDisks(v)
}
