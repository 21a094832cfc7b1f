package cli

import (
	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
)

func undeleteCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "undelete ID...",
		Short: "Take snapshots out of the trash, at every site",
		Long: `Take snapshots out of the trash. This works at any site whose own trash period has
not run out, also while it is cut off, and wins at every site.

Retention policies leave the snapshots alone for 7 days. "meshvault hold" keeps
them for longer.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return new(picker).change(cmd.Context(), a, args, api.Undelete, "Undeleted %s")
		},
	}
}
