package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func auditCommand(a *app) *cobra.Command {
	var (
		hosts bool
		limit uint
		since time.Duration
	)
	cmd := &cobra.Command{
		Use:   "audit [TEXT]",
		Short: "Show who restored, expired or changed what, at any site",
		Long: `Show the audit log, newest first. With TEXT, show only the entries that mention it,
such as a person, a host or the start of a snapshot's ID.

With --since it shows all of that period, and adds the attempts that were refused and what policies expired.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var entries []api.AuditEntry
			q := auditQuery{text: strings.Join(args, ""), limit: limit}
			if since > 0 {
				if q.from = time.Now().Add(-since); !cmd.Flags().Changed("limit") {
					q.limit = 0
				}
			}
			err := a.listAt(cmd.Context(), func(site *client.Site) (err error) {
				entries, err = q.search(cmd.Context(), site, api.AuditRequest{Hosts: hosts})
				if err == nil && since > 0 {
					entries, err = q.addOthers(cmd.Context(), site, entries, a.warn)
				}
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
	addSince(cmd, &since, "show this `period`, such as 30d, with refusals and policies' expiries")
	return cmd
}

// auditQuery chooses entries. Its zero fields choose all.
type auditQuery struct {
	text  string
	from  time.Time
	limit uint
}

// addOthers merges the logs of refusals and of policies into some entries.
func (q auditQuery) addOthers(ctx context.Context, site *client.Site, entries []api.AuditEntry, warn func(error)) ([]api.AuditEntry, error) {
	for _, log := range []api.AuditLog{api.RefusalsLog, api.PoliciesLog} {
		more, err := q.search(ctx, site, api.AuditRequest{Log: log})
		if rpc.CodeOf(err) == rpc.Unsupported {
			warn(fmt.Errorf("refusals and policies' expiries are left out: %w", err))
			break
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, more...)
	}
	slices.SortStableFunc(entries, func(a, b api.AuditEntry) int { return b.Time.Compare(a.Time) })
	if q.limit > 0 {
		entries = entries[:min(uint(len(entries)), q.limit)]
	}
	return entries, nil
}

// search reads to the log's end even for a period, since the log is in order of cause and effect, and a cut-off site's entries may lie far back.
func (q auditQuery) search(ctx context.Context, site *client.Site, req api.AuditRequest) ([]api.AuditEntry, error) {
	entries := []api.AuditEntry{}
	for {
		page, err := client.Call(ctx, site, api.Audit, &req)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			if e.Time.Before(q.from) || !strings.Contains(strings.Join([]string{e.Site, e.Who, string(e.Key), e.Action, e.Detail}, "\n"), q.text) {
				continue
			}
			entries = append(entries, e)
			if uint(len(entries)) == q.limit {
				return entries, nil
			}
		}
		if req.After = page.Next; len(req.After) == 0 {
			return entries, nil
		}
	}
}
