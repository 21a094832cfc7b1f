package cli

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// openKit opens the kit of the profile's mesh.
func (a *app) openKit(dir string) (*kit.Kit, error) {
	profile, err := a.profile()
	if err != nil {
		return nil, err
	}
	return kit.OpenFor(dir, profile)
}

// announceTimeout keeps a command that is meant to work offline from waiting long.
const announceTimeout = 3 * time.Second

// announce shows a new mesh administrator to the sites, which enter it in the
// register at its first call. It reports whether any has.
func announce(ctx context.Context, profile *config.Profile) bool {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var heard atomic.Bool
	for _, site := range profile.Sites {
		calls.Go(func() {
			c := rpc.NewClient(profile.Credentials, rpc.Options{Site: site.Name})
			defer c.Close()
			req := &api.CredentialsRequest{Role: trust.Admin, Name: profile.Credentials.Identity().Name}
			if _, err := client.Call(ctx, client.New(site.Name, c, site.Nodes), api.Credentials, req); err == nil {
				heard.Store(true)
			}
		})
	}
	calls.Wait()
	return heard.Load()
}

func kitCommand(a *app) *cobra.Command {
	var dir, out string
	admin := &cobra.Command{
		Use:   "admin NAME --kit KIT --out FILE",
		Short: "Write a profile for an administrator of every site",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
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
			if !announce(cmd.Context(), profile) {
				a.messages.Printf("No site answered, so the profile is listed only from its first use. Until then it can be revoked by its key.")
			}
			return reportGrant(a, profile, out, "Wrote")
		},
	}
	admin.Flags().StringVar(&out, "out", "", "the `file` to write")
	require(admin, "out")

	rebuild := &cobra.Command{
		Use:   "rebuild-site SITE [[NAME=]ADDRESS...] --kit KIT",
		Short: "Write new node folders for a site that was destroyed",
		Long: `Write new folders under KIT/nodes for a site that was destroyed, for its old addresses
or for the new ones given. Start each node on its own old data folder and disks if
those survive, and otherwise on empty ones. The site keeps its name and all that the
disks hold, and fetches the rest from the other sites. Should the old machines come
back, they take no more backups, and the sites copy what only they have.

A data folder serves only the node of its name. Addresses go to the nodes in the order
of their names, as the kit last knew them. If they do not fit those nodes, as when
their number differs, they go to SITE-1, SITE-2 and so on. To choose the names, write
each as NAME=ADDRESS. A node gets the rack that its name had.

Where KIT/nodes has a node's node.toml already, its cache and capacity are kept, and so
is listen if the address stays. All the nodes get the longest trash period of any of
those files and KIT/recovery/mesh.toml.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			k, err := kit.Open(dir)
			if err != nil {
				return err
			}
			site, err := k.ReinstallSite(args[0], args[1:])
			if err != nil {
				return err
			}
			if err := k.CheckApart(site); err != nil {
				a.messages.Printf("warning: %v; unless the first one's site is retired, repeat this command with another address", err)
			}
			configs, rackless := map[string]string{}, []string{}
			for _, node := range site.Members() {
				configs[node.Name] = k.NodeConfig(node.Name)
				a.messages.Printf("%s: %s", node.Addr, configs[node.Name])
				if written, err := config.LoadNode(configs[node.Name]); err == nil && written.Rack == "" {
					rackless = append(rackless, node.Name)
				}
			}
			if len(rackless) > 0 && len(rackless) < len(configs) {
				a.messages.Printf("warning: the kit knows no rack for %s; set rack in each one's node.toml before you start it", strings.Join(rackless, ", "))
			}
			return a.result(map[string]any{"nodes": configs}, "Copy each folder to its node, and start them all: on their old data if it survives, and otherwise on empty disks.")
		},
	}

	cmd := groupCommand("kit", "Make credentials from the recovery kit, offline", admin, rebuild)
	cmd.PersistentFlags().StringVar(&dir, "kit", "", "the `folder` that init wrote; only its recovery/ is needed")
	_ = cmd.MarkPersistentFlagRequired("kit") // The flag exists.
	return cmd
}
