package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/objects"
)

func newBuckets(o *options) *cobra.Command {
	var (
		run                     objects.Options
		tools                   []string
		sites, nodes            int
		mebibytes, night, speed float64
	)
	cmd := &cobra.Command{
		Use:   "buckets",
		Short: "Measure buckets, or MinIO with site replication",
		Example: `  meshvault-lab buckets --workload full --size 320 --link-speed 0.1 --tool meshvault,minio
  meshvault-lab buckets --workload logs --size 16 --count 40
  meshvault-lab buckets --workload noise --size 128 --count 12 --sites 1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			run.Bytes, run.Night, run.Seed = int(mebibytes*(1<<20)), int(night*(1<<20)), o.seed
			topology := links.Standard(max(sites, 1)).With(func(_, _ int, s *links.Shape) { s.Mbit *= speed })
			for _, run.Tool = range tools {
				err = errors.Join(err, o.inLab(links.Config{Topology: topology, Congestion: "bbr"}, func(cfg mesh.Config) error {
					cfg.Nodes = max(nodes, 1)
					report, err := objects.Run(cmd.Context(), run, cfg)
					if err != nil {
						return err
					}
					return o.print(report)
				}))
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&run.Workload, "workload", "full", "full, logs or noise")
	f.StringSliceVar(&tools, "tool", []string{"meshvault"}, "meshvault, minio or both")
	f.Float64Var(&mebibytes, "size", 16, "`MiB` of the database, or of each segment or object")
	f.IntVar(&run.Count, "count", 40, "number of segments or objects")
	f.DurationVar(&run.Every, "every", time.Second, "mean time between segments")
	f.Float64Var(&night, "night", 0, "`MiB` that hosts back up at each site as the segments begin")
	f.BoolVar(&run.Cut, "cut", false, "cut the first site off during the second full backup")
	f.BoolVar(&run.Gzip, "gzip", false, "compress the files of full backups")
	f.Float64Var(&speed, "link-speed", 1, "multiply the links' rates by this")
	f.IntVar(&sites, "sites", 4, "number of sites")
	f.IntVar(&nodes, "nodes", 3, "nodes at each site")
	return cmd
}
