package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/localmesh"
	"github.com/meshvault/meshvault/internal/text"
)

func upCommand(a *app) *cobra.Command {
	var (
		dir          string
		sites, nodes int
	)
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a whole mesh on this machine, one process for each node",
		Long: `Run a whole mesh on loopback until interrupted. Run again, it reopens the same data.

  DIR/admin.profile   the profile for other commands
  DIR/data/NAME/      each node's disk
  DIR/logs/NAME.log   its log
  DIR/pids/NAME.pid   its process, which you may kill to see what happens`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			k, err := localmesh.Prepare(cmd.Context(), dir, sites, nodes)
			if err != nil {
				return err
			}
			hasSites, hasNodes := len(k.Mesh.Sites), len(k.Mesh.Sites[0].Nodes)
			if (cmd.Flags().Changed("sites") && sites != hasSites) || (cmd.Flags().Changed("nodes") && nodes != hasNodes) {
				return fmt.Errorf("%s holds a mesh of %s with %s each: leave out --sites and --nodes, or choose another folder",
					dir, text.Count(hasSites, "site"), text.Count(hasNodes, "node"))
			}
			program, err := os.Executable()
			if err != nil {
				return err
			}
			return localmesh.Run(cmd.Context(), program, k, localmesh.Events{
				Ready: func() error { return announceMesh(a, k) },
				Died:  func(err error) { a.messages.Printf("%v", err) },
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` for the mesh's credentials and data")
	cmd.Flags().IntVar(&sites, "sites", 4, "the `number` of sites")
	cmd.Flags().IntVar(&nodes, "nodes", 3, "the `number` of nodes in each site")
	require(cmd, "dir")
	return cmd
}

func announceMesh(a *app, k *kit.Kit) error {
	var names []string
	for _, site := range k.Mesh.Sites {
		names = append(names, site.Name)
	}
	return a.result(map[string]any{"ready": true, "sites": names, "profile": k.AdminProfile()},
		"ready: %s; use --profile %s", strings.Join(names, ", "), k.AdminProfile())
}
