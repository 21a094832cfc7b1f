package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/remote"
)

func newRemote(o *options) *cobra.Command {
	var (
		run                    remote.Options
		megabytes, lossPercent float64
		nodes                  int
		congestion             string
	)
	cmd := &cobra.Command{
		Use:   "remote",
		Short: "Measure hosts that back up across a WAN link, beside one at the site",
		Example: `  meshvault-lab remote --hosts 24 --size 50
  meshvault-lab remote --hosts 1 --size 20 --mbit 5 --round-trip 40ms
  meshvault-lab remote --hosts 1 --versions monday.db,tuesday.db`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			run.Bytes, run.Link.Loss, run.Seed = int64(megabytes*1e6), lossPercent/100, o.seed
			return o.inLab(links.Config{Topology: run.Topology(), Congestion: congestion}, func(cfg mesh.Config) error {
				cfg.Nodes = nodes
				report, err := remote.Run(cmd.Context(), run, cfg)
				if err != nil {
					return err
				}
				if err := o.print(report); err != nil || len(report.Failures) == 0 {
					return err
				}
				return errors.New("some backups failed")
			})
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&run.Hosts, "hosts", 24, "number of hosts beyond the link")
	f.Float64Var(&megabytes, "size", 50, "`megabytes` of noise on each")
	f.StringSliceVar(&run.Versions, "versions", nil, "use these `files` in turn instead, and send only the last across the link")
	f.Float64Var(&run.Link.Mbit, "mbit", 200, "the link's rate in Mbit/s")
	f.DurationVar(&run.Link.RoundTrip, "round-trip", 250*time.Millisecond, "the link's round trip")
	f.Float64Var(&lossPercent, "loss", 0.01, "`percent` of packets lost")
	f.IntVar(&nodes, "nodes", 3, "nodes at the site")
	f.StringVar(&congestion, "congestion", "", "the hosts' TCP congestion control (default: the machine's)")
	return cmd
}
