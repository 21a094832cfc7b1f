package expiry_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAJobsOnlySnapshotOutlastsItsTrashPeriod(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const week = 7 * 24 * time.Hour
		m := start(t, map[string]time.Duration{"a": week})
		group := m.a.Leader().Group
		m.a.Eventually("the latest format is on", func() bool { return group.RaiseFormat(t.Context(), version.Latest) == nil })
		ask(m, m.a, api.Forget, ids(m.snapshot()), "")
		for _, now := range []time.Duration{week, 3 * week} {
			if _, err := (consensus.Command[time.Duration, rpc.Empty]{Kind: "catalog.tick.2"}).Propose(t.Context(), group, &now); err != nil {
				t.Fatal(err)
			}
		}
		m.a.Eventually("the floor keeps it", func() bool {
			trash := ask(m, m.a, api.Trash, &api.SnapshotsRequest{}, "").Snapshots
			return len(trash) == 1 && trash[0].Obstacle == string(catalog.Floor)
		})
	})
}
