package night

import (
	"context"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/spindle"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// Simulation is the machines of nights that run on virtual time.
type Simulation interface {
	Network
	Fleet
	// Disk returns a node's spindle.
	Disk(*mesh.Node) Disk
}

// Network is the links between the sites. Its methods are those of links.Network.
type Network interface {
	Change(func(from, to int, s *links.Shape)) error
	Cut(a, b int)
	Partition(side ...int)
	Heal()
	Compete(ctx context.Context, from, to, flows int) (stop func(), err error)
	Counters() [][]links.Counters
	CPU() time.Duration
}

// Disk is a node's spindle. Its methods are those of spindle.Spindle, and the function LimitFlash.
type Disk interface {
	Pace(on bool)
	Crawl(factor int)
	Chill() error
	Work() spindle.Work
	Used() int64
	LimitFlash(mib int64) error
}

// Fleet is the hosts and their files.
type Fleet interface {
	// Hosts returns them as they are tonight, and how many back up at once.
	Hosts() (hosts []workload.Host, parallel int)
	// Next makes the coming night's changes. With weigh, it returns what they need on the WAN.
	Next(ctx context.Context, weigh bool) (demand.Demand, error)
}

// NewFleet lays out the fleet of a run inside a folder.
func (o Options) NewFleet(ctx context.Context, dir string) (Fleet, error) {
	cfg := o.Workload
	cfg.Dir, cfg.Sites, cfg.History = filepath.Join(dir, "fleet"), len(o.Links), o.Earlier
	w, err := workload.New(ctx, cfg)
	return localFleet{w}, err
}

type localFleet struct{ w *workload.Workload }

func (f localFleet) Hosts() ([]workload.Host, int) { return f.w.Hosts, f.w.Parallel }

func (f localFleet) Next(ctx context.Context, weigh bool) (demand.Demand, error) {
	changes, err := f.w.Next(ctx)
	if err != nil || !weigh {
		return demand.Demand{}, err
	}
	return demand.Weigh(ctx, changes)
}

// connect gives the run its links and its fleet.
func (r *run) connect(ctx context.Context, cfg mesh.Config) (err error) {
	if cfg.Network != nil {
		r.network = cfg.Network
	}
	if r.Simulation != nil {
		r.network, r.fleet = r.Simulation, r.Simulation
	} else if r.fleet, err = r.NewFleet(ctx, r.HostDir); err != nil {
		return err
	}
	r.hosts, r.parallel = r.fleet.Hosts()
	return nil
}

type mountedDisk struct {
	*spindle.Spindle
	node *mesh.Node
}

func (d mountedDisk) LimitFlash(mib int64) error { return LimitFlash(d.node, mib) }

// diskOf is for runs with spindles.
func (r *run) diskOf(node *mesh.Node) Disk {
	if r.Simulation != nil {
		return r.Simulation.Disk(node)
	}
	return mountedDisk{node.Spindle, node}
}
