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

	"github.com/meshvault/meshvault/internal/lab/drill"
	"github.com/meshvault/meshvault/internal/lab/links"
	"github.com/meshvault/meshvault/internal/sim/point"
)

// Options say how long a run is, and may narrow what its seed chooses.
type Options struct {
	Duration     time.Duration
	Sites, Nodes int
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
	known := slices.Concat(Faults(), drill.Operations(), drill.OptInOperations(), []string{"none"})
	for _, name := range slices.Concat(o.Only, o.Without) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("there is no fault or operation %q: choose from %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

// Faults names every kind of fault and disturbance.
func Faults() []string {
	return append(Plan{Sites: 2, Disks: 2, Racks: 3}.possibleFaults(), disturbanceNames()...)
}

func disturbanceNames() (names []string) {
	for _, d := range new(hardware).allDisturbances() {
		names = append(names, d.Name)
	}
	return names
}

// Plan is what a seed has chosen.
type Plan struct {
	Sites, Nodes, Disks, Racks, Hosts int
	Operations, Faults, Disturbances  []string
	// Focus is the folder below internal/ whose effects the faults prefer.
	Focus string
	// LinkMbit is the rate of every link, or zero for the standard mesh's.
	LinkMbit float64
	SyncTime time.Duration
	Slowness int
}

func (p Plan) String() string {
	type fields Plan
	return fmt.Sprintf("%+v", fields(p))
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// choose makes a seed's plan. Each has few kinds of fault, since one that is always
// there hides the others' rare outcomes, and a run has time for only a few dozen.
func choose(seed uint64, o Options) Plan {
	rng := rand.New(rand.NewPCG(seed, 0))
	p := Plan{
		Sites: pick(rng, 1, 1, 1, 2, 2, 2, 3, 3), Nodes: pick(rng, 3, 3, 3, 3, 4, 6), Hosts: pick(rng, 1, 1, 2),
		Focus:    pick(rng, "", "", "snapshots/collect", "site/repair", "site/store", "site/store", "site/consensus", "snapshots/gate", "mesh/replicate", "mesh/expiry"),
		LinkMbit: pick(rng, 0.0, 0, 40, 10), SyncTime: pick(rng, 200*time.Microsecond, 2*time.Millisecond, 16*time.Millisecond),
		Slowness: pick(rng, 1, 2, 4),
	}
	disks, racks := pick(rng, 0, 0, 1, 2, 3), pick(rng, 0, 3)
	p.Sites, p.Nodes = cmp.Or(o.Sites, p.Sites), cmp.Or(o.Nodes, p.Nodes)
	if o.Nodes == 0 && p.Sites > 1 && rng.IntN(4) > 0 {
		p.Nodes = 3
	}
	p.Slowness += p.Sites * p.Nodes / 3 // so that a large mesh costs not much more
	p.Disks = disks
	if p.Nodes == 6 {
		p.Racks = racks
	}
	some := func(names []string, percent int) []string {
		return slices.DeleteFunc(names, func(name string) bool { return rng.IntN(100) >= percent || slices.Contains(o.Without, name) })
	}
	// Without these two nothing is ever freed.
	p.Operations = append(some(drill.Operations(), 80), some([]string{"forget", "gc"}, 100)...)
	p.Operations = slices.Compact(slices.Sorted(slices.Values(append(p.Operations, some(drill.OptInOperations(), 40)...))))

	faults, disturbances := p.possibleFaults(), disturbanceNames()
	if len(o.Only) > 0 {
		unwanted := func(name string) bool { return !slices.Contains(o.Only, name) }
		p.Faults, p.Disturbances = slices.DeleteFunc(faults, unwanted), slices.DeleteFunc(disturbances, unwanted)
		return p
	}
	// A disturbance excuses failed requests, so some runs have none.
	p.Faults, p.Disturbances = some(faults, pick(rng, 10, 20, 35)), some(disturbances, pick(rng, 0, 30, 30, 60))
	return p
}

func (p Plan) possibleFaults() (names []string) {
	for _, f := range drill.Faults() {
		if (!f.Peers || p.Sites > 1) && (!f.Disks || p.Disks > 1) && (!f.Racks || p.Racks > 0) {
			names = append(names, f.Name)
		}
	}
	return names
}

// Drill runs the drill that a seed chooses. It must be called under process.Simulate.
func Drill(seed uint64, o Options, log io.Writer) (Plan, drill.Result, error) {
	p := choose(seed, o)
	point.Plant(o.Planted)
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
	h := &hardware{world: w, sniper: newSniper(w, p.Focus)}
	h.disturbances = slices.DeleteFunc(h.allDisturbances(), func(d drill.Disturbance) bool { return !slices.Contains(p.Disturbances, d.Name) })
	result, err := drill.Run(context.Background(), drill.Config{
		Seed: seed, Duration: o.Duration, Settle: 2 * time.Minute, Hosts: p.Hosts, Slowness: p.Slowness,
		Operations: p.Operations, Faults: p.Faults, Simulator: h, Began: w.began, Evidence: "/" + Evidence, Progress: log,
	}, lab)
	return p, result, err
}
