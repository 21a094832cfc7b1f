package status_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func awaitOnlyThere(t *testing.T, at *meshtest.Site, want map[string]int64) {
	t.Helper()
	at.Eventually(fmt.Sprint("only there: ", want), func() bool {
		n, s, got := at.Lead(), api.SiteStatus{}, map[string]int64{}
		err := status.Catalog(n.Group, at.Catalog, n.Gossip, n.Expiry)(t.Context(), &s)
		for _, p := range s.Peers {
			if p.InContact && p.Unread == 0 {
				got[p.Site] = p.OnlyThere
			}
		}
		return err == nil && maps.Equal(got, want)
	})
}

func TestACopyThatMayBeDroppedMakesNoSiteSafeToWipe(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 3})
		keeper, third, branch := sites[0], sites[1], sites[2]
		save := func(content string) *meshtest.Snapshot {
			return branch.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(content)}))
		}
		m.KeepAt("a")
		first := save("first")
		keeper.AwaitListed(first, 2)
		awaitOnlyThere(t, branch, map[string]int64{"a": 1, "b": 0})
		awaitOnlyThere(t, third, map[string]int64{"a": 1, "c": 0})
		awaitOnlyThere(t, keeper, map[string]int64{"b": 0, "c": 0})

		second := save("second")
		branch.AwaitState(first.ID, catalog.StateElsewhere)
		awaitOnlyThere(t, branch, map[string]int64{"a": 2, "b": 0})

		m.KeepAt("a", "b")
		branch.AwaitListed(second, 3)
		awaitOnlyThere(t, branch, map[string]int64{"a": 0, "b": 0})
	})
}
