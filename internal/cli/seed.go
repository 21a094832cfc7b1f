package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/seed"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func seedCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seed",
		Short: "Carry what a site lacks to it on disks",
		Example: `  meshvault seed export --site hamburg --for singapore --to /mnt/a /mnt/b
  meshvault seed import --site singapore /mnt/a /mnt/b`,
	}
	cmd.AddCommand(seedExportCommand(a), seedImportCommand(a))
	return cmd
}

// seedSummary is the result of both commands.
type seedSummary struct {
	Site      string       `json:"site"`
	Snapshots uint64       `json:"snapshots,omitempty"`
	Chunks    uint64       `json:"chunks"`
	Bytes     uint64       `json:"bytes"`
	Faults    []seed.Fault `json:"faults,omitempty"`
	// BacklogOnly means that the disks are enough only if a site that is out of contact has kept its data.
	BacklogOnly bool `json:"backlog_only,omitempty"`
	// Omitted is what the disks lack because the exporting site does.
	Omitted *api.Omitted `json:"omitted,omitempty"`
}

// seeding runs work at the first site that answers, and shows its progress.
func (a *app) seeding(ctx context.Context, doing string, work func(*client.Site, *seed.Tally) error) (summary seedSummary, err error) {
	var tally seed.Tally
	defer a.messages.Progress(func() string { return doing + ", " + text.Bytes(tally.Bytes.Load()) })()
	err = a.failover(rpc.Conflict).Run(ctx, func(sites []*client.Site) error {
		summary.Site = sites[0].Name
		return work(sites[0], &tally)
	})
	summary.Snapshots, summary.Chunks, summary.Bytes = tally.Snapshots.Load(), tally.Chunks.Load(), tally.Bytes.Load()
	return summary, err
}

func seedExportCommand(a *app) *cobra.Command {
	var export seed.Export
	var backlog bool
	cmd := &cobra.Command{
		Use:   "export --for SITE --to DIR...",
		Short: "Write what a site lacks onto disks",
		Long: `Export writes the data of every snapshot that a site doesn't list, encrypted, onto one or
more disks at once. Run again with the same folders, it writes only what they don't hold yet.
A site that is rebuilding can't tell what another lacks, so it is passed over. One that is
behind, or keeps only a share, can't write all: the result counts what the disks still lack, and says where that is.

A site that is out of contact may have lost its data. Its backlog is written first, and
then, as far as the disks have room, all that it last said that it had.`,
		RunE: func(cmd *cobra.Command, more []string) error {
			if err := refuseRemote("to", more); err != nil {
				return err
			}
			export.Dirs, export.Scratch = append(export.Dirs, more...), os.TempDir()
			var whole bool
			var omitted *api.Omitted
			summary, err := a.seeding(cmd.Context(), "exporting", func(site *client.Site, tally *seed.Tally) error {
				if site.Name != export.For { // Run refuses that one.
					if err := checkComplete(cmd.Context(), site); err != nil {
						return err
					}
				}
				unheard, err := outOfContact(cmd.Context(), site, export.For)
				if err != nil {
					return err
				}
				// This comes first, since the export may miss a snapshot that arrives meanwhile.
				ask := &api.SeedOmittedRequest{For: export.For, All: export.All || unheard && !backlog, Each: true}
				if omitted, err = client.Call(cmd.Context(), site, api.SeedOmitted, ask); err != nil {
					return err
				}
				omitted = seed.StillOmitted(omitted, export.Dirs, ask.All)
				export.From, export.Tally, whole = site, tally, export.All || !unheard
				if err = export.Run(cmd.Context()); err == nil && !whole && !backlog {
					whole, err = a.exportTheRest(cmd.Context(), export)
				}
				for id := range tally.Gone.Range {
					a.messages.Printf("warning: snapshot %s left site %s during the export, so the disks may lack some of its data", id.(record.ID).Short(), site.Name)
				}
				return err
			})
			if err != nil {
				return err
			}
			if omitted.Snapshots > 0 {
				summary.Omitted = omitted
				a.messages.Printf("warning: the disks lack %s that %s does not have; repeat this with the same folders at %s",
					text.Count(omitted.Snapshots, "snapshot"), summary.Site, strings.Join(omitted.Sites, ", "))
			}
			if summary.BacklogOnly = !whole; !whole {
				return a.result(summary, "the disks hold the backlog of %s, %s at %s; this run wrote %s; if that site has lost its data, repeat this with --all and enough disks",
					export.For, text.Count(summary.Snapshots, "snapshot"), summary.Site, text.Bytes(summary.Bytes))
			}
			return a.result(summary, "the disks hold what %s lacks of %s at %s; this run wrote %s",
				export.For, text.Count(summary.Snapshots, "snapshot"), summary.Site, text.Bytes(summary.Bytes))
		},
	}
	cmd.Flags().StringVar(&export.For, "for", "", "the `site` that the disks will go to")
	cmd.Flags().StringArrayVar(&export.Dirs, "to", nil, "a `folder` on a disk; more may follow it")
	cmd.Flags().BoolVar(&export.All, "all", false, "write every snapshot, for a site that has lost its data and has yet to say so")
	cmd.Flags().BoolVar(&backlog, "backlog", false, "write only the backlog, for a site that is out of contact and has kept its data")
	cmd.MarkFlagsMutuallyExclusive("all", "backlog")
	_ = cmd.MarkFlagRequired("for") // The flags exist.
	_ = cmd.MarkFlagRequired("to")
	return cmd
}

// outOfContact reports whether a site can't know what another lacks today.
func outOfContact(ctx context.Context, from *client.Site, other string) (bool, error) {
	mesh, err := client.Call(ctx, from, api.ListSites, nil)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(mesh.Sites, func(site api.MeshSite) bool { return site.Name == other && !site.InContact }), nil
}

// exportTheRest adds to an export what the site last said that it had, and reports whether there was room.
func (a *app) exportTheRest(ctx context.Context, export seed.Export) (whole bool, err error) {
	a.messages.Printf("The disks hold the backlog of %s. It is out of contact and may have lost its data, so the rest follows; --backlog leaves that out.", export.For)
	backlog := export.Tally.Snapshots.Swap(0)
	export.All = true
	if err = export.Run(ctx); errors.Is(err, seed.ErrDisksFull) {
		export.Tally.Snapshots.Store(backlog)
		return false, nil
	}
	return err == nil, err
}

func seedImportCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "import DIR...",
		Short: "Take disks in at a site",
		Long: `Import gives a site the data on disks that "seed export" wrote: the site that they
were written for, unless --site names another.
Disks may come in any order, and twice. The site lists each snapshot once it has all of it.

The exit code is 1 if a disk is damaged or from another mesh. All that can be read is taken even so.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if sites := seed.Destinations(dirs); a.siteName == "" && len(sites) > 1 {
				return fmt.Errorf("one disk is for %s and another for %s; import them separately, or choose the site with --site", sites[0], sites[1])
			} else if a.siteName == "" && len(sites) == 1 {
				a.siteName = sites[0]
			}
			var faults []seed.Fault
			summary, err := a.seeding(cmd.Context(), "importing", func(site *client.Site, tally *seed.Tally) (err error) {
				faults, err = seed.Import(cmd.Context(), site, dirs, tally)
				return err
			})
			if err != nil {
				return err
			}
			summary.Faults = faults
			for _, fault := range faults {
				a.messages.Printf("%s: %s", fault.Dir, fault.Problem)
			}
			if err := a.result(summary, "site %s took in %s, %s", summary.Site, text.Count(summary.Chunks, "chunk"), text.Bytes(summary.Bytes)); err != nil || len(faults) == 0 {
				return err
			}
			return fmt.Errorf("%s could not be taken in whole", text.Count(len(faults), "disk"))
		},
	}
}
