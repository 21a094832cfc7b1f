package cli

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
)

func consoleCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "console",
		Short: "Print a link that signs a browser in to the web console",
		Long: `Print a link that signs one browser in to a site's web console, with this profile's role.
It works once, within five minutes, and the session lasts twelve hours.

The nodes' certificates come from the mesh's own authority, which a browser doesn't
know. "meshvault credential show --root" prints it.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			links, err := call(cmd.Context(), a, api.ConsoleLink, &rpc.Empty{})
			if err != nil {
				return err
			}
			if len(links.URLs) == 0 {
				return errors.New("the site sent no link")
			}
			return a.result(links, "%s", links.URLs[0])
		},
	}
}

func exportCommand(a *app) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "export --out DIR",
		Short: "Write this profile's credential as PEM, for Prometheus or curl",
		Long: `Write DIR/ca.pem, the mesh's authority, with which others can verify its nodes, and
DIR/client.pem, this profile's certificate and key, which is as secret as the profile.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			profile, err := a.profile()
			if err != nil {
				return err
			}
			client, err := profile.Credentials.ClientPEM()
			if err != nil {
				return err
			}
			if err := os.MkdirAll(dir, 0o700); err != nil {
				return err
			}
			caFile, clientFile := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "client.pem")
			if err := errors.Join(config.WriteFile(caFile, profile.Credentials.RootPEM()), config.WriteFile(clientFile, client)); err != nil {
				return err
			}
			return a.result(map[string]string{"ca": caFile, "client": clientFile}, "Wrote %s and %s.", caFile, clientFile)
		},
	}
	cmd.Flags().StringVar(&dir, "out", "", "the `folder` to write to")
	require(cmd, "out")
	return cmd
}
