package cli

import (
	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
)

func hurryCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "hurry ID",
		Short: "Have a site fetch one snapshot before all others",
		Long:  `Hurry moves a snapshot to the front of what a site is fetching. Choose the site with --site.`,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			resp, err := call(cmd.Context(), a, api.Hurry, &api.HurryRequest{Spec: args[0]})
			if err != nil {
				return err
			}
			if resp.Listed {
				return a.result(resp, "the site already lists snapshot %s", resp.ID.Short())
			}
			return a.result(resp, "snapshot %s is now fetched first", resp.ID.Short())
		},
	}
}
