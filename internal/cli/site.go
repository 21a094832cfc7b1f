package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/text"
)

func siteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "site", Short: "List, add and retire the sites of the mesh"}
	cmd.AddCommand(siteListCommand(a), siteAddCommand(a), siteRetireCommand(a), siteLostCommand(a), siteNewCommand(a))
	return cmd
}

func siteListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the sites, and what each keeps from being freed",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			mesh, err := ask(cmd.Context(), a, api.ListSites, nil)
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(mesh)
			}
			table := ui.NewTable(a.stdout, "SITE", "NODES", "STATE", "HOLDS BACK")
			for _, site := range mesh.Sites {
				held := "nothing"
				if site.HoldsBack.Snapshots > 0 {
					held = text.Count(site.HoldsBack.Snapshots, "snapshot") + ", " + text.Bytes(site.HoldsBack.Bytes)
				}
				table.Row(site.Name, len(site.Nodes), siteState(mesh.Site, &site), held)
			}
			if len(mesh.Unsynced) > 0 {
				defer a.messages.Printf("%s has not heard from %s since it started, so it cannot release snapshots yet",
					mesh.Site, strings.Join(mesh.Unsynced, ", "))
			}
			return table.Flush()
		},
	}
}

func siteState(here string, site *api.MeshSite) string {
	switch {
	case len(site.Unacknowledged) > 0:
		return "retiring, waits for " + strings.Join(site.Unacknowledged, ", ")
	case site.Retired && site.InContact:
		return "retired, but running"
	case site.Retired:
		return "retired"
	case site.Name == here:
		return "this site"
	case !site.InContact:
		return "out of contact since " + text.Time(site.Since)
	case site.Problem != "":
		return site.Problem
	}
	return "in contact since " + text.Time(site.Since)
}

// addToKit records a new site, which may take over the addresses of retired ones.
func (a *app) addToKit(ctx context.Context, k *kit.Kit, site config.MeshSite) error {
	if clash := k.CheckApart(site); clash != nil {
		mesh, err := call(ctx, a, api.ListSites, nil)
		if err != nil {
			return errors.Join(clash, err)
		}
		var retired []string
		for _, other := range mesh.Sites {
			if other.Retired {
				retired = append(retired, other.Name)
			}
		}
		if err := k.CheckApart(site, retired...); err != nil {
			return err
		}
	}
	return k.AddSite(site)
}

func siteAddCommand(a *app) *cobra.Command {
	var dir string
	var trash config.Duration
	cmd := &cobra.Command{
		Use:   "add NAME [ADDRESS...] --kit KIT",
		Short: "Add a site to the running mesh, or take a retired one back",
		Long: `Write the folders of a new site's nodes into KIT/nodes/, one for each address, and
have a running site sponsor it. Then copy each folder to its node and start it.
The new site copies every snapshot from the others.

Without addresses, this adds a site that the kit already has, such as a retired one.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			k, err := a.openKit(dir)
			if err != nil {
				return err
			}
			site := config.MeshSite{Name: args[0], Nodes: args[1:]}
			if cmd.Flags().Changed("trash") {
				site.Trash = new(trash.String())
			}
			if len(site.Nodes) > 0 {
				if err := a.addToKit(cmd.Context(), k, site); err != nil {
					return err
				}
			} else if site.Trash != nil {
				return errors.New("--trash is for a new site: an existing one has it in each node.toml")
			}
			added, err := k.Site(site.Name)
			if err != nil {
				return err
			}
			if _, err := call(cmd.Context(), a, api.AddSite, &record.Site{Name: added.Name, Nodes: added.Nodes, Key: added.Key}); err != nil {
				return fmt.Errorf("the kit has site %s, but the mesh has not taken it; repeat this command: %w", site.Name, err)
			}
			failover.RememberSites(a.loaded, []api.SiteNodes{{Name: added.Name, Nodes: added.Nodes}})
			nodes := map[string]string{}
			for _, node := range (config.MeshSite{Name: added.Name, Nodes: added.Nodes}).Members() {
				nodes[node.Name] = k.NodeConfig(node.Name)
				if len(site.Nodes) == 0 {
					continue // Its folders are not new.
				}
				if err := registerNode(cmd.Context(), a, nodes[node.Name]); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			folders := "that they have"
			if len(site.Nodes) > 0 {
				folders = filepath.Join(dir, "nodes", site.Name+"-*")
			}
			return a.result(map[string]any{"site": site.Name, "nodes": nodes}, "Added site %s. Run its nodes with the folders %s.", site.Name, folders)
		},
	}
	cmd.Flags().StringVar(&dir, "kit", "", "the `folder` that init wrote, with its recovery/")
	cmd.Flags().Var(&trash, "trash", "how long the new site lets an expired snapshot be undeleted (default 7d)")
	cmd.Flags().Lookup("trash").DefValue = ""
	require(cmd, "kit")
	return cmd
}

func siteRetireCommand(a *app) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "retire NAME...",
		Short: "Stop waiting for sites that are gone for good",
		Long: `Say that sites are gone for good. Once every remaining site has acknowledged that,
expired snapshots no longer wait for them. "meshvault site lost" then lists the
snapshots that only they had.

If a retired site returns after all, its snapshots are imported, and
"meshvault site add" makes it a member again.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := call(cmd.Context(), a, api.RetireSites, &api.RetireRequest{Sites: args, Force: force}); err != nil {
				return err
			}
			retired := strings.Join(args, ", ")
			lost, err := awaitLost(cmd.Context(), a.findLost, a.messages.Printf)
			if err != nil {
				return fmt.Errorf("retired %s, but run `meshvault site lost` to learn what is lost: %w", retired, err)
			}
			if len(lost.Snapshots) > 0 {
				a.messages.Printf("no remaining site has the whole of %s: see `meshvault site lost`", text.Count(len(lost.Snapshots), "snapshot"))
			}
			a.noteLostTrash(lost)
			for _, site := range lost.Running {
				a.messages.Printf("%s is running, and may yet confirm the backups that it has begun: stop it only once those have ended and `meshvault site lost` is empty", site)
			}
			a.messages.Printf("the nodes of %s and the credentials that they issued still work: see `meshvault credential list`", retired)
			return a.result(map[string]any{"retired": args, "lost": lost.Snapshots}, "Retired %s.", retired)
		},
	}
	cmd.Flags().BoolVar(&force, "force", false, "retire a site even though it answers")
	return cmd
}

func siteNewCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "is-new NAME",
		Short: "Say that an empty site has never run, so that it stops waiting for sites that have yet to start",
		Long: `A site that starts empty can't tell whether it is new or has lost its disks. It takes backups, but it
is not healthy until it has heard from all the other sites, or, if it has never run, has the whole catalog of one.
If you start one site of a new mesh well before the rest, say so with this command.
It is refused once another site has shown that this one has run before.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.siteName = args[0]
			if _, err := call(cmd.Context(), a, api.DeclareNew, nil); err != nil {
				return err
			}
			return a.result(map[string]string{"new": args[0]}, "Site %s no longer waits for sites that have never started.", args[0])
		},
	}
}
