package cli

import (
	"context"
	"iter"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/mount"
)

func mountCommand(a *app) *cobra.Command {
	var among *snapshotFilter
	cfg := mount.Config{Warn: a.warn}
	cmd := &cobra.Command{
		Use:   "mount FOLDER",
		Short: "Show the snapshots as a read-only file system",
		Long: `Show a site's snapshots as a read-only file system, until interrupted or unmounted.
They are under ids/, snapshots/, hosts/, datasets/ and tags/. Only what is read is fetched.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			req, err := among.latestRequest()
			if err != nil {
				return err
			}
			boundMemory()
			return a.listAt(cmd.Context(), func(site *client.Site) error {
				pins := &fetch.Pins{Site: site}
				defer pins.Close()
				cfg.Dir, cfg.Source = args[0], pins.Source
				cfg.Snapshots = func(ctx context.Context) iter.Seq2[api.SnapshotInfo, error] {
					return among.list(ctx, site, req, false)
				}
				cfg.Resolve = func(ctx context.Context, prefix string) error {
					_, err := site.Resolve(ctx, api.ResolveRequest{Spec: prefix})
					if err != nil {
						a.warn(err)
					}
					return err
				}
				cfg.Ready = func() {
					_ = a.result(map[string]string{"mounted": cfg.Dir, "site": site.Name}, // The mount works without this line.
						"ready: serving %s's snapshots at %s; press Ctrl-C or unmount it to stop", site.Name, cfg.Dir)
				}
				return mount.Serve(cmd.Context(), cfg)
			})
		},
	}
	among = newSnapshotFilter(a, cmd)
	cmd.Flags().BoolVar(&cfg.AllowOther, "allow-other", false, "let other users read what the recorded permissions allow")
	return cmd
}
