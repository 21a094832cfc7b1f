package status

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/text"
)

// Storage is the Section on disks and redundancy.
func Storage(upkeep *repair.Repair) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		h := upkeep.Health(ctx)
		s.Storage = api.StorageStatus{
			Survives: h.Survives, RepairHalted: h.Halted, ScrubPeriodSeconds: repair.ScrubPeriod.Seconds(),
			Spares: h.Spares, Packs: h.Packs, Chunks: h.Chunks, Bytes: h.Bytes, UsedBytes: h.UsedBytes, FreeBytes: h.FreeBytes,
			RepairingPacks: h.ShortPacks + h.BunchedPacks + h.DegradedPacks + h.ExposedPacks + h.UnreadablePacks, MovingPacks: h.MovingPacks,
		}
		for _, problem := range h.Problems {
			if strings.HasSuffix(problem, repair.AcceptLossCommand) {
				problem += " --site " + s.Site
			}
			if !slices.Contains(s.Problems, problem) {
				s.Problem("%s", problem)
			}
		}
		// A backup needs one spare to remain.
		if h.Spares < 2 {
			s.StopRisk("with one node fewer, some data would have no spare")
		}
		for _, disk := range h.Nodes {
			if i := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == disk.Name }); i >= 0 {
				n := &s.Nodes[i]
				n.UsedBytes, n.FreeBytes, n.Drained = disk.UsedBytes, disk.FreeBytes, disk.Drained
				n.BadShards, n.LastScrub = disk.BadShards, disk.LastScrub
				n.OldestUncheckedSeconds = disk.OldestUnchecked.Round(time.Second).Seconds()
				s.Storage.OldestUncheckedSeconds = max(s.Storage.OldestUncheckedSeconds, n.OldestUncheckedSeconds)
				n.DataFolderBytes, n.DataFolderFreeBytes = disk.Folder.Size, disk.Folder.Free
				n.Rack, n.Disks = disk.Rack, disksOf(disk, s)
			}
			switch folder := disk.Folder; {
			case disk.Up && folder.Full():
				s.Problem("the data folder of %s is full, so it takes no new data; free some space there, or move the folder to a larger file system", disk.Name)
				continue
			case disk.Up && folder.Low():
				s.Warn("the data folder of %s has only %s of %s free; the node takes no new data once it is nearly full", disk.Name, text.Bytes(folder.Free), text.Bytes(folder.Size))
			}
			if disk.Full {
				s.Warn("%s is full; run gc, or add a node", disk.Name)
			}
		}
		return nil
	}
}

// disksOf describes a node's disks, and warns of those that need a look.
func disksOf(n repair.NodeHealth, s *api.SiteStatus) (disks []api.DiskStatus) {
	if !n.Up {
		return nil
	}
	for _, d := range n.Disks {
		state := string(d.State)
		if d.Drained() && n.Counted {
			state = "drained"
		}
		disks = append(disks, api.DiskStatus{Path: d.Path, State: state, Problem: d.Problem, UsedBytes: d.Used, FreeBytes: d.Free, Flash: d.Flash})
		if d.Problem != "" {
			s.Warn("disk %s of %s is %s: %s", d.Path, n.Name, d.State, d.Problem)
		}
	}
	return disks
}
