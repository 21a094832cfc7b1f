package retention_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAHostsFirstKeeperAppliesThePoliciesAndEverySiteFrees(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := meshtest.Start(t, meshtest.Options{Sites: 2})
		a, keeper := sites[0], sites[1]
		m.KeepAt("b")
		_, err := api.TurnFloorOff.Call(t.Context(), m.Client(m.Node("b", "kit"), rpc.Options{}), keeper.Leader().Addr, &api.FloorRequest{Hosts: "*"})
		meshtest.Must(t, err)
		var line []record.ID
		for i := range 3 {
			snap := keeper.Upload(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("the same")}))
			next := record.Snapshot{Host: snap.Host, Dataset: "d", Key: record.NewKey(), Time: time.Now(), Parents: line[max(0, i-1):], Files: 1, Bytes: 8}
			id, err := keeper.Lead().Commit(t.Context(), next, keeper.Prove(snap, record.ID{}), record.Added{})
			meshtest.Must(t, err)
			line = append(line, id)
		}
		m.Cut(a.Site, keeper.Site) // Site a is the first by name.
		meshtest.Ask(keeper, api.SetPolicy, api.SetPolicyRequest{Policy: api.Policy{Name: "all", Hosts: []string{"*"}, Keep: map[api.Period]int{api.Last: 1}}})
		time.Sleep(time.Minute)
		keeper.AwaitState(line[0], catalog.StateTrashed)
		m.Heal()
		for _, s := range sites {
			s.AwaitState(line[0], catalog.StateUnknown)
			s.AwaitState(line[1], catalog.StateUnknown)
		}
		a.AwaitState(line[2], catalog.StateElsewhere)
		keeper.AwaitState(line[2], catalog.StateVisible)
	})
}
