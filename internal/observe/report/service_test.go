package report

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Sites a and b have the snapshot, and c lacks it. All stay in contact.
func TestHostsAndTheReportAgreeInEachStateOfASite(t *testing.T) {
	t.Parallel()
	var full, leaderless, unreadable atomic.Bool
	var morning *Service
	m := gossiptest.Start(t, gossiptest.Options{
		Loopback: true,
		Sites:    []string{"a", "b", "c"}, Nodes: 1,
		Readable: func(site *gossiptest.Site) bool { return site.Catalog.Site != "b" || !unreadable.Load() },
		Setup: func(site *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
			reporter := &status.Reporter{Site: site.Catalog.Site, Group: n.Group, Client: n.Client}
			reporter.Sections = append(reporter.Sections, func(_ context.Context, s *api.SiteStatus) error {
				s.Storage.RefusesCopies = s.Site == "c" && full.Load()
				if s.Site == "b" && leaderless.Load() {
					s.Leader = ""
				}
				return nil
			})
			reporter.Serve(n.Mux)
			service := New(Config{
				Catalog: site.Catalog, Group: n.Group, Gossip: g, Status: reporter, Mux: n.Mux,
				Unsaved: func(context.Context) (map[string]usage.Unlisted, error) { return map[string]usage.Unlisted{}, nil },
			})
			if site.Catalog.Site == "a" {
				morning = service
			}
		},
	})
	a := m.Sites[0]
	id := a.Commit("web", time.Now())
	m.Sites[1].Copy(id)
	a.Eventually("the site to be whole, and know of the copy", func() (known bool) {
		a.View(func(r kv.Reader) {
			e, _ := a.Catalog.Snapshots.Lookup(r, id)
			known = len(e.Sites) == 2 && len(a.Catalog.Mesh.Members(r)) == 3 && rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Whole
		})
		return known
	})
	for _, c := range []struct {
		full, leaderless bool
		want             string
	}{{false, false, "[]"}, {true, false, "[missing_copies]"}, {false, true, "[one_site]"}, {false, false, "[]"}} {
		full.Store(c.full)
		leaderless.Store(c.leaderless)
		hosts := morning.Hosts(t.Context(), 0).Datasets[0].Findings
		report := morning.Report(t.Context()).Datasets[0].Findings
		if fmt.Sprint(hosts) != c.want || !slices.Equal(hosts, report) {
			t.Errorf("%+v: the hosts have %v, and the report %v", c, hosts, report)
		}
	}
	unreadable.Store(true)
	a.Eventually("the copy that b can't read not to count", func() bool {
		return fmt.Sprint(morning.Report(t.Context()).Datasets[0].Findings) == "[one_site]"
	})
}
