package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/tools"
	"github.com/meshvault/meshvault/test/lab/workload"
)

type nightCommand struct {
	*options
	night              night.Options
	tools              []string
	sites, nodes       int
	lossPercent, queue float64
	rateFactor         float64
	delayFactor        float64
	congestion         string
	hostWork           string
	length             time.Duration
}

func newNight(o *options) *cobra.Command {
	c := &nightCommand{options: o}
	cmd := &cobra.Command{
		Use:   "night",
		Short: "Measure a night of backups, and check that every site restores it",
		Example: `  meshvault-lab night --workload mixed --seed 1
  meshvault-lab night --workload estate --nights 60 --keep-last 7 --spindles shards --verify sample
  meshvault-lab night --workload databases --tool restic,borg,rsync,meshvault
  meshvault-lab night --workload mixed --scale 2 --rate 0.0125 --spread 5m --timeout 20m
  meshvault-lab night --workload packed --rate 0.05 --second-tools /opt/second/bin --tool borg,meshvault
  meshvault-lab night --real 10m --cubic 8 --verify one --work /dev/shm
  meshvault-lab night --workload mixed --backlog 12 --scale 0.5`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.night.Progress = cmd.ErrOrStderr()
			if c.night.During == "gc" && c.night.KeepLast == 0 && !cmd.Flags().Changed("earlier") {
				c.night.Earlier = 2
			}
			return c.run(cmd.Context())
		},
	}
	f, n := cmd.Flags(), &c.night
	f.SortFlags = false
	f.StringVar(&n.Workload.Kind, "workload", "mixed", "one of "+strings.Join(workload.Kinds(), ", "))
	f.DurationVar(&c.length, "real", 0, "play the real night, sped up to this length; that sets the workload, history, links, spindles, spread and timeout")
	f.Float64Var(&n.Workload.Scale, "scale", 1, "size of the workload")
	f.StringSliceVar(&n.Workload.Corpus, "corpus", nil, "take real files from these `folders` (default: the Go toolchain and /usr)")
	addShelfFlags(f, &n.Workload)
	f.StringSliceVar(&c.tools, "tool", []string{"meshvault"}, "run the same nights through each of these: "+strings.Join(tools.Names(), ", "))
	f.StringVar(&c.hostWork, "host-work", "", "put the hosts' files and the restores inside this `folder`; on tmpfs, meshvault reads every file each night (default: as --work)")
	f.IntVar(&c.sites, "sites", 4, "number of sites")
	f.IntVar(&c.nodes, "nodes", 6, "nodes at each site")
	f.IntVar(&n.Earlier, "earlier", 1, "nights that fill the store before any is measured")
	f.IntVar(&n.Nights, "nights", 1, "successive nights to measure")
	f.IntSliceVar(&n.SecondCopy, "second-copy", nil, "keep each site's hosts only there and at one other: its `numbers` in the sites' order, from 0")
	f.IntVar(&n.KeepLast, "keep-last", 0, "after each night, collect and apply a policy that keeps this many `snapshots` of each host")
	f.DurationVar(&n.Idle, "idle", 2*time.Second, "quiet time before a measured night")
	f.DurationVar(&n.Timeout, "timeout", 10*time.Minute, "give up on a night, or on its restores, after this long")
	f.StringVar(&n.Verify, "verify", "all", "restore each host at all sites or at one other site, or only a sample of the snapshots, or none: all, one, sample, none")
	f.Float64Var(&c.queue, "queue", 1, "the `round trips` that a link's queue holds")
	f.Float64Var(&c.lossPercent, "loss", 0.01, "`percent` of packets lost")
	f.Float64Var(&c.rateFactor, "rate", 1, "multiply every link's rate by this `factor`")
	f.Float64Var(&c.delayFactor, "delay", 1, "multiply every link's round trip by this `factor`")
	f.Float64Var(&n.EarlierRate, "earlier-rate", 1, "the same `factor` as --rate, for the earlier nights")
	f.Float64Var(&n.EarlierDelay, "earlier-delay", 1, "the same `factor` as --delay, for the earlier nights")
	f.StringVar(&n.SlowLink, "slow-link", "", "multiply the rate between two sites by a factor, as in `0-3=0.025`; 0 cuts the link")
	f.DurationVar(&n.Spread, "spread", 0, "start the hosts one after another over this long, in a random order")
	f.IntVar(&n.Competitors, "cubic", 0, "share each link into the last site with this many CUBIC `flows`")
	f.StringVar(&c.congestion, "congestion", "", "the sites' default TCP congestion control (default: the machine's)")
	f.IntVar(&n.Backlog, "backlog", 0, "cut the last site off for this many `nights`, and heal as the measured night starts")
	f.IntVar(&n.Skip, "skip", 0, "let the hosts change for this many `nights` without a backup, to find what the newest snapshots of a --backlog need")
	f.DurationVar(&n.HealLead, "heal-lead", 0, "with --backlog, heal the cut this long before the night starts")
	f.DurationVar(&n.CutFor, "cut-for", 30*time.Second, "with --backlog, keep the cut for at least this long")
	f.StringVar(&n.Kill, "kill", "", "kill a node or the leader at the peak: node, leader")
	f.BoolVar(&n.Pause, "pause", false, "with --kill, pause that node instead")
	f.IntVar(&n.Crawl, "crawl", 0, "with --kill and --spindles, slow that node's spindle by this `factor` instead")
	f.DurationVar(&n.KillAt, "kill-at", 0, "kill this long after the start instead")
	f.StringVar(&n.During, "during", "", "run one of gc, scrub and rebuild during the night")
	f.IntVar(&n.FaultSite, "fault-site", 0, "`index` of the site whose node is killed or rebuilt")
	f.StringVar(&n.Disks.Spindles, "spindles", "", "give each node a cold spinning disk, for its shards or for all that it keeps: shards, all")
	f.Int64Var(&n.Disks.SizeMiB, "spindle-size", 4096, "each spindle's size in `MiB`")
	f.Int64Var(&n.Disks.FlashMiB, "flash-size", 0, "leave each node about this many `MiB` of flash for shards (default: a twentieth of its spindle)")
	f.IntVar(&n.Disks.Slowdown, "spindle-slowdown", 1, "make every spindle take this many `times` as long")
	f.DurationVar(&n.Disks.Settle, "settle", 0, "count what spindles and nodes do for this long after the night, too")
	f.BoolVar(&n.Disks.ColdFlash, "cold-flash", false, "back up enough noise to fill the nodes' flash before each measurement")
	f.StringVar(&n.Profiles, "profiles", "", "write each node's profiles of the last night into this `folder`, for go tool pprof")
	f.IntVar(&n.Disks.Restores, "time-restores", 0, "time cold restores of this many `hosts`, the largest of each kind first, at their own site and at the next")
	return cmd
}

func (c *nightCommand) run(ctx context.Context) error {
	if c.sites < 2 || c.sites > links.MaxSites || c.nodes < 1 || len(c.tools) == 0 {
		return fmt.Errorf("a night needs a tool, and 2 to %d sites with nodes", links.MaxSites)
	}
	c.night.Workload.Seed = c.seed
	c.night.Links = links.Standard(c.sites).With(func(_, _ int, s *links.Shape) {
		s.Mbit, s.Loss, s.Queue = s.Mbit*c.rateFactor, c.lossPercent/100, c.queue
		s.RoundTrip = time.Duration(float64(s.RoundTrip) * c.delayFactor)
	})
	if c.length != 0 {
		if err := c.night.MakeReal(c.length, c.nodes); err != nil {
			return err
		}
	}
	for _, c.night.Tool = range c.tools {
		if err := cmp.Or(c.night.Check(!c.loopback), c.preflight()); err != nil {
			return err
		}
	}
	var reports []*night.Report
	for _, c.night.Tool = range c.tools {
		err := c.inLab(links.Config{Topology: c.night.Links, Congestion: c.congestion}, func(cfg mesh.Config) (err error) {
			var remove func() error
			if c.night.HostDir, remove, err = proc.Scratch(cmp.Or(c.hostWork, cfg.Dir), c.keep); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, remove()) }()
			cfg.Nodes = c.nodes
			return night.Run(ctx, c.night, cfg, func(r *night.Report) error {
				for _, other := range reports {
					if other.Night == r.Night {
						r.CompareWith(other)
					}
				}
				reports = append(reports, r)
				return c.print(r)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// preflight finds a missing program before minutes have gone into the tools ahead of it.
func (c *nightCommand) preflight() error {
	if c.night.Tool == "meshvault" {
		if _, err := mesh.FindProgram(c.program); err != nil {
			return err
		}
		return proc.Require("zstd")
	}
	return proc.Require("zstd", "rsync", c.night.Tool)
}
