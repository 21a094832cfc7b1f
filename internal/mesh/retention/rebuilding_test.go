package retention_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Only the first site applies policies by itself, and its rebuild can't end until they have made room.
func TestASiteThatFillsDuringItsRebuildAppliesThePolicies(t *testing.T) {
	t.Parallel()
	m := &apart{Mesh: start(t), t: t}
	a, b := m.Sites[0], m.Sites[1]
	line := []record.ID{b.Commit("web", time.Now())}
	for i := range 3 {
		line = append(line, b.Commit("web", time.Now(), line[i]))
	}
	m.Spread(line...)
	m.set(b, "fleet", "web", 1)
	exchangeAll(m.Mesh)
	a.Wipe(0)
	a.Restart(0)
	a.Eventually("the site lacks only data", func() (is bool) {
		a.View(func(r kv.Reader) {
			is = rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Fetching && len(a.Catalog.Mesh.Unsynced(r)) == 0 && formats.BetweenSites(r) >= 5
		})
		return is
	})
	_, err := api.ApplyPolicies.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), a.Leader().Addr, &api.PlanRequest{})
	if rpc.CodeOf(err) != rpc.Rebuilding {
		t.Fatalf("a rebuilding site with room answers %v", err)
	}

	if err := a.Gossip(a.Leader()).Set(t.Context(), catalog.FullTopic, "a", []byte{1}); err != nil {
		t.Fatal(err)
	}
	call(m, a, api.ApplyPolicies, &api.PlanRequest{})
	exchangeAll(m.Mesh)
	for i, id := range line {
		// With no trash period, one that has expired may be freed already.
		if e, known := b.Lookup(id); (e.Expired() || !known) != (i < 3) {
			t.Errorf("snapshot %d of 4 has expired: %t, and is known: %t", i+1, e.Expired(), known)
		}
	}
}
