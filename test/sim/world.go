// Package sim runs a whole mesh in one process: the real command line, for nodes,
// hosts and operators alike, on virtual time and simulated networks and disks.
// The seed decides everything, so a run can be repeated. See docs/dev/simulation.md.
package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/sim/disk"
	"github.com/meshvault/meshvault/test/sim/network"
	"github.com/meshvault/meshvault/test/sim/process"
)

// Evidence is the folder, below the root of a run, that is kept if it fails.
const Evidence = "evidence"

// world is the machines of a run.
type world struct {
	*disk.FS
	network *network.Network
	sockets *sockets
	sites   []*site
	// running holds the nodes of every site and twin.
	running map[*process.Process]*program
	log     io.Writer
	began   time.Time
}

// newWorld returns empty machines, and where to put a mesh on them. The working folder
// must be the root, and holds all that hosts and operators keep.
func newWorld(topology links.Topology, log io.Writer) (*world, mesh.Config, error) {
	w := &world{FS: disk.New(), network: network.New(topology), sockets: newSockets(), running: map[*process.Process]*program{}, log: log, began: time.Now()}
	vfs.Default, w.Instead = w.FS, func() *disk.FS {
		if node := w.running[process.Current()]; node != nil {
			return node.site.disks
		}
		return nil
	}
	// The nodes must leave the runtime's settings alone.
	lab := mesh.Config{Dir: "/", Program: "/meshvault", Env: []string{"GOGC=off", "GOMEMLIMIT=off", "GOMAXPROCS=1"}}
	for index := range topology {
		s := &site{world: w, network: w.network, disks: w.FS, index: index, ended: map[string]time.Time{}, struck: make(chan struct{})}
		w.sites, lab.Places = append(w.sites, s), append(lab.Places, proc.In(s))
	}
	return w, lab, errors.Join(os.WriteFile(lab.Program, nil, 0o600), os.MkdirAll(os.TempDir(), 0o700), w.MkdirAll("/data", 0))
}

func (w *world) say(format string, args ...any) {
	fmt.Fprintf(w.log, "%6.1fs   %s\n", time.Since(w.began).Seconds(), fmt.Sprintf(format, args...))
}

// site runs the processes of one site, or of a twin.
type site struct {
	world     *world
	network   *network.Network
	disks     *disk.FS
	index     int
	addresses int
	twin      bool
	// nodes and commands hold those that run, in order of their start.
	nodes, commands []*program
	// ended holds when the last run of the node at each address did.
	ended map[string]time.Time
	traps []*trap
	// struck wakes whoever waits for the next aimed fault.
	struck chan struct{}
	// woke is when a node last went on after it, or its watch on the others, stood still. blind counts the watches that do now.
	woke  time.Time
	blind int
}

// stall holds the calling goroutine up for as long as wait takes.
func (s *site) stall(at step, wait func()) {
	if at.activity == housekeeping {
		s.blind++
		defer func() { s.blind, s.woke = s.blind-1, time.Now() }()
	}
	wait()
}

func (s *site) NewAddress() string {
	s.addresses++
	return network.Address(s.index, s.addresses-1)
}

// chance returns what share of unsynced writes survives a power cut.
func chance() float64 { return []float64{0, 0, 0.5, 0.9}[rand.N(4)] }

func (w *world) PowerCut(node *mesh.Node) error {
	for _, p := range slices.Clone(w.sites[node.Site.Index].nodes) {
		if p.host.Address == node.Address {
			p.host.Vanish()
			p.Kill()
		}
	}
	err := w.loseUnsynced(node.Folders())
	node.Kill()
	return err
}

func (w *world) loseUnsynced(folders []string) (err error) {
	for _, dir := range folders {
		err = errors.Join(err, w.FS.Copy(w.FS, dir, dir, chance()))
	}
	return err
}
