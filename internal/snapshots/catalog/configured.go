package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
)

// WasAdded reports whether this node's configuration has the site join a mesh that others founded.
func (c *Catalog) WasAdded() bool {
	return len(c.configured) > 0 && !slices.ContainsFunc(c.configured, func(s record.Site) bool { return s.Name == c.Site })
}

// WithConfigured returns a site's addresses, and then any others that this node's configuration
// has for it. Those are newer than the last that the site announced if it has moved since.
func (c *Catalog) WithConfigured(m Member) []string {
	nodes := slices.Clone(m.Nodes)
	for _, site := range slices.Concat(c.configured, c.Added) {
		for _, addr := range site.Nodes {
			if site.Name == m.Name && !slices.Contains(nodes, addr) {
				nodes = append(nodes, addr)
			}
		}
	}
	return nodes
}
