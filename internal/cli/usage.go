package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/text"
)

func usageCommand(a *app) *cobra.Command {
	var req api.UsageRequest
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Show what each host adds a night, the largest first",
		Long: `Show what each host added in its last night and usually adds, after deduplication and
compression. WAN is about what this takes on the links to the other sites, and
WOULD FREE about the most that forgetting all of the host's snapshots would free.

With --json these are added_bytes, usual_bytes, wan_bytes and would_free_bytes. Of the
first, unsaved_bytes came from unfinished backups. Data that two hosts share counts for
the one that brought it first.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, err := ask(cmd.Context(), a, api.Usage, &req)
			if err != nil {
				return err
			}
			if a.json || len(*all) == 0 {
				return a.result(append([]api.HostUsage{}, *all...), "No host matches.")
			}
			table := ui.NewTable(a.stdout, "HOST", "LAST NIGHT", "USUAL", "WAN", "WOULD FREE", "NOTES")
			for _, u := range *all {
				table.Row(u.Host, text.Bytes(u.AddedBytes), text.Bytes(u.UsualBytes), text.Bytes(u.WANBytes), text.Bytes(u.WouldFreeBytes), usageNotes(&u))
			}
			return table.Flush()
		},
	}
	cmd.Flags().StringVarP(&req.Hosts, "host", "H", "", "only the hosts that match this `pattern`")
	return cmd
}

func usageNotes(u *api.HostUsage) string {
	var notes []string
	if u.Grown {
		notes = append(notes, "suddenly grown")
	}
	if u.UnsavedBytes > 0 {
		notes = append(notes, text.Bytes(u.UnsavedBytes)+" in unfinished backups")
	}
	if u.Quota != "" {
		notes = append(notes, "quota "+u.Quota+" of "+text.Bytes(u.QuotaBytes))
	}
	return strings.Join(notes, ", ")
}
