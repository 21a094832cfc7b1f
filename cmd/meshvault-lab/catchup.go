package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func newCatchUp(o *options) *cobra.Command {
	var c drill.CatchUp
	var sites int
	cmd := &cobra.Command{
		Use:   "catch-up FOLDER",
		Short: "Measure how fast a site fetches a long history of the drill's snapshots",
		Long: "Measure how fast the last site fetches a long history of the drill's snapshots, and check what it then lists.\n\n" +
			"The first run fills a mesh and keeps it in FOLDER. Later runs start from a copy of that, and need the same --sites.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if sites < 2 || sites > links.MaxSites || c.Datasets < 1 || c.Snapshots < c.Datasets || o.loopback {
				return errors.New("catching up needs shaped links, two sites or more, and a snapshot for each dataset")
			}
			c.Seed, c.Dir, c.Progress = o.seed, args[0], cmd.ErrOrStderr()
			return o.inLab(links.Config{Topology: links.Standard(sites)}, func(lab mesh.Config) error {
				result, err := c.Run(cmd.Context(), lab)
				if err != nil {
					return err
				}
				return o.print(result)
			})
		},
	}
	f := cmd.Flags()
	f.IntVar(&sites, "sites", 3, "number of sites, of three nodes each")
	f.IntVar(&c.Snapshots, "snapshots", 12000, "for the first run: how many snapshots to make")
	f.IntVar(&c.Datasets, "datasets", 12, "for the first run: over how many datasets")
	f.BoolVar(&c.Small, "small", false, "for the first run: keep files to a few chunks")
	f.BoolVar(&c.Return, "return", false, "for the first run: the site was away since each dataset's first snapshot, and is not destroyed")
	f.IntVar(&c.Busy, "busy", 0, "how many datasets go on being backed up meanwhile, without a pause")
	f.BoolVar(&c.Collect, "gc", false, "run gc at the site as soon as it fetches, and time that too")
	f.DurationVar(&c.Cut, "cut", 0, "cut the site off for this long once it has a tenth of the history")
	f.StringVar(&c.Profiles, "profiles", "", "write the nodes' profiles of the fetching into this `folder`")
	return cmd
}
