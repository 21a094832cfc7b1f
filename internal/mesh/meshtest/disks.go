package meshtest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
)

const disk, diskSize = "/disk", 100 << 30

// What AddDisks can leave free. A FullDisk has only collection's reserve left. A TightDisk takes new shards, but those of the data folder do not move there by themselves.
const (
	FullDisk  uint64 = 1 << 30
	TightDisk uint64 = 5 << 30
	RoomyDisk uint64 = 50 << 30
)

// AddDisks gives some nodes, or else all, a disk that always has so much free space. A second call changes only that.
func (s *Site) AddDisks(free uint64, nodes ...*consensustest.Node) {
	if s.diskRoom.Store(free); len(nodes) == 0 {
		nodes = s.Running()
	}
	for _, n := range nodes {
		Must(s.tb, n.FS.MkdirAll(disk, 0o700))
		Must(s.tb, s.Parts(n).Store.Keeper.Shards.Registry.AddDisk(disk))
	}
}

// FillDisk makes one node's disk a FullDisk, whatever AddDisks says.
func (s *Site) FillDisk(n *consensustest.Node) { s.fullDisks.Store(n.Index, true) }

func (s *Site) holdsMove() bool { return s.diskRoom.Load() == TightDisk }

type measured struct {
	vfs.FS
	site *Site
	node int
}

func (m measured) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	free := m.site.diskRoom.Load()
	if _, full := m.site.fullDisks.Load(m.node); full {
		free = FullDisk
	}
	if free > 0 && path == disk {
		return vfs.DiskUsage{TotalBytes: diskSize, AvailBytes: free, UsedBytes: diskSize - free}, nil
	}
	return m.FS.GetDiskUsage(path)
}
