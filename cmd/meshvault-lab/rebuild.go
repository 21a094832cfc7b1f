package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/rebuild"
)

func newRebuild(o *options) *cobra.Command {
	var (
		r        rebuild.Options
		nodes    int
		hostWork string
		timeout  time.Duration
	)
	cmd := &cobra.Command{
		Use:   "rebuild",
		Short: "Measure how fast one site on spindles rebuilds a lost node, and check every restore",
		Example: `  meshvault-lab rebuild --nodes 12 --fill 8192
  meshvault-lab rebuild --nodes 12 --fill 8192 --hosts 3 --pause 1s --pair
  meshvault-lab rebuild --nodes 24 --slow 8`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			r.Seed, r.Progress, o.loopback = o.seed, cmd.ErrOrStderr(), true // The links are not measured.
			return o.inLab(links.Config{}, func(cfg mesh.Config) (err error) {
				var remove func() error
				if r.HostDir, remove, err = proc.Scratch(cmp.Or(hostWork, cfg.Dir), o.keep); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, remove()) }()
				cfg.Nodes = nodes
				report, err := rebuild.Run(ctx, r, cfg)
				if err != nil {
					return err
				}
				return o.print(report)
			})
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&nodes, "nodes", 12, "nodes at the site, each with one spindle")
	f.IntVar(&r.FillMiB, "fill", 4096, "fill the site with this many `MiB` of noise")
	f.IntVar(&r.Hosts, "hosts", 0, "hosts that back up scattered edits and new data during the rebuild")
	f.DurationVar(&r.Pause, "pause", 0, "how long each of those hosts rests between backups, on average; with none, they keep the spindles busy")
	f.DurationVar(&r.Baseline, "baseline", 10*time.Second, "how long those hosts back up for comparison, with all nodes and then with one down")
	f.BoolVar(&r.Pair, "pair", false, "add a second site, without which each commit reads its old data to look for rot")
	f.BoolVar(&r.Replace, "replace", false, "restart the lost node with an empty disk, instead of removing it")
	f.BoolVar(&r.Drain, "drain", false, "drain the node, instead of destroying it")
	f.BoolVar(&r.Kill, "kill", false, "kill and restart another node after a third of the rebuild")
	f.IntVar(&r.Slow, "slow", 1, "slow the spindles by this `factor`, and multiply the rate by it, where cores are too few to keep them busy")
	f.StringVar(&hostWork, "host-work", "", "put the hosts' files and the restores inside this `folder` (default: as --work)")
	f.DurationVar(&timeout, "timeout", 15*time.Minute, "give up after this long")
	return cmd
}
