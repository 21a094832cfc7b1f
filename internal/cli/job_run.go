package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

// silencePatience is how long job run waits for word from an agent. It covers the request's life at the nodes.
const silencePatience = api.AskLife + 2*time.Second

func runJobCommand(a *app) *cobra.Command {
	var (
		req     api.RunJobRequest
		waitFor bool
	)
	cmd := &cobra.Command{
		Use: "run NAME --host PATTERN [--wait]", Short: "Start a job now, on some of its hosts", Args: cobra.ExactArgs(1),
		Long: `Start a job now on those of its hosts that match, even if it is paused. Where it is running
already, it starts again when that run has ended. An agent that does not connect within
30 seconds never hears of it. With --wait, the exit code is 1 if that happens or a run fails.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			req.Key, req.Job = record.NewKey(), args[0]
			asked, err := call(cmd.Context(), a, api.RunJob, &req)
			if err != nil {
				return err
			}
			a.warnUnheard(asked.Unheard)
			if len(asked.Absent) > 0 {
				a.messages.Printf("warning: no agent is connected on %s", nameHosts(asked.Absent, false))
			}
			if waitFor {
				return a.awaitRuns(cmd.Context(), req.Ask, asked.Hosts)
			}
			result := map[string]any{"job": req.Job, "hosts": asked.Hosts, "absent": append([]string{}, asked.Absent...)}
			return a.result(result, "Asked for job %s on %s. \"meshvault runs\" shows how it goes.", req.Job, nameHosts(asked.Hosts, false))
		},
	}
	cmd.Flags().StringArrayVarP(&req.Hosts, "host", "H", nil, "the hosts that match this `pattern`; may be repeated")
	cmd.Flags().BoolVar(&waitFor, "wait", false, "return once each run has ended, and list them")
	require(cmd, "host")
	return cmd
}

// awaitedRun is a run, and when its agent last told of it.
type awaitedRun struct {
	api.Run
	heard time.Time
}

// awaitRuns prints one run for each agent of each host, once that has ended or its agent has been silent for too long.
func (a *app) awaitRuns(ctx context.Context, ask api.Ask, hosts []string) (err error) {
	if a.shared, err = a.sites(); err != nil {
		return err
	}
	began, runs := time.Now(), map[string][]awaitedRun{}
	for _, host := range hosts { // The first agent that is heard from takes this one's place.
		runs[host] = []awaitedRun{{api.Run{Host: host, Dataset: ask.Job, Started: began}, began}}
	}
	ended := func(host string) bool {
		return !slices.ContainsFunc(runs[host], func(run awaitedRun) bool { return run.Ended.IsZero() })
	}
	for open := hosts; len(open) > 0; open = slices.DeleteFunc(slices.Clone(hosts), ended) {
		if !wait.Sleep(ctx, min(max(time.Since(began)/10, 100*time.Millisecond), 2*time.Second)) {
			return context.Cause(ctx)
		}
		asked := time.Now()
		resp, err := call(ctx, a, api.ListRuns, &api.RunsRequest{Ask: ask.Key})
		if err != nil {
			return fmt.Errorf("the runs go on, but can't be followed: %w", err)
		}
		for _, run := range resp.Runs {
			known := runs[run.Host]
			switch i := slices.IndexFunc(known, func(old awaitedRun) bool { return old.Agent == run.Agent || old.Agent.IsZero() }); {
			case known == nil || run.Dataset != ask.Job:
			case i < 0:
				runs[run.Host] = append(known, awaitedRun{run, time.Now()})
			case known[i].Ended.IsZero():
				known[i] = awaitedRun{run, time.Now()}
			}
		}
		for _, host := range open {
			for i := range runs[host] {
				if run := &runs[host][i]; run.Ended.IsZero() && asked.Sub(run.heard) > silencePatience {
					run.Message = "its agent was not heard from"
					if run.State == api.RunRunning {
						run.Message += " since the run began, so that may still go on"
					}
					run.State, run.Ended = api.RunFailed, time.Now()
				}
			}
		}
	}
	var all []api.Run
	var failed []string
	for _, host := range hosts {
		for _, run := range runs[host] {
			if all = append(all, run.Run); run.State == api.RunFailed {
				failed = append(failed, host)
			}
		}
	}
	if err := a.printRuns(all); err != nil || len(failed) == 0 {
		return err
	}
	return fmt.Errorf("of %s, job %s failed on %s", text.Count(len(hosts), "host"), ask.Job, nameHosts(slices.Compact(failed), false))
}

func (a *app) warnUnheard(names []string) {
	if len(names) > 0 {
		a.messages.Printf("warning: no answer from %s, so the agents and runs there are left out", strings.Join(slices.Compact(names), ", "))
	}
}
