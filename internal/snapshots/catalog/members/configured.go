package members

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Unintroduced returns the sites of this node's configuration if the catalog knows
// of no members yet, and otherwise nil. The leader passes them to Introduce.
func (mesh Mesh) Unintroduced(r kv.Reader) []record.Site {
	if Introduced(r) {
		return nil
	}
	return mesh.Founders
}

// WasAdded reports whether this node's configuration has the site join a mesh that others founded.
func (mesh Mesh) WasAdded() bool {
	return len(mesh.Founders) > 0 && !slices.ContainsFunc(mesh.Founders, func(s record.Site) bool { return s.Name == mesh.Site })
}

// WithConfigured returns a site's addresses, and then any others that this node's configuration
// has for it. Those are newer than the last that the site announced if it has moved since.
func (mesh Mesh) WithConfigured(m Member) []string {
	nodes := slices.Clone(m.Nodes)
	for _, site := range slices.Concat(mesh.Founders, mesh.Added) {
		for _, addr := range site.Nodes {
			if site.Name == m.Name && !slices.Contains(nodes, addr) {
				nodes = append(nodes, addr)
			}
		}
	}
	return nodes
}
