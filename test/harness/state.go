//go:build linux

package harness

import (
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// digest is the hash of a node's state at a position of its site's log. Releases from 0.5 on tell it.
type digest struct{ At, Sum uint64 }

var askDigest = rpc.Method[struct{ At uint64 }, digest]{Path: "/consensus/digest", Allow: rpc.SiteNodes}

// SameState demands that all nodes of a site have made the same state of its log. They must all be running.
func SameState(t testing.TB, m *mesh.Mesh, site *mesh.Site) {
	t.Helper()
	cfg, err := config.LoadNode(filepath.Join(m.Kit, "nodes", site.Nodes[0].Name, "node.toml"))
	Check(t, err)
	client := rpc.NewClient(cfg.Credentials, rpc.Options{Site: site.Name})
	defer client.Close()

	var sums []uint64
	Eventually(t, "the nodes of "+site.Name+" to tell their states at one position", func() bool {
		var status api.SiteStatus
		if site.Ask(t.Context(), &status, "status") != nil {
			return false
		}
		var latest struct{ At uint64 }
		for _, n := range status.Nodes {
			latest.At = max(latest.At, n.Applied)
		}
		sums = nil
		for _, n := range site.Nodes {
			if d, err := askDigest.Call(t.Context(), client, n.Address, &latest); err == nil && d.At == latest.At && d.At > 0 {
				sums = append(sums, d.Sum)
			}
		}
		return len(sums) == len(site.Nodes)
	})
	for i, n := range site.Nodes {
		if sums[i] != sums[0] {
			t.Errorf("%s has another state than %s", n.Name, site.Nodes[0].Name)
		}
	}
}
