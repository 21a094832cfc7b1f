package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/packings"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

func newPackings(o *options) *cobra.Command {
	var p packings.Options
	var nodes int
	cmd := &cobra.Command{
		Use:   "packings",
		Short: "Count the WAN bytes of each kind of compressed or renamed data, beside those of its plain content",
		Example: `  meshvault-lab packings --second-tools /opt/second/bin --jobs 4
  meshvault-lab packings --only dump-zstd,wal --seed 2 --json
  meshvault-lab packings --only large-dump-gzip --mbit 400`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.loopback {
				return errors.New("the links count the bytes, so this can't work with --loopback")
			}
			if _, err := mesh.FindProgram(o.program); err != nil {
				return err
			}
			if err := proc.Require("zstd"); err != nil {
				return err
			}
			p.Workload.Seed, p.Progress = o.seed, cmd.ErrOrStderr()
			report, err := packings.Run(cmd.Context(), p, func(network links.Config, run func(mesh.Config) error) error {
				return o.inLab(network, func(cfg mesh.Config) error {
					cfg.Nodes = nodes
					return run(cfg)
				})
			})
			if err != nil {
				return err
			}
			return o.print(report)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&p.Only, "only", nil, "measure only these `packings`, and their plain content")
	f.BoolVar(&p.Large, "large", false, "add a gzip dump of about 337 MB")
	f.Float64Var(&p.Workload.Scale, "scale", 1, "size of the data")
	f.StringSliceVar(&p.Workload.Corpus, "corpus", nil, "take real files from these `folders` (default: the Go toolchain and /usr)")
	addShelfFlags(f, &p.Workload)
	f.Float64Var(&p.Mbit, "mbit", 20, "the link's rate in the measured night")
	f.BoolVar(&p.Steady, "steady", false, "give the link that rate in the earlier night too, so that the sites know it")
	f.IntVar(&nodes, "nodes", 3, "nodes at each site")
	f.IntVar(&p.Jobs, "jobs", 1, "measure this many packings at once, each on a mesh of its own")
	f.DurationVar(&p.Timeout, "timeout", 30*time.Minute, "give up on a packing after this long")
	return cmd
}

// addShelfFlags adds the flags of the packed workloads.
func addShelfFlags(f *pflag.FlagSet, cfg *workload.Config) {
	var cache string
	if dir, err := os.UserCacheDir(); err == nil {
		cache = filepath.Join(dir, "meshvault-lab")
	}
	f.StringVar(&cfg.Cache, "cache", cache, "keep the packed data in this `folder` for later runs")
	f.StringVar(&cfg.SecondTools, "second-tools", "", "a `folder` with other versions of gzip, xz and zstd, for the packed data")
}
