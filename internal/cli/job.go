package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func jobCommand(a *app) *cobra.Command {
	cmd := groupCommand("job", "Say from the centre what hosts back up, and when",
		setJobCommand(a), listJobsCommand(a), runJobCommand(a),
		editJobCommand(a, "pause", "paused", "Stop a job's schedule, until it is resumed", api.PauseJob),
		editJobCommand(a, "resume", "resumed", "Let a paused job run again, at once if it has missed a run", api.ResumeJob),
		editJobCommand(a, "remove", "removed", "Remove a job, and keep its snapshots", api.RemoveJob))
	cmd.Long = `A job says what some hosts back up, and when. It may be set at any site, and reaches
each host that runs "meshvault agent", also one that is enrolled later.`
	return cmd
}

func setJobCommand(a *app) *cobra.Command {
	var (
		job    api.CentralJob
		every  config.Duration
		dryRun bool
	)
	cmd := &cobra.Command{
		Use:   "set NAME --host PATTERN... --path PATH... [--daily WINDOW | --every DURATION]",
		Short: "Set a job, or replace the one with that name", Args: cobra.MinimumNArgs(1),
		Long: `Set a job, or replace the whole of the one with that name. It saves into the dataset NAME.
With no schedule it runs only when "meshvault job run" asks.

A hook is the name of a program that the host's owner has put into the agent's folder of hooks.
It gets no arguments. A job never saves a recovery kit, a profile or a node's keys.`,
		Example: `  meshvault job set files --host 'web-*' --path /etc --path /srv --exclude '*.tmp' --daily 01:00-04:00
  meshvault job set db --host 'db-*' --from-hook postgresql-dump --stdin-filename all.sql --every 6h`,
		RunE: func(cmd *cobra.Command, args []string) error {
			job.Name, job.Every = args[0], time.Duration(every)
			for i := 1; i < len(args); i++ {
				list := map[string]*[]string{"host": &job.Hosts, "path": &job.Paths}[a.line.flagBefore(i)]
				if list == nil {
					return fmt.Errorf("%.100q follows neither --host nor --path; does a pattern lack its quotes?", args[i])
				}
				*list = append(*list, args[i])
			}
			if cmd.Flags().Changed("every") && every == 0 {
				job.Every = -1 // It would pass for no schedule.
			}
			empty := refuseEmpty(cmd.Flags(), "daily", "zone", "before", "after", "from-hook", "stdin-filename", "libvirt")
			if err := cmp.Or(empty, job.Check(), checkExcludes(job.Exclude)); err != nil {
				return err
			}
			return a.setJob(cmd.Context(), job, dryRun)
		},
	}
	set := cmd.Flags()
	set.SortFlags = false
	set.StringArrayVarP(&job.Hosts, "host", "H", nil, "the hosts that match this `pattern`; may be repeated")
	set.StringArrayVar(&job.Paths, "path", nil, "save this absolute `path`, which may have wildcards; may be repeated")
	set.StringArrayVarP(&job.Exclude, "exclude", "e", nil, "leave out what matches this `pattern`; may be repeated")
	set.StringVar(&job.Daily, "daily", "", "start once a day within this `window`, as in 01:00-04:00")
	set.StringVar(&job.Zone, "zone", "", "the window's time `zone`, as in Europe/Berlin (default: each host's own)")
	set.Var(&every, "every", "start this long after the last start, as in 6h")
	set.StringVar(&job.Before, "before", "", "run this `hook` first, and save nothing if it fails")
	set.StringVar(&job.After, "after", "", "run this `hook` last, whatever has happened")
	set.StringVar(&job.FromHook, "from-hook", "", "save the output of this `hook` in place of paths")
	set.StringVar(&job.StdinFilename, "stdin-filename", "", "the `name` of that output in the snapshot")
	set.StringVar(&job.Libvirt, "libvirt", "", "save the disks and the definition of this libvirt `domain`")
	set.StringArrayVar(&job.MapPaths, "map-path", nil, "given `FROM=TO`, store paths under FROM as if they were under TO")
	set.BoolVarP(&dryRun, "dry-run", "n", false, "change nothing, and say which hosts the job would reach")
	require(cmd, "host")
	return cmd
}

// checkExcludes refuses a pattern that a backup would refuse.
func checkExcludes(patterns []string) error {
	list := filter.Patterns{LeavesOut: true, Relative: func(pattern string) (string, error) {
		return "", fmt.Errorf("%.100q starts in a working folder, and a job has none: write an absolute path, or a name", pattern)
	}}
	for _, pattern := range patterns {
		if err := list.Add(pattern, false); err != nil {
			return err
		}
	}
	return nil
}

func (a *app) setJob(ctx context.Context, job api.CentralJob, dryRun bool) error {
	reached, err := ask(ctx, a, api.MatchHosts, &job.Hosts)
	if err != nil {
		return err
	}
	old, err := ask(ctx, a, api.CentralJobs, nil)
	if err != nil {
		return err
	}
	var earlier []string
	for _, version := range *old {
		if version.Name == job.Name {
			job.Paused, earlier = version.Paused && (job.Paused || earlier == nil), append(earlier, version.Hosts...)
		}
	}
	left, err := ask(ctx, a, api.MatchHosts, &earlier)
	if err != nil {
		return err
	}
	result := struct {
		jobJSON
		DryRun  bool     `json:"dry_run"`
		Reaches []string `json:"reaches"`
		Drops   []string `json:"drops"`
	}{describeJob(job), dryRun, append([]string{}, *reached...), []string{}}
	for _, host := range *left {
		if _, still := slices.BinarySearch(*reached, host); !still {
			result.Drops = append(result.Drops, host)
		}
	}
	if !dryRun {
		if err := changeSetting(ctx, a, api.SetJob, api.SetJobRequest{CentralJob: job}); err != nil {
			return err
		}
	}
	if len(result.Reaches) == 0 {
		a.messages.Printf("warning: no enrolled host matches %s yet", strings.Join(job.Hosts, " or "))
	}
	if job.Paused {
		a.messages.Printf("warning: the job is paused, until \"meshvault job resume %s\"", job.Name)
	}
	dropped := ""
	if len(result.Drops) > 0 {
		dropped = " It no longer covers " + nameHosts(result.Drops, dryRun) + "."
	}
	if dryRun {
		return a.result(result, "Dry run: job %s would run %s on %s.%s", job.Name, result.Schedule, nameHosts(result.Reaches, true), dropped)
	}
	return a.result(result, "Job %s runs %s on %s.%s", job.Name, result.Schedule, nameHosts(result.Reaches, false), dropped)
}

// nameHosts counts some hosts, and names all or the first few.
func nameHosts(hosts []string, all bool) string {
	const few = 5
	switch {
	case len(hosts) == 0:
		return "no host"
	case all || len(hosts) <= few:
		return text.Count(len(hosts), "host") + ": " + strings.Join(hosts, " ")
	}
	return text.Count(len(hosts), "host") + ": " + strings.Join(hosts[:few], " ") + " and more"
}

// jobJSON is a job as --json shows it.
type jobJSON struct {
	api.CentralJob
	Schedule string `json:"schedule"`
}

func describeJob(job api.CentralJob) jobJSON {
	job.Paths = append([]string{}, job.Paths...)
	return jobJSON{job, job.When()}
}

func listJobsCommand(a *app) *cobra.Command {
	var req api.CentralJobsRequest
	cmd := &cobra.Command{
		Use: "list [--host H]", Short: "List the jobs, or those of one host", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := refuseEmpty(cmd.Flags(), "host"); err != nil {
				return err
			}
			all, err := ask(cmd.Context(), a, api.CentralJobs, &req)
			if err != nil {
				return err
			}
			listed := []jobJSON{}
			for _, job := range *all {
				listed = append(listed, describeJob(job))
			}
			if a.json || len(listed) == 0 {
				return a.result(listed, "There is no job.")
			}
			table := ui.NewTable(a.stdout, "NAME", "HOSTS", "RUNS", "SAVES")
			for _, job := range listed {
				if job.Paused {
					job.Schedule = "PAUSED (" + job.Schedule + ")"
				}
				table.Row(job.Name, strings.Join(job.Hosts, " "), job.Schedule, job.What())
			}
			return table.Flush()
		},
	}
	cmd.Flags().StringVarP(&req.Host, "host", "H", "", "only the jobs that apply to the host with this `name`")
	return cmd
}

func editJobCommand(a *app, verb, done, short string, method rpc.Method[api.JobName, rpc.Empty]) *cobra.Command {
	return &cobra.Command{
		Use: verb + " NAME", Short: short, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := changeSetting(cmd.Context(), a, method, api.JobName{Name: args[0]}); err != nil {
				return err
			}
			return a.result(map[string]string{done: args[0]}, "Job %s is %s.", args[0], done)
		},
	}
}
