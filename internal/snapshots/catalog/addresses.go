package catalog

import (
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Addresses returns the Sites as hosts and operators are told of them.
func (c *Catalog) Addresses(r kv.Reader) (sites []api.SiteNodes) {
	for _, m := range c.Sites(r) {
		if m.Retired && m.Name != c.Site {
			sites = append(sites, api.SiteNodes{Name: m.Name, Retired: true})
		} else {
			sites = append(sites, api.SiteNodes{Name: m.Name, Nodes: m.Nodes})
		}
	}
	return sites
}
