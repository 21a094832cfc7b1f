package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/sim"
	"github.com/meshvault/meshvault/test/sim/batch"
)

func nightCommand() *cobra.Command {
	var n sim.Nights
	var seed uint64
	var profile bool
	cfg := batch.Config{Parallel: 1, Progress: os.Stderr}
	cmd := &cobra.Command{
		Use:   "night",
		Short: "Play whole nights of a fleet on four sites, with data and links scaled down alike",
		Example: `  meshvault-sim night --hosts 125 --window 5m --scale 1000
  meshvault-sim night --hosts 250 --window 10m --scale 1000 --nights 7 --away 5`,
		Args: cobra.NoArgs,
	}
	cmd.RunE = interruptible(func(ctx context.Context, _ []string) error {
		description, err := json.Marshal(n)
		if err = errors.Join(err, n.Check()); err != nil {
			return err
		}
		cfg.Args = []string{"--nights", string(description), "--profile=" + strconv.FormatBool(profile)}
		var failure error
		err = withProgram(ctx, false, func(program string) error {
			cfg.Program = program
			return batch.Run(ctx, cfg, func(yield func(uint64) bool) { yield(seed) }, func(o *batch.Outcome) bool {
				fmt.Printf("%s%v of virtual time in %v of CPU %s\n", o.Text, o.Virtual.Round(time.Second), o.CPU.Round(time.Second), o.Evidence)
				if o.Failed() {
					failure = errors.New(o.Error)
				}
				return true
			})
		})
		return errors.Join(err, failure)
	})
	f := cmd.Flags()
	f.Uint64Var(&seed, "seed", 1, "decides everything")
	f.IntVar(&n.Hosts, "hosts", 12000, "number of hosts")
	f.IntVar(&n.Nodes, "nodes", 3, "number of nodes at each site")
	f.IntVar(&n.Nights, "nights", 1, "number of nights")
	f.IntVar(&n.Away, "away", 0, "for how many nights, from the second, the most remote site is cut off")
	f.DurationVar(&n.Window, "window", 8*time.Hour, "the time in which a night's backups start")
	f.DurationVar(&n.Day, "day", 24*time.Hour, "the time from one night to the next")
	f.Float64Var(&n.Scale, "scale", 2000, "what the rate of each link is divided by")
	f.Float64Var(&n.Load, "load", 0.6, "a night's new bytes, as a share of what the most remote site's links carry in the window")
	f.StringArrayVar(&n.Env, "env", nil, "KEY=value for every node and command")
	f.StringVar(&cfg.Evidence, "evidence", filepath.Join(os.TempDir(), "meshvault-sim"), "the `folder` for the logs, if the run fails")
	f.BoolVar(&cfg.KeepAll, "keep", false, "keep the logs in any case")
	f.BoolVar(&profile, "profile", false, "add a CPU profile to what is kept")
	f.DurationVar(&cfg.Timeout, "timeout", 6*time.Hour, "the real time after which the run counts as stuck")
	return cmd
}
