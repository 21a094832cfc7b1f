// Two-down times a site's nights with all of its nodes, and then with two or more of them dead. After the last backup it kills
// another, and compares every host's restore with its source. It prints a line for each step. See docs/dev/lab.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/measure"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/workload"
)

type bench struct {
	program, earlier, work           string
	nodes, racks, down, nights, slow int
	wait                             time.Duration
	load                             workload.Config
	spindles, pair, stay, move       bool

	mesh  *mesh.Mesh
	site  *mesh.Site
	fleet *workload.Workload
	// saved counts the snapshots so far.
	saved int
}

func main() {
	b := bench{load: workload.Config{Sites: 1}}
	flag.StringVar(&b.program, "meshvault", "./meshvault", "the program")
	flag.StringVar(&b.earlier, "earlier", "", "a program that runs the healthy nights, and from which the site is then upgraded")
	flag.BoolVar(&b.move, "move", false, "after the upgrade, run nights while the packs move over, and wait until all have")
	flag.BoolVar(&b.pair, "pair", false, "add a second site, 80 ms away")
	flag.BoolVar(&b.stay, "stay", false, "keep the hosts from backing up at that site")
	flag.StringVar(&b.work, "work", "/dev/shm", "folder for the nodes")
	flag.StringVar(&b.load.Dir, "host-work", "/var/tmp", "folder for the hosts' files")
	flag.StringVar(&b.load.Kind, "workload", "estate", "one of the lab's fleets")
	flag.Float64Var(&b.load.Scale, "scale", 0.25, "size of the fleet")
	flag.Uint64Var(&b.load.Seed, "seed", 1, "seed of the data")
	flag.IntVar(&b.nodes, "nodes", 12, "nodes of the site, from six up")
	flag.IntVar(&b.racks, "racks", 0, "racks of the site")
	flag.IntVar(&b.down, "down", 2, "nodes to kill")
	flag.IntVar(&b.nights, "nights", 3, "nights of each step")
	flag.BoolVar(&b.spindles, "spindles", false, "keep the shards on cold spindles, with 24 MiB of flash")
	flag.IntVar(&b.slow, "slow", 1, "times as long that the spindles take, so that a rebuild fits on few cores")
	flag.DurationVar(&b.wait, "wait", 0, "how long the two nodes are down before the night; their rebuild starts after a minute")
	flag.Parse()
	if err := measure.Run(b.run, "two-down-", &b.work, &b.load.Dir); err != nil {
		log.Fatal(err)
	}
}

func (b *bench) run(ctx context.Context) (err error) {
	if b.fleet, err = workload.New(ctx, b.load); err != nil {
		return err
	}
	cfg := mesh.Config{Program: filepath.Join(b.work, "meshvault"), Dir: b.work, Sites: 1, Nodes: b.nodes, Racks: b.racks}
	if b.spindles {
		cfg.Spindles, cfg.SpindleSize = "shards", 64<<30
	}
	if b.pair {
		if cfg.Network, err = links.New(links.Config{Topology: links.Standard(2), Seed: b.load.Seed}); err != nil {
			return err
		}
		defer cfg.Network.Close()
		cfg.Sites = 2
	}
	if err := b.link(cmp.Or(b.earlier, b.program)); err != nil {
		return err
	}
	if b.mesh, err = mesh.Start(ctx, cfg); err != nil {
		return err
	}
	defer b.mesh.Close()
	b.site = b.mesh.Sites[0]
	return b.play(ctx)
}

func (b *bench) play(ctx context.Context) error {
	if err := b.playNights(ctx, "all up", 1+b.nights); err != nil {
		return err
	}
	if err := b.upgrade(ctx); err != nil {
		return err
	}
	status, err := b.status(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("%d packs with %d MB take %.3f times that\n", status.Storage.Packs, status.Storage.Bytes/1e6, float64(status.Storage.UsedBytes)/float64(status.Storage.Bytes))
	victims := b.expendable(status)
	if len(victims) <= b.down {
		return errors.New("the site can't lose so many nodes and keep most of its voters")
	}
	// The files change first, so that repair gets no head start.
	if err := b.prepare(ctx); err != nil {
		return err
	}
	for _, n := range victims[:b.down] {
		n.Kill()
	}
	time.Sleep(b.wait)
	if err := b.await(ctx, func(s *api.SiteStatus) bool { return countDown(s) == b.down }); err != nil {
		return err
	}
	label := fmt.Sprint(b.down, " down")
	if err := errors.Join(b.backUp(ctx, label), b.playNights(ctx, label, b.nights-1)); err != nil {
		return err
	}
	victims[b.down].Kill()
	return b.verify(ctx)
}
