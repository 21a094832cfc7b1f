package statecopy

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Problems says what the nodes' reports show to be amiss with the copies, and what to do.
func Problems(v *roster.View) (problems []string) {
	up := v.Where(func(n *roster.Node) bool { return n.Up })
	writes := func(n *roster.Node) bool {
		return !slices.ContainsFunc(n.Report.Disks, func(d shard.DiskStatus) bool { return d.RefusesCopy })
	}
	if len(up) > 0 && !slices.ContainsFunc(up, writes) {
		problems = append(problems, "no disk takes the copy of the site's catalog, so no backup or change is confirmed; free some space on the disks, or replace them")
	}
	return problems
}
