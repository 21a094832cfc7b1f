package failover

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestAnAddedSiteIsRememberedUntilItIsCalledRetired(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	credentials := rpctest.NewMesh(t).Admin()
	first, added := api.SiteNodes{Name: "a", Nodes: []string{"a:1"}}, api.SiteNodes{Name: "b", Nodes: []string{"b:1"}}
	recalled := func() *config.Profile {
		profile := &config.Profile{Credentials: credentials, Sites: []config.Site{{Name: first.Name, Nodes: first.Nodes}}}
		RecallSites(profile)
		return profile
	}
	for _, step := range []struct {
		what  string
		mesh  []api.SiteNodes
		sites int
	}{
		{"added", []api.SiteNodes{first, added}, 2},
		{"unknown to a site that is behind", []api.SiteNodes{first}, 2},
		{"retired", []api.SiteNodes{first, {Name: added.Name, Retired: true}}, 1},
		{"taken back", []api.SiteNodes{first, added}, 2},
	} {
		RememberSites(recalled(), step.mesh)
		if sites := recalled().Sites; len(sites) != step.sites {
			t.Errorf("%s: %v", step.what, sites)
		}
	}
}
