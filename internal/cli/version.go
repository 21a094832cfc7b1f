package cli

import (
	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/version"
)

func versionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the program's version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			b := version.Current()
			return a.result(b, "meshvault %s, built with %s for %s", b.Version, b.Go, b.Platform)
		},
	}
}
