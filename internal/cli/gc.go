package cli

import (
	"bytes"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/rpc"
)

func gcCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:        "gc",
		SuggestFor: []string{"prune"},
		Short:      "Reclaim a site's unused space now",
		Long: `Gc runs a collection at one site and waits for it. Choose the site with --site.

It frees the data of expired snapshots that every site has released, removes
duplicates and merges small packs. Backups and restores carry on meanwhile, and
sites also collect by themselves. The exit code is 0 also when space has to wait
for other sites. If you interrupt the command, the collection goes on.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			stop := a.messages.Progress(elapsedSince("collecting"))
			c, site, err := callWarning(cmd.Context(), a, api.Collect, &rpc.Empty{})
			stop()
			if err != nil {
				return err
			}
			if c.Problem != "" {
				a.messages.Printf("site %s: %s", site, c.Problem)
			}
			if a.json {
				return a.printJSON(struct {
					Site string `json:"site"`
					*api.Collection
				}{site, c})
			}
			var text bytes.Buffer
			statusLine(&text, "Freed %s at %s and copied %s, in %s.", ui.Bytes(c.FreedBytes), site, ui.Bytes(c.CopiedBytes), seconds(c.Seconds))
			describeUnfreed(&text, c)
			_, err = text.WriteTo(a.stdout)
			return err
		},
	}
}

func describeUnfreed(text *bytes.Buffer, c *api.Collection) {
	if c.DeferredBytes > 0 {
		statusLine(text, "Up to %s more goes by itself, once the running backups, restores and transfers have ended.", ui.Bytes(c.DeferredBytes))
	}
	for _, h := range c.HeldBack {
		if c.Problem != "" { // Nothing has been weighed.
			statusLine(text, "Site %s holds back %s in the trash.", h.Site, ui.Count(h.Snapshots, "snapshot"))
		} else {
			statusLine(text, "Site %s holds back %s in the trash, whose release will free about %s.", h.Site, ui.Count(h.Snapshots, "snapshot"), ui.Bytes(h.UniqueBytes))
		}
	}
}

// statusCollection is the paragraph of status on collection and damage.
func statusCollection(text *bytes.Buffer, s *api.SiteStatus) {
	if c := s.Collection; c != nil {
		statusLine(text, "The last collection, at %s, freed %s.", ui.Time(c.Time), ui.Bytes(c.FreedBytes))
		describeUnfreed(text, c)
	}
	describeDamage(text, s.Damage)
}
