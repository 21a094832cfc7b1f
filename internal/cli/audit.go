package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/text"
)

func auditCommand(a *app) *cobra.Command {
	var (
		hosts bool
		limit uint
	)
	cmd := &cobra.Command{
		Use:   "audit [TEXT]",
		Short: "Show who restored, expired or changed what, at any site",
		Long: `Show the audit log, newest first. With TEXT, show only the entries that mention it,
such as a person, a host or the start of a snapshot's ID.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var entries []api.AuditEntry
			err := a.listAt(cmd.Context(), func(site *client.Site) (err error) {
				entries, err = searchAudit(cmd.Context(), site, api.AuditRequest{Hosts: hosts}, strings.Join(args, ""), limit)
				return err
			})
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(entries)
			}
			table := ui.NewTable(a.stdout, "TIME", "SITE", "WHO", "KEY", "ACTION", "DETAIL")
			for _, e := range entries {
				if e.Error != "" {
					e.Detail += " FAILED: " + e.Error
				}
				table.Row(text.Time(e.Time), e.Site, e.Who, e.Key, e.Action, e.Detail)
			}
			return table.Flush()
		},
	}
	cmd.Flags().BoolVar(&hosts, "hosts", false, "show what hosts and tokens did, instead of operators")
	cmd.Flags().UintVar(&limit, "limit", 100, "show at most this `many`, or all if 0")
	return cmd
}

func searchAudit(ctx context.Context, site *client.Site, req api.AuditRequest, text string, limit uint) ([]api.AuditEntry, error) {
	entries := []api.AuditEntry{}
	for {
		page, err := client.Call(ctx, site, api.Audit, &req)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			if !strings.Contains(strings.Join([]string{e.Site, e.Who, string(e.Key), e.Action, e.Detail}, "\n"), text) {
				continue
			}
			entries = append(entries, e)
			if uint(len(entries)) == limit {
				return entries, nil
			}
		}
		if req.After = page.Next; len(req.After) == 0 {
			return entries, nil
		}
	}
}
