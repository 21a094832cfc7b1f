package cli

import (
	"github.com/spf13/cobra"

	"meshvault/internal/config"
	"meshvault/internal/kit"
	"meshvault/internal/trust"
)

// openKit opens the kit of the profile's mesh.
func (a *app) openKit(dir string) (*kit.Kit, error) {
	profile, err := a.profile()
	if err != nil {
		return nil, err
	}
	return kit.OpenFor(dir, profile)
}

func kitCommand(a *app) *cobra.Command {
	var dir, out string
	admin := &cobra.Command{
		Use:   "admin NAME --kit KIT --out FILE",
		Short: "Write a profile for an administrator of every site",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			k, err := kit.Open(dir)
			if err != nil {
				return err
			}
			if err := checkReplaceable(out, trust.Admin, ""); err != nil {
				return err
			}
			if err := k.WriteAdmin(args[0], out); err != nil {
				return err
			}
			profile, err := config.LoadProfile(out)
			if err != nil {
				return err
			}
			return reportGrant(a, profile, out, "Wrote")
		},
	}
	admin.Flags().StringVar(&out, "out", "", "the `file` to write")
	require(admin, "out")

	rebuild := &cobra.Command{
		Use:   "rebuild-site SITE [ADDRESS...] --kit KIT",
		Short: "Write new node folders for a site that was destroyed",
		Long: `Write new folders under KIT/nodes for a site that was destroyed, for its old addresses
or for the new ones given. Start them all on empty disks: the site keeps its name,
and fetches everything from the others.

Where KIT/nodes has a node's node.toml already, its cache and capacity are kept, and so
is listen if the address stays. All the nodes get the longest trash period of any of
those files and KIT/recovery/mesh.toml.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			k, err := kit.Open(dir)
			if err != nil {
				return err
			}
			site, err := k.RebuildSite(args[0], args[1:])
			if err != nil {
				return err
			}
			configs := map[string]string{}
			for _, node := range site.Members() {
				configs[node.Name] = k.NodeConfig(node.Name)
				a.messages.Printf("%s: %s", node.Addr, configs[node.Name])
			}
			return a.result(map[string]any{"nodes": configs}, "Copy each folder to its node, and start them all on empty disks.")
		},
	}

	cmd := groupCommand("kit", "Make credentials from the recovery kit, offline", admin, rebuild)
	cmd.PersistentFlags().StringVar(&dir, "kit", "", "the `folder` that init wrote; only its recovery/ is needed")
	_ = cmd.MarkPersistentFlagRequired("kit") // The flag exists.
	return cmd
}
