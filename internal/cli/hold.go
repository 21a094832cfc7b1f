package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
)

func holdCommand(a *app) *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "hold [--remove] ID...",
		Short: "Keep snapshots from expiring",
		Long: `Keep snapshots from being forgotten or expired by a policy, at every site, until
the hold is removed. A snapshot in the trash is undeleted too.

` + aloneHelp,
		Args: cobra.MinimumNArgs(1),
	}
	pick := addPickFlags(cmd)
	cmd.Flags().BoolVar(&remove, "remove", false, "remove the holds instead")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if remove {
			return unhold(cmd.Context(), a, pick, args)
		}
		return keep(cmd.Context(), a, pick, args, api.Hold, "Holding %s.")
	}
	return cmd
}

func unhold(ctx context.Context, a *app, pick *picker, specs []string) error {
	ids, resp, err := change(ctx, a, pick, specs, api.Unhold)
	if err != nil {
		return err
	}
	if len(resp.NotHeld) > 0 {
		a.messages.Printf("warning: this site knows of no hold on %s; one that it has yet to hear of will stay", nameSnapshots(resp.NotHeld))
	}
	if len(resp.NotHeld) == len(ids) {
		return a.changed(ids, "Found no hold on %s.")
	}
	return a.changed(ids, "Removed the hold on %s.")
}
