package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/sim/point"
)

// Options say how long a run is, and may narrow what its seed chooses.
type Options struct {
	Duration     time.Duration
	Sites, Nodes int
	// Profile is one of Profiles, or empty.
	Profile string
	// Only, unless it is empty, holds the only faults and disturbances that may be chosen.
	Only []string
	// Without holds faults, disturbances and operations to leave out.
	Without []string
	Env     []string // KEY=value for every node and command
	// Planted names the mutations that are in force.
	Planted []string
}

// Check refuses options that make no sense.
func (o Options) Check() error {
	if o.Duration <= 0 || o.Sites < 0 || o.Sites > links.MaxSites || o.Nodes != 0 && (o.Nodes < 3 || o.Nodes > 100) {
		return fmt.Errorf("a simulation needs a positive duration, and 1 to %d sites of 3 to 100 nodes", links.MaxSites)
	}
	if o.Profile != "" && !slices.Contains(Profiles(), o.Profile) {
		return fmt.Errorf("there is no profile %q: choose from %s", o.Profile, strings.Join(Profiles(), ", "))
	}
	known := slices.Concat(Faults(), drill.Operations(), drill.OptInOperations(), []string{drill.Agents, drill.Archives, drill.Failures, drill.Images, drill.Locks, drill.Placement, "none"})
	for _, name := range slices.Concat(o.Only, o.Without) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("there is no fault or operation %q: choose from %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

// Faults names every kind of fault and disturbance.
func Faults() []string {
	return append(Plan{Sites: 2, Nodes: 7, Disks: 2, Racks: 3}.possibleFaults(), disturbanceNames()...)
}

func disturbanceNames() []string { return namesOf(new(hardware).allDisturbances()) }

func namesOf(disturbances []drill.Disturbance) (names []string) {
	for _, d := range disturbances {
		names = append(names, d.Name)
	}
	return names
}

// Plan is what a seed has chosen.
type Plan struct {
	Profile                           string
	Sites, Nodes, Disks, Racks, Hosts int
	Operations, Faults, Disturbances  []string
	// Focus holds the activities whose steps the faults prefer.
	Focus []string
	// Deposes has each fault strike just after a leader was cut off with a record that it has not committed.
	Deposes bool
	// LinkMbit is the rate of every link, or zero for the standard mesh's.
	LinkMbit float64
	SyncTime time.Duration
	// LongRepairs is point.LongRepairs.
	LongRepairs bool
	// Window is point.Window.
	Window int
	drill.Mix
}

func (p Plan) String() string {
	type fields Plan
	return fmt.Sprintf("%+v", fields(p))
}

// settle is how long a site may take to heal, and the sites to agree.
const settle = 2 * time.Minute

// choose makes a seed's plan.
func choose(seed uint64, o Options) Plan {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	p := Plan{
		Profile:  cmp.Or(o.Profile, d.profile()),
		LinkMbit: pick(d, 0.0, 0, 40, 10), SyncTime: pick(d, 200*time.Microsecond, 2*time.Millisecond, 16*time.Millisecond),
	}
	profiles()[slices.IndexFunc(profiles(), func(f profile) bool { return f.name == p.Profile })].choose(d, &p)
	p.Sites, p.Nodes = cmp.Or(o.Sites, p.Sites), cmp.Or(o.Nodes, p.Nodes)
	if p.Nodes != 6 {
		p.Racks = 0
	}
	if p.Sites > 1 { // In any world that has transfers, they may hang.
		p.Disturbances = append(p.Disturbances, d.some(25, "hang")...)
	}
	if len(o.Only) > 0 {
		p.Faults, p.Disturbances = slices.Clone(o.Only), slices.Clone(o.Only)
	}
	only := func(names, possible []string) []string {
		return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(possible, name) || slices.Contains(o.Without, name) })
	}
	p.Faults, p.Disturbances = only(p.Faults, p.possibleFaults()), only(p.Disturbances, disturbanceNames())
	p.Operations = only(slices.Compact(slices.Sorted(slices.Values(p.Operations))), p.Operations)
	return p
}

func (p Plan) possibleFaults() (names []string) {
	for _, f := range drill.Faults() {
		if !f.Real && (!f.Peers || p.Sites > 1) && (!f.Disks || p.Disks > 1) && (!f.Racks || p.Racks > 0) && p.Nodes >= f.Nodes {
			names = append(names, f.Name)
		}
	}
	return names
}

// Drill runs the drill that a seed chooses. It must be called under process.Simulate.
func Drill(seed uint64, o Options, log io.Writer) (Plan, drill.Result, error) {
	p := choose(seed, o)
	point.Plant(o.Planted)
	point.LongRepairs, point.Window = p.LongRepairs, p.Window
	fmt.Fprintln(log, "seed", seed, p)
	topology := links.Standard(p.Sites).With(func(_, _ int, s *links.Shape) { s.Mbit = cmp.Or(p.LinkMbit, s.Mbit) })
	w, lab, err := newWorld(topology, log)
	if err != nil {
		return p, drill.Result{}, err
	}
	w.ReadTime, w.SyncTime = p.SyncTime/8, p.SyncTime
	lab.Nodes = p.Nodes
	lab.Disks = p.Disks
	lab.Racks = p.Racks
	lab.Env = append(lab.Env, o.Env...)
	h := &hardware{world: w, sniper: newSniper(w, p.Focus), loadEnds: w.began.Add(o.Duration), deposes: p.Deposes}
	h.watch()
	all := h.allDisturbances()
	for _, name := range p.Disturbances {
		h.disturbances = append(h.disturbances, all[slices.Index(disturbanceNames(), name)])
	}
	ctx, end := context.WithCancel(context.Background())
	defer end()
	h.watcher.Broken = end
	result, err := drill.Run(ctx, drill.Config{
		Seed: seed, Duration: o.Duration, Settle: settle, Hosts: p.Hosts, Mix: p.Mix,
		Operations: p.Operations, Faults: p.Faults, Simulator: h, Began: w.began, Evidence: "/" + Evidence, Progress: log,
	}, lab)
	if len(h.watcher.Violations) > 0 {
		err = nil // It only says that the run was ended.
	}
	result.First = append(h.watcher.Violations, result.First...)
	result.Violations += len(h.watcher.Violations)
	return p, result, err
}
