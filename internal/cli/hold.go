package cli

import (
	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
)

func holdCommand(a *app) *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "hold [--remove] ID...",
		Short: "Keep snapshots from expiring",
		Long: `Keep snapshots from being forgotten or expired by a policy, at every site, until
the hold is removed. A snapshot in the trash is undeleted too.`,
		Args: cobra.MinimumNArgs(1),
	}
	pick := addPickFlags(cmd)
	cmd.Flags().BoolVar(&remove, "remove", false, "remove the holds instead")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if remove {
			return pick.change(cmd.Context(), a, args, api.Unhold, "Removed the hold on %s")
		}
		return pick.change(cmd.Context(), a, args, api.Hold, "Holding %s")
	}
	return cmd
}
