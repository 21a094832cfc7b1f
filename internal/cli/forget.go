package cli

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/text"
)

func forgetCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget {ID... | --host PATTERN}",
		Short: "Put snapshots in the trash, at every site",
		Long: `Put snapshots in the trash. They are hidden at once, and can be undeleted for the
site's trash period. Their space is reclaimed once every site has let go of them.
Those that the floor needs stay in the trash for up to a year, unless you run "trash empty".

If one of the snapshots is unknown, held or locked, none is forgotten. To expire
snapshots by age, see "meshvault policy".

` + selectionHelp + ` Those that are held or locked are left
out. It only says how many are selected, until you add --yes. Here --before a date leaves out that day.`,
		Example: `  meshvault forget 4f2a 77c1
  meshvault forget --host 'test-*' --before 2026-01-01 --yes`,
		Args: cobra.ArbitraryArgs,
	}
	pick := addPickFlags(a, cmd)
	pick.ends = true
	yes := cmd.Flags().Bool("yes", false, "forget the snapshots that the options select")
	dryRun := cmd.Flags().BoolP("dry-run", "n", false, "only show what would be put in the trash")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		batches := [][]string{args}
		args, err := pick.specs(cmd.Context(), args, func(found choose.Selection) ([]api.SnapshotInfo, error) {
			list, err := onlyIfDecided(found)
			if err != nil {
				return nil, err
			}
			holds, err := ask(cmd.Context(), a, api.HostHolds, nil)
			if err != nil {
				return nil, err
			}
			selected := len(list)
			list = slices.DeleteFunc(list, func(s api.SnapshotInfo) bool {
				return s.Held || retention.Holds(*holds).On(&s.Snapshot) != nil || !s.LockedUntil.IsZero()
			})
			switch {
			case len(list) == 0:
				return nil, errors.New("every snapshot that matches is held or locked")
			case len(list) < selected:
				a.messages.Printf("Leaving out %s that a hold or a lock keeps.", text.Count(selected-len(list), "snapshot"))
			}
			if !*yes && !*dryRun {
				return nil, errUnconfirmed("forget " + describeSelection(list))
			}
			batches = byWholeDatasets(list)
			return list, nil
		})
		if err != nil {
			return err
		}
		if *dryRun {
			return previewForget(cmd.Context(), a, pick, batches)
		}
		changed, _, err := change(cmd.Context(), a, pick, args, api.Forget)
		if err != nil {
			return err
		}
		return a.changed(changed, "Put %s in the trash.")
	}
	return cmd
}

// byWholeDatasets divides the IDs of a selection among calls. A site sees that a dataset would be emptied only if one call names all of it.
func byWholeDatasets(list []api.SnapshotInfo) (batches [][]string) {
	datasets := map[string][]string{}
	for i := range list {
		name := list[i].Snapshot.Host + "/" + list[i].Snapshot.Dataset
		datasets[name] = append(datasets[name], list[i].ID.String())
	}
	for _, name := range slices.Sorted(maps.Keys(datasets)) {
		if last := len(batches) - 1; last >= 0 && len(batches[last])+len(datasets[name]) <= selectionBatch {
			batches[last] = append(batches[last], datasets[name]...)
		} else {
			batches = slices.AppendSeq(batches, slices.Chunk(datasets[name], api.MaxIDs))
		}
	}
	return batches
}

func previewForget(ctx context.Context, a *app, pick *picker, batches [][]string) error {
	preview := &api.ForgetPreview{Snapshots: []api.Brief{}, Emptied: []string{}}
	for _, specs := range batches {
		if err := pick.withBatch(ctx, a, specs, func(site *client.Site, ids *api.IDs) error {
			part, err := client.Call(ctx, site, api.PreviewForget, ids)
			if err == nil {
				preview.Snapshots, preview.Emptied = append(preview.Snapshots, part.Snapshots...), append(preview.Emptied, part.Emptied...)
			}
			return err
		}); err != nil {
			return err
		}
	}
	for _, dataset := range preview.Emptied {
		a.messages.Printf("warning: %s would have no snapshot left", dataset)
	}
	if !a.json && len(preview.Snapshots) > 0 {
		if err := printBriefs(a, preview.Snapshots); err != nil {
			return err
		}
	}
	return a.result(struct {
		DryRun bool `json:"dry_run"`
		*api.ForgetPreview
	}{true, preview}, "Would put %s in the trash.", text.Count(len(preview.Snapshots), "snapshot"))
}

func printBriefs(a *app, snapshots []api.Brief) error {
	table := ui.NewTable(a.stdout, "ID", "TIME", "HOST", "DATASET", "SIZE", "ORIGIN")
	for _, s := range snapshots {
		table.Row(s.ID.Short(), text.Time(s.Time), s.Host, s.Dataset, text.Bytes(s.Bytes), s.Origin)
	}
	return table.Flush()
}
