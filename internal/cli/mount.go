package cli

import (
	"context"
	"iter"

	"github.com/spf13/cobra"

	"meshvault/internal/api"
	"meshvault/internal/api/client"
	"meshvault/internal/host/mount"
)

func mountCommand(a *app) *cobra.Command {
	var host, dataset string
	cfg := mount.Config{Warn: a.warn}
	cmd := &cobra.Command{
		Use:   "mount FOLDER",
		Short: "Show the snapshots as a read-only file system",
		Long: `Show a site's snapshots as a read-only file system, until interrupted or unmounted.
They are under ids/, snapshots/, hosts/, datasets/ and tags/. Only what is read is fetched.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			host, err := a.host(host)
			if err != nil {
				return err
			}
			defer boundMemory()()
			return a.atSite(func(site *client.Site) error {
				cfg.Dir, cfg.Source = args[0], site.Source
				cfg.Snapshots = func(ctx context.Context) iter.Seq2[api.SnapshotInfo, error] {
					return site.Snapshots(ctx, host, dataset)
				}
				cfg.Ready = func() {
					_ = a.result(map[string]string{"mounted": cfg.Dir, "site": site.Name}, // The mount works without this line.
						"ready: serving %s's snapshots at %s; press Ctrl-C or unmount it to stop", site.Name, cfg.Dir)
				}
				return mount.Serve(cmd.Context(), cfg)
			})
		},
	}
	cmd.Flags().StringVarP(&host, "host", "H", "", "only the snapshots of the host with this `name`")
	cmd.Flags().StringVar(&dataset, "dataset", "", "only those of the dataset with this `name`")
	cmd.Flags().BoolVar(&cfg.AllowOther, "allow-other", false, "let other users read what the recorded permissions allow")
	return cmd
}
