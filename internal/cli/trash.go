package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/text"
)

func trashCommand(a *app) *cobra.Command {
	var filter api.SnapshotsRequest
	cmd := &cobra.Command{
		Use:   "trash",
		Short: "List the expired snapshots that have not been freed",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := refuseEmpty(cmd.Flags(), "host", "dataset"); err != nil {
				return err
			}
			all, err := listTrash(cmd.Context(), a, filter)
			if err != nil {
				return err
			}
			return printTrash(a, all)
		},
	}
	cmd.PersistentFlags().StringVar(&filter.Host, "host", "", "only the snapshots of the hosts that match this `pattern`")
	cmd.PersistentFlags().StringVar(&filter.Dataset, "dataset", "", "only the snapshots of the datasets that match this `pattern`")
	cmd.AddCommand(trashEmptyCommand(a, &filter))
	return cmd
}

func listTrash(ctx context.Context, a *app, filter api.SnapshotsRequest) (all []api.Trashed, err error) {
	among, err := amongDatasets(filter.Host, filter.Dataset)
	if err != nil {
		return nil, err
	}
	filter.Host, filter.Dataset = among.Host, among.Dataset
	err = a.listAt(ctx, func(site *client.Site) (err error) {
		all, err = site.Trash(ctx, filter)
		return err
	})
	slices.SortFunc(all, func(a, b api.Trashed) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Dataset, b.Dataset), a.Time.Compare(b.Time), a.ID.Compare(b.ID))
	})
	all = slices.CompactFunc(all, func(a, b api.Trashed) bool { return a.ID == b.ID }) // A node of release 0.6 may repeat some.
	return slices.DeleteFunc(all, func(t api.Trashed) bool { return !among.Covers(t.Host, t.Dataset) }), err
}

func printTrash(a *app, all []api.Trashed) error {
	if a.json || len(all) == 0 {
		return a.result(all, "The trash is empty.")
	}
	table := ui.NewTable(a.stdout, "ID", "TIME", "HOST", "DATASET", "SIZE", "UNDELETE HERE", "WAITING FOR")
	for _, t := range all {
		undelete := "yes"
		switch left := time.Duration(t.LeftSeconds * float64(time.Second)); {
		case t.Released:
			undelete = "no"
		case left > 0:
			undelete = "for " + config.Duration(left.Round(time.Second)).String()
		case t.Obstacle != "":
			undelete = "kept: " + t.Obstacle
		}
		table.Row(t.ID.Short(), text.Time(t.Time), t.Host, t.Dataset, text.Bytes(t.Bytes), undelete, strings.Join(t.WaitingFor, ", "))
	}
	return table.Flush()
}
