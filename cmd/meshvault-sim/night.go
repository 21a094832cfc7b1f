package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/sim/overlay"
	"github.com/meshvault/meshvault/test/sim/realnight"
)

func nightCommand() *cobra.Command {
	cfg := realnight.NewConfig(os.Stderr)
	var length, spread time.Duration
	var product string
	var alone, asJSON bool
	cmd := &cobra.Command{
		Use:   "night",
		Short: "Measure the real night on virtual time, and compare its restores",
		Example: `  meshvault-sim night
  meshvault-sim night --product ../released --seed 2
  meshvault-sim night --length 10m --scale 0.25 --alone`,
		Args: cobra.NoArgs,
	}
	cmd.RunE = interruptible(func(ctx context.Context, _ []string) error {
		if !alone {
			cfg.Competitors = 8
		}
		if cfg.Down > 0 {
			cfg.Kill = "node"
		}
		err := cfg.MakeReal(length, cfg.Nodes)
		if cmd.Flags().Changed("spread") {
			cfg.Spread = spread
		}
		if err := cmp.Or(err, cfg.Check(true), proc.Require("zstd")); err != nil {
			return err
		}
		if cfg.Stretch < 0 || cfg.Profile && cfg.Logs == "" {
			return errors.New("--stretch can't be negative, and --profile needs --logs")
		}
		dir, err := os.MkdirTemp("", "meshvault-sim-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		program := filepath.Join(dir, "play")
		cfg.Stretch = cmp.Or(cfg.Stretch, realnight.Stretch(length))
		if err := overlay.BuildNight(ctx, program, product, cfg.Stretch); err != nil {
			return err
		}
		return realnight.Run(ctx, program, cfg, func(r *night.Report) error {
			if asJSON {
				return json.NewEncoder(os.Stdout).Encode(r)
			}
			_, err := fmt.Print(r)
			return err
		})
	})
	f := cmd.Flags()
	f.SortFlags = false
	f.Uint64Var(&cfg.Workload.Seed, "seed", 1, "decides everything")
	f.StringVar(&product, "product", "", "run the product's code of the checkout in this `folder`")
	f.BoolVar(&alone, "alone", false, "leave out the other traffic on the links into the last site")
	f.DurationVar(&length, "length", night.RealLength, "speed up the links and the hosts, for a night of this length")
	f.Float64Var(&cfg.Workload.Scale, "scale", 1, "multiply the data and the links' rates by this `factor`")
	f.DurationVar(&spread, "spread", 0, "start the hosts over this long (default: a third of the length)")
	f.BoolVar(&cfg.LargestFirst, "largest-first", false, "start the hosts with the most to send first, as a site starts its agents")
	f.IntVar(&cfg.Nodes, "nodes", 6, "nodes at each site")
	f.IntVar(&cfg.Nights, "nights", 1, "successive nights to measure")
	f.IntVar(&cfg.Backlog, "backlog", 0, "cut the last site off for this many `nights`, and heal as the measured night starts")
	f.IntSliceVar(&cfg.SecondCopy, "second-copy", nil, "keep each site's hosts only there and at one other: its `numbers` in the sites' order, from 0")
	f.IntVar(&cfg.Racks, "racks", 0, "racks at each site")
	f.IntVar(&cfg.Down, "down", 0, "kill this many `nodes` of the first site at the peak, rack by rack")
	f.DurationVar(&cfg.KillAt, "down-at", 0, "kill them this long after the start instead")
	f.IntVar(&cfg.Disks.Slowdown, "spindle-slowdown", 1, "make every spindle take this many `times` as long")
	f.StringVar(&cfg.Verify, "verify", "one", "restore each host at all sites or at one other site, or only a sample of the snapshots, or none: all, one, sample, none")
	f.IntVar(&cfg.Stretch, "stretch", 0, "slow the nodes' housekeeping by this `factor` (default: 30 in nine hours)")
	f.BoolVar(&asJSON, "json", false, "print each night as one line of JSON")
	f.StringArrayVar(&cfg.Env, "env", nil, "add `KEY=value` to the environment of nodes and hosts")
	f.StringVar(&cfg.Logs, "logs", "", "keep the nodes' logs in this new `folder`")
	f.BoolVar(&cfg.Profile, "profile", false, "add a CPU profile to the logs")
	return cmd
}
