package cli

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/text"
)

func runsCommand(a *app) *cobra.Command {
	var req api.RunsRequest
	since := config.Duration(7 * 24 * time.Hour)
	cmd := &cobra.Command{
		Use: "runs [--host PATTERN] [--running] [--failed] [--since DURATION]", Short: "List the backups that are running, were saved or have failed", Args: cobra.NoArgs,
		Long: `List the backups of all sites, with or without an agent, the oldest first. A saved one is
listed for as long as its snapshot exists. Each site remembers a host's last 32 failures.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := refuseEmpty(cmd.Flags(), "host"); err != nil {
				return err
			}
			var runs []api.Run
			var unheard []string
			for req.Since = time.Duration(since); ; {
				page, err := ask(cmd.Context(), a, api.ListRuns, &req)
				if err != nil {
					return err
				}
				runs, unheard = append(runs, page.Runs...), append(unheard, page.Unheard...)
				if req.After = page.Next; req.After == "" {
					break
				}
			}
			slices.Sort(unheard)
			a.warnUnheard(unheard)
			slices.SortStableFunc(runs, api.Run.Compare)
			return a.printRuns(runs)
		},
	}
	cmd.Flags().StringVarP(&req.Hosts, "host", "H", "", "only the hosts that match this `pattern`")
	cmd.Flags().BoolVar(&req.Running, "running", false, "only those that are running")
	cmd.Flags().BoolVar(&req.Failed, "failed", false, "only those that have failed")
	cmd.Flags().Var(&since, "since", "leave out those that ended longer ago; 0s leaves out none")
	return cmd
}

// runJSON is a run as --json shows it. What it has yet to have is null.
type runJSON struct {
	api.Run
	Ended    *time.Time `json:"ended"`
	Snapshot *string    `json:"snapshot"`
}

func orNull(t time.Time) *time.Time {
	if t.IsZero() {
		return nil
	}
	return new(t.UTC())
}

func (a *app) printRuns(runs []api.Run) error {
	if a.json || len(runs) == 0 {
		listed := make([]runJSON, len(runs))
		for i, run := range runs {
			run.Started = run.Started.UTC()
			if listed[i] = (runJSON{Run: run, Ended: orNull(run.Ended)}); !run.Snapshot.IsZero() {
				listed[i].Snapshot = new(run.Snapshot.String())
			}
		}
		return a.result(listed, "There is no such run.")
	}
	table := ui.NewTable(a.stdout, "HOST", "DATASET", "STATE", "STARTED", "TOOK", "SNAPSHOT", "MESSAGE")
	for _, run := range runs {
		snapshot := "-"
		if !run.Snapshot.IsZero() {
			snapshot = run.Snapshot.Short()
		}
		table.Row(run.Host, cmp.Or(run.Dataset, "-"), run.State, text.Time(run.Started), text.Elapsed(run.Took(time.Now())), snapshot, run.Note())
	}
	return table.Flush()
}

func hostListCommand(a *app) *cobra.Command {
	var req api.HostsRequest
	cmd := &cobra.Command{
		Use: "list [--host PATTERN]", Short: "List the hosts, with their versions, agents and jobs", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := refuseEmpty(cmd.Flags(), "host"); err != nil {
				return err
			}
			resp, err := ask(cmd.Context(), a, api.ListHosts, &req)
			if err != nil {
				return err
			}
			a.warnUnheard(resp.Unheard)
			return a.printHosts(resp.Hosts)
		},
	}
	cmd.Flags().StringVarP(&req.Hosts, "host", "H", "", "only the hosts that match this `pattern`")
	return cmd
}

func (a *app) printHosts(hosts []api.Host) error {
	if a.json || len(hosts) == 0 {
		type hostJSON struct {
			api.Host
			LastSeen   *time.Time `json:"last_seen"`
			LastBackup *time.Time `json:"last_backup"`
		}
		listed := make([]hostJSON, len(hosts))
		for i, h := range hosts {
			listed[i] = hostJSON{h, orNull(h.LastSeen), orNull(h.LastBackup)}
		}
		return a.result(listed, "There is no such host.")
	}
	orNever := func(t time.Time) string {
		if t.IsZero() {
			return "never"
		}
		return text.Time(t)
	}
	table := ui.NewTable(a.stdout, "HOST", "VERSION", "AGENT", "LAST SEEN", "LAST BACKUP", "JOBS")
	for _, h := range hosts {
		agent := "-"
		switch {
		case h.Retired:
			agent = "retired"
		case h.Revoked:
			agent = "revoked"
		case h.Agent:
			agent = "connected"
		}
		table.Row(h.Name, cmp.Or(h.Version, "-"), agent, orNever(h.LastSeen), orNever(h.LastBackup), cmp.Or(strings.Join(h.Jobs, " "), "-"))
	}
	return table.Flush()
}
