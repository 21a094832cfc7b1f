package cli

import (
	"bytes"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func gcCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:        "gc",
		SuggestFor: []string{"prune"},
		Short:      "Reclaim a site's unused space now",
		Long: `Gc runs a collection at one site and waits for it. Choose the site with --site.

It frees the data of expired snapshots that every site has released, removes
duplicates and merges small packs. Garbage of up to 15% of the live data may stay,
where freeing it takes much copying. Backups and restores carry on meanwhile, and
sites also collect by themselves. The exit code is 0 also when space has to wait
for other sites. If you interrupt the command, the collection goes on.

With --json:
  freed_bytes     about what the disks got back, parity included
  copied_bytes    live data that was moved to new packs, before parity
  deferred_bytes  garbage that running work may yet use, which is otherwise freed later
  waiting_for     the sites that hold space back, this one too during its trash period
  held_back       for each of them its snapshots, their bytes, and in unique_bytes
                  about what their release will free
  blocked_by      snapshots whose file lists are missing; problem says what to do`,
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
			var out bytes.Buffer
			statusLine(&out, "Freed %s at %s and copied %s, in %s.", text.Bytes(c.FreedBytes), site, text.Bytes(c.CopiedBytes), seconds(c.Seconds))
			describeUnfreed(&out, c)
			_, err = out.WriteTo(a.stdout)
			return err
		},
	}
}

func describeUnfreed(out *bytes.Buffer, c *api.Collection) {
	if c.DeferredBytes > 0 {
		statusLine(out, "Up to %s more goes by itself, once the running backups, restores and transfers have ended.", text.Bytes(c.DeferredBytes))
	}
	for _, h := range c.HeldBack {
		if c.Problem != "" { // Nothing has been weighed.
			statusLine(out, "Site %s holds back %s in the trash.", h.Site, text.Count(h.Snapshots, "snapshot"))
		} else {
			statusLine(out, "Site %s holds back %s in the trash, whose release will free about %s.", h.Site, text.Count(h.Snapshots, "snapshot"), text.Bytes(h.UniqueBytes))
		}
	}
}

// statusCollection is the paragraph of status on collection and damage.
func statusCollection(out *bytes.Buffer, s *api.SiteStatus) {
	if c := s.Collection; c != nil {
		statusLine(out, "The last collection, at %s, freed %s.", text.Time(c.Time), text.Bytes(c.FreedBytes))
		describeUnfreed(out, c)
	}
	describeDamage(out, s.Damage)
}
