package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

// Without --all, the report names so many datasets, and so many failed ones for each cause.
const reportRows, reportFailed = 20, 5

func reportCommand(a *app) *cobra.Command {
	var req api.ReportRequest
	var since time.Duration
	var asCSV bool
	cmd := &cobra.Command{
		Use:   "report",
		Short: "The morning check: hosts that need a look, and every site",
		Long: `Show the hosts whose newest backup failed or is late, partial, torn, shrunken, rewritten, suspect or
short of copies, those never seen or cloned, and the state of every site. Failures come first. A site
that is away or full is one line, and long lists are cut short: --all and --json have every row.

A backup is late after 26 hours, unless its job or "meshvault expect" says otherwise. The exit
code is 0 whatever the report says: scripts should read "counts" and "sites_with_findings" from --json.
A site that is rebuilding refuses it until it has the catalog of another.

With --since it is evidence for an auditor instead: for each dataset, how many nights were due and
how many had a backup, which sites hold it, and its last test restore.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case asCSV && (since == 0 || a.json):
				return errors.New("--csv goes with --since, and not with --json")
			case since > 0:
				return a.reportEvidence(cmd.Context(), since, asCSV)
			}
			r, err := ask(cmd.Context(), a, api.Report, &req)
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(r)
			}
			var out bytes.Buffer
			reportVerdict(&out, r)
			reportFailures(&out, &r.HostReport, req.All)
			reportDatasets(&out, &r.HostReport, req.All)
			reportJobs(&out, &r.HostReport)
			reportSites(&out, r.Sites)
			reportNights(&out, report.Nights(r.Sites))
			reportLinks(&out, r.Sites, req.All)
			reportBuckets(&out, r.Sites)
			reportLargest(&out, r.Largest)
			_, err = out.WriteTo(a.stdout)
			return err
		},
	}
	cmd.Flags().BoolVar(&req.All, "all", false, "list every dataset, failure and link")
	addSince(cmd, &since, "count each dataset's nights in this `period`, such as 90d or 1y")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "with --since, write CSV for a spreadsheet")
	return cmd
}

func reportVerdict(out *bytes.Buffer, r *api.ReportResponse) {
	var counts []string
	for _, f := range api.Findings() {
		if n := r.Counts[f]; n > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", n, f.Words()))
		}
	}
	for _, site := range r.Sites {
		if site.State != api.SiteHealthy {
			counts = append(counts, fmt.Sprintf("site %s: %s", site.Name, site.State))
		}
	}
	statusLine(out, "%s, as %s sees them: %s.", text.Count(r.Hosts, "host"), r.Site, cmp.Or(strings.Join(counts, ", "), "nothing to look at"))
	for _, absence := range r.Absences {
		statusLine(out, "%s", absence.Words())
	}
}

func reportSites(out *bytes.Buffer, sites []api.SiteReport) {
	out.WriteString("\n")
	var notes []string
	table := ui.NewTable(out, "SITE", "STATE", "NODES UP", "ON THE WAY", "USED", "FREE", "OUTLOOK")
	for _, site := range sites {
		s := site.Status
		if s == nil {
			table.Row(site.Name, "unknown", "-", "-", "-", "-", "-")
			notes = append(notes, site.Name+": "+site.Error)
			continue
		}
		state, nodes := string(site.State), fmt.Sprintf("%d of %d", len(liveNodes(s)), len(s.Nodes))
		if site.State != api.SiteHealthy {
			state = strings.ToUpper(state)
		}
		if st := s.Storage; s.Leader != "" {
			table.Row(site.Name, state, nodes, s.Snapshots.Pending, text.Bytes(st.UsedBytes), text.Bytes(st.FreeBytes), st.Outlook())
		} else {
			table.Row(site.Name, state, nodes, "-", "-", "-", "-")
		}
		for _, note := range append(s.Problems, s.Warnings...) {
			notes = append(notes, site.Name+": "+note)
		}
	}
	_ = table.Flush()
	for _, note := range notes {
		statusLine(out, "%s", note)
	}
}

// reportLinks shows all links, or else those between answering sites that are down or capped.
func reportLinks(out *bytes.Buffer, sites []api.SiteReport, all bool) {
	links := slices.DeleteFunc(report.Links(sites), func(link report.Link) bool {
		silent := func(s api.SiteReport) bool { return s.Status == nil && (s.Name == link.From || s.Name == link.To) }
		return !all && (link.Up && link.Limit == 0 || slices.ContainsFunc(sites, silent))
	})
	if len(links) == 0 {
		return
	}
	out.WriteString("\n")
	table := ui.NewTable(out, "FROM", "TO", "ROUND TRIP", "RATE", "BACKLOG")
	for _, link := range links {
		trip := "DOWN"
		if link.Up {
			trip = text.Elapsed(link.RoundTrip)
		}
		rate := text.Bytes(link.Rate) + "/s"
		if link.Limit > 0 {
			rate += " (cap " + text.Bytes(link.Limit) + "/s)"
		}
		backlog := "unknown"
		if link.Measured {
			backlog = text.Bytes(link.Backlog)
		}
		table.Row(link.From, link.To, trip, rate, backlog)
	}
	_ = table.Flush()
}

func reportDatasets(out *bytes.Buffer, r *api.HostReport, all bool) {
	rows, more := r.Datasets, 0
	if !all {
		rows, more = report.Gravest(r, reportRows)
	}
	if len(rows) == 0 {
		return
	}
	out.WriteString("\n")
	table := ui.NewTable(out, "HOST", "DATASET", "FINDINGS", "SNAPSHOT", "TIME", "SIZE", "HELD AT", "TEST RESTORE")
	for _, row := range rows {
		var words []string
		for _, f := range row.Findings {
			words = append(words, f.Words())
		}
		findings := cmp.Or(strings.Join(words, ", "), "-")
		switch {
		case row.Bucket:
			table.Row(row.Host, "s3://"+row.Dataset, findings, "-", text.Time(row.Time), text.Bytes(row.Bytes), heldAt(&row), "-")
		case row.Snapshot.IsZero():
			table.Row(row.Host, cmp.Or(row.Dataset, "-"), findings, "-", "-", "-", "-", "-")
		default:
			table.Row(row.Host, row.Dataset, findings, row.Snapshot.Short(), text.Time(row.Time), text.Bytes(row.Bytes), heldAt(&row), tested(row.TestRestore))
		}
	}
	_ = table.Flush()
	if more > 0 {
		statusLine(out, "... and %d more, which --all lists.", more)
	}
}

func reportJobs(out *bytes.Buffer, r *api.HostReport) {
	if len(r.Jobs)+len(r.Uncovered) > 0 {
		out.WriteString("\n")
	}
	for _, notice := range r.Jobs {
		statusLine(out, "%s  %s", text.Time(notice.Time), notice.Words())
	}
	if len(r.Uncovered) > 0 {
		statusLine(out, "No job covers %s.", nameHosts(r.Uncovered, false))
	}
}

func reportNights(out *bytes.Buffer, nights []api.SiteNight) {
	if len(nights) < 2 {
		return
	}
	out.WriteString("\n")
	table := ui.NewTable(out, "SITE", "TONIGHT'S COPIES")
	for _, night := range nights {
		table.Row(night.Site, report.DescribeNight(night, time.Now()))
	}
	_ = table.Flush()
}

func reportFailures(out *bytes.Buffer, r *api.HostReport, all bool) {
	for _, group := range r.Failures {
		out.WriteString("\n")
		statusLine(out, "Failed (%s): %s", group.Cause.Words(), text.Count(group.Hosts, "host"))
		failed := 0
		for _, row := range r.Datasets {
			failures := row.FailuresBy(group.Cause)
			if failed += min(1, len(failures)); failed > reportFailed && !all {
				continue
			}
			for _, f := range failures {
				statusLine(out, "  %s  %s: %s", text.Time(f.Time), path.Join(row.Host, row.Dataset), f.Message)
			}
			if why := row.WhyFailed(); why != "" && row.Failures[0].Cause == group.Cause {
				statusLine(out, "    %s", why)
			}
		}
		if failed > reportFailed && !all {
			statusLine(out, "  ... and %d more, which --all lists.", failed-reportFailed)
		}
	}
}

func reportLargest(out *bytes.Buffer, hosts []api.HostUsage) {
	if len(hosts) == 0 {
		return
	}
	out.WriteString("\n")
	table := ui.NewTable(out, "ADDED MOST", "LAST NIGHT", "USUAL", "NOTES")
	for _, u := range hosts {
		table.Row(u.Host, text.Bytes(u.AddedBytes), text.Bytes(u.UsualBytes), usageNotes(&u))
	}
	_ = table.Flush()
}

func tested(record api.TestRecord) string {
	var words []string
	if t := record.Failed; t != nil {
		words = append(words, fmt.Sprintf("FAILED %s at %s (%s)", text.Time(t.Time), t.Site, t.Problem))
	}
	if t := record.Passed; t != nil {
		words = append(words, fmt.Sprintf("passed %s at %s", text.Time(t.Time), t.Site))
	}
	return cmp.Or(strings.Join(words, ", "), "not yet")
}

func heldAt(row *api.DatasetReport) string {
	held := cmp.Or(strings.Join(row.Sites, ","), "-")
	if len(row.Away) > 0 {
		held += " (out of reach: " + strings.Join(row.Away, ",") + ")"
	}
	return held
}

func expectCommand(a *app) *cobra.Command {
	var (
		e      api.Expectation
		within config.Duration
		remove bool
	)
	cmd := &cobra.Command{
		Use:   "expect [HOSTS --within TIME|--never|--remove]",
		Short: "Say when backups count as late, or show what is expected",
		Long: `Say, for every site, when the backups of the hosts that match a pattern count as late.
The pattern with the most letters wins. Without one, backups are late after 26 hours.`,
		Example: `  meshvault expect 'db-*' --dataset weekly --within 8d
  meshvault expect old-mail --never`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			e.Within = time.Duration(within)
			if changes := e.Within > 0 || e.Never || remove; changes != (len(args) == 1) {
				return errors.New("give a pattern of hosts with one of --within, --never and --remove, or nothing to list them")
			} else if changes {
				e.Hosts = args[0]
				if err := changeSetting(cmd.Context(), a, api.Expect, e); err != nil {
					return err
				}
			}
			all, err := ask(cmd.Context(), a, api.Expectations, &rpc.Empty{})
			if err != nil {
				return err
			}
			a.warnOfUnmatched(cmd.Context(), *all)
			if a.json {
				return a.printJSON(all)
			}
			table := ui.NewTable(a.stdout, "HOSTS", "DATASETS", "LATE AFTER")
			for _, e := range *all {
				if e.Never {
					table.Row(e.Hosts, e.Datasets, "never")
				} else {
					table.Row(e.Hosts, e.Datasets, config.Duration(e.Within))
				}
			}
			table.Row("(others)", "*", config.Duration(api.DefaultLateAfter))
			return table.Flush()
		},
	}
	cmd.Flags().StringVar(&e.Datasets, "dataset", "*", "only the datasets that match this `pattern`")
	cmd.Flags().Var(&within, "within", "the greatest age that is not late, such as 8d")
	cmd.Flags().BoolVar(&e.Never, "never", false, "expect no further backups")
	cmd.Flags().BoolVar(&remove, "remove", false, "remove what was set for these patterns")
	cmd.MarkFlagsMutuallyExclusive("within", "never", "remove")
	return cmd
}

// warnOfUnmatched names the expectations that apply to no dataset, since they may be mistyped.
func (a *app) warnOfUnmatched(ctx context.Context, all []api.Expectation) {
	r, err := ask(ctx, a, api.Report, &api.ReportRequest{All: true})
	if err != nil {
		a.messages.Printf("warning: the patterns could not be compared with the hosts: %v", err)
		return
	}
	for _, e := range all {
		if !e.Never && !slices.ContainsFunc(r.Datasets, func(row api.DatasetReport) bool {
			return (row.Seen() || !row.LastBackup.IsZero()) && glob.Match(e.Hosts, row.Host) && glob.Match(e.Datasets, row.Dataset)
		}) {
			a.messages.Printf("warning: no backup so far matches hosts %q and datasets %q", e.Hosts, e.Datasets)
		}
	}
}
