package membership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestANodeTakesItsFirstDiskOnlyOnceItsSiteIsUpgraded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const old = 2
		reads := version.Base
		_, sites := meshtest.Start(t, meshtest.Options{Configure: func(i int, cfg *consensus.Config) {
			if i == old {
				cfg.Latest = reads
			}
		}})
		s := sites[0]
		time.Sleep(5 * time.Second) // The nodes read their disks.
		change := func(node int, path string, remove bool) error {
			return s.Lead().Repair.ChangeDisk(t.Context(), s.Nodes[node].Group.Self().ID, path, remove)
		}
		if err := change(0, "/disk", false); rpc.CodeOf(err) != rpc.Conflict || !strings.Contains(err.Error(), "upgrade "+s.Nodes[old].Name+" ") {
			t.Errorf("a first disk: %v", err)
		}
		if s.Parts(s.Nodes[0]).Store.Keeper.Shards.Registry.WasGivenDisk() {
			t.Error("the node has taken the disk")
		}

		// What promises nothing new goes on.
		meshtest.Must(t, change(0, "/shards", false))
		s.AddDisks(meshtest.RoomyDisk, s.Nodes[1])
		meshtest.Must(t, change(1, "/second", false))
		meshtest.Must(t, change(1, "/second", true))

		reads = version.Latest
		s.Restart(old)
		time.Sleep(time.Second) // The others apply its return.
		meshtest.Must(t, change(0, "/disk", false))
		meshtest.Must(t, change(0, "/second", false))
	})
}

func TestAHalfUpgradedSiteTakesBackShardsThatWereSetAside(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Configure: func(i int, cfg *consensus.Config) {
			if i > 0 {
				cfg.Latest = version.Base
			}
		}})
		s := sites[0]
		time.Sleep(5 * time.Second)
		meshtest.Must(t, s.Lead().Repair.ChangeDisk(t.Context(), s.Nodes[0].Group.Self().ID, "/set-aside-1/shards", false))
	})
}
