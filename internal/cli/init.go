package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/kit"
)

func initCommand(a *app) *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "init MESH.toml --out KIT",
		Short: "Found a mesh: write its credentials and each node's configuration",
		Long: `Found a mesh. This contacts nothing, and writes:

  KIT/nodes/NAME/     copy each to its node, and start it with "meshvault serve"
  KIT/admin.profile   an administrator of every site
  KIT/recovery/       keep offline: it adds nodes and sites, and rebuilds lost ones

MESH.toml has one block for each site:

  [[site]]
  name  = "hamburg"
  nodes = ["192.0.2.1:7401", "192.0.2.2:7401", "192.0.2.3:7401"]
  trash = "7d"   # optional: how long an expired snapshot can be undeleted`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			mesh, err := config.LoadMesh(args[0])
			if err != nil {
				return err
			}
			k, err := kit.Create(out, mesh)
			if err != nil {
				return err
			}
			nodes := map[string]string{}
			for _, site := range mesh.Sites {
				for _, node := range site.Members() {
					nodes[node.Name] = k.NodeConfig(node.Name)
				}
			}
			return a.result(map[string]any{"profile": k.AdminProfile(), "nodes": nodes},
				"Wrote %s and %d folders under %s. Copy each to its node, and keep %s offline.",
				k.AdminProfile(), len(nodes), filepath.Join(out, "nodes"), filepath.Join(out, "recovery"))
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `folder` to write")
	require(cmd, "out")
	return cmd
}
