package membership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAHalfUpgradedSiteTakesBackShardsThatWereSetAside(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{Configure: func(i int, cfg *consensus.Config) {
			if i > 0 {
				cfg.Latest = version.Latest - 1
			}
		}})
		s := sites[0]
		time.Sleep(5 * time.Second)
		meshtest.Must(t, s.Lead().Repair.ChangeDisk(t.Context(), s.Nodes[0].Group.Self().ID, "/set-aside-1/shards", false))
	})
}

// siteWithBackup returns a site without disks that has a backup, and a function that gives its first node one.
func siteWithBackup(t *testing.T) (_ *meshtest.Site, first *shard.Store, add func() error) {
	_, sites := meshtest.Start(t, meshtest.Options{})
	s := sites[0]
	s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(string(sample.Noise(1, 100_000)))}))
	time.Sleep(5 * time.Second) // The nodes read their disks.
	id := s.Nodes[0].Group.Self().ID
	return s, s.Parts(s.Nodes[0]).Store.Keeper.Shards, func() error {
		if err := s.Lead().Repair.ChangeDisk(t.Context(), id, "/disk", false); err != nil {
			return err
		}
		return s.Lead().Repair.AwaitDisks(t.Context(), id)
	}
}

func TestAFirstDiskIsRefusedIfTheShardsDoNotFit(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, first, add := siteWithBackup(t)
		meshtest.Must(t, s.Nodes[0].FS.MkdirAll("/disk", 0o700))
		s.AddDisks(meshtest.FullDisk+4<<10, s.Nodes[1])
		if err := add(); rpc.CodeOf(err) != rpc.Conflict || !strings.Contains(err.Error(), "larger disks") || first.Registry.WasGivenDisk() {
			t.Errorf("a small disk: %v", err)
		}
		s.AddDisks(meshtest.RoomyDisk, s.Nodes[1])
		meshtest.Must(t, add())
		if copies, _ := statefile.FilesIn(s.Nodes[0].FS, first.Registry.StateHomes(t.Context())); first.LeftBehind() > 0 || len(copies) != 1 {
			t.Errorf("%d bytes have yet to move, and the disk has %d copies of the state", first.LeftBehind(), len(copies))
		}
	})
}

func TestASiteIsNotHealthyUntilItsShardsHaveMovedToTheDisks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, first, add := siteWithBackup(t)
		s.AddDisks(meshtest.FullDisk+4<<10, s.Nodes[0]) // As if it had been started with this disk, or the disk had filled since.
		if err := add(); rpc.CodeOf(err) != rpc.Conflict || !strings.Contains(err.Error(), "add another disk") {
			t.Errorf("waiting for the move: %v", err)
		}
		if h := s.Lead().Repair.RecentHealth(); h.Healthy || !strings.Contains(strings.Join(h.Problems, " "), s.Nodes[0].Name+" has yet to move") {
			t.Errorf("with %d bytes in the data folder, the problems are %q", first.LeftBehind(), h.Problems)
		}
		s.AddDisks(meshtest.RoomyDisk, s.Nodes[0])
		meshtest.Must(t, add())
		if h := s.Lead().Repair.RecentHealth(); !h.Healthy {
			t.Errorf("after the move, the problems are %q", h.Problems)
		}
	})
}
