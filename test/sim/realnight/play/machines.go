package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/sim/disk"
	"github.com/meshvault/meshvault/test/sim/network"
	"github.com/meshvault/meshvault/test/sim/realnight"
)

const (
	// chatter is larger than a probe or a heartbeat, and smaller than a record or a request for chunks.
	chatter = 256
	// pause is several times as long as a node needs to measure its flash again, before any stretch.
	pause = 20 * time.Second
	// headers are those of IP and of TCP with timestamps, in a full packet.
	headers = 52.0 / (links.MTU - 52)
)

// machines is a night.Simulation.
type machines struct {
	*fleet
	topology links.Topology
	network  *network.Network
	heals    []func()
	disks    *disk.FS
	spindles map[string]*spindleDisk // by folder
}

// newMachines returns empty machines, and where to put a mesh on them.
func newMachines(cfg realnight.Config, f *fleet) (*machines, mesh.Config, error) {
	m := &machines{fleet: f, topology: links.Standard(len(cfg.Links)), disks: disk.New(), spindles: map[string]*spindleDisk{}}
	m.network = network.New(m.topology)
	m.network.Chatter, m.network.Headers = chatter, headers
	m.disks.ReadTime, m.disks.SyncTime = 100*time.Microsecond, time.Millisecond
	vfs.Default, f.pause = m.disks, time.Duration(cfg.Stretch)*pause
	lab := mesh.Config{
		Dir: "/", Program: "/meshvault", LogDir: realnight.LogDir, Nodes: cfg.Nodes, Racks: cfg.Racks, Disks: 1, StartTimeout: time.Hour,
		Env: append([]string{"GOGC=off", "GOMEMLIMIT=off", "GOMAXPROCS=1"}, cfg.Env...), // The nodes must leave the runtime's settings alone.
	}
	for index := range m.topology {
		lab.Places = append(lab.Places, proc.In(&site{machines: m, index: index, spindleSize: cfg.Disks.SizeMiB << 20}))
	}
	return m, lab, errors.Join(os.WriteFile(lab.Program, nil, 0o600), os.MkdirAll(os.TempDir(), 0o700), m.disks.MkdirAll("/data", 0))
}

func (m *machines) Disk(node *mesh.Node) night.Disk { return m.spindles[node.Disks[0]] }

func (m *machines) Change(change func(from, to int, s *links.Shape)) error {
	m.topology = m.topology.With(func(from, to int, s *links.Shape) {
		change(from, to, s)
		m.network.Reshape(from, to, *s)
	})
	return nil
}

func (m *machines) cut(match func(from, to int) bool) {
	m.heals = append(m.heals, m.network.Cut(func(from, to *network.Host) bool { return match(from.Site, to.Site) }))
}

func (m *machines) Cut(a, b int) {
	m.cut(func(from, to int) bool { return from == a && to == b || from == b && to == a })
}

func (m *machines) Partition(side ...int) {
	m.cut(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (m *machines) Heal() {
	for _, heal := range m.heals {
		heal()
	}
	m.heals = nil
}

// Compete has one model for any number of flows.
func (m *machines) Compete(_ context.Context, from, to, _ int) (stop func(), err error) {
	return m.network.Compete(from, to), nil
}

func (m *machines) Counters() [][]links.Counters {
	all := make([][]links.Counters, len(m.topology))
	for from := range all {
		for to := range m.topology {
			all[from] = append(all[from], m.network.Counters(from, to))
		}
	}
	return all
}

func (*machines) CPU() time.Duration { return 0 }
