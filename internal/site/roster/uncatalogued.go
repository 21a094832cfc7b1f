package roster

import (
	"maps"
	"slices"
)

// Uncatalogued returns the paths on a node's disks that may hold confirmed data of which the site's catalog knows nothing: the folders
// of earlier lineages, and the copies of the state that are ahead. No repair moves those, so whatever calls a node or a site
// safe to wipe must ask. For a node that is down it goes by the last report.
func (n *Node) Uncatalogued() []string {
	paths := slices.Clone(n.Report.CopiesAhead)
	for _, d := range n.Report.Disks {
		paths = slices.AppendSeq(paths, maps.Values(d.Earlier))
	}
	slices.Sort(paths)
	return paths
}

// Unsearched names one of some nodes, or a disk of theirs, of which this node can't tell whether it has such paths, or returns "".
func Unsearched(nodes []*Node) string {
	for _, n := range nodes {
		if n.Report.Booted == 0 {
			return n.Name
		}
		for _, d := range n.Report.Disks {
			if d.Unsearched {
				return "disk " + d.Path + " of " + n.Name
			}
		}
	}
	return ""
}

// MayHaveUncatalogued reports whether some node has such a path, or is Unsearched.
func (v *View) MayHaveUncatalogued() bool {
	return Unsearched(v.Nodes) != "" || slices.ContainsFunc(v.Nodes, func(n *Node) bool { return len(n.Uncatalogued()) > 0 })
}
