package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/text"
)

func testRestoreCommand(a *app) *cobra.Command {
	var req api.TestRestoreRequest
	var every config.Duration
	cmd := &cobra.Command{
		Use:   "test-restore --host NAME | --every TIME",
		Short: "Prove that a host's newest snapshots can be restored, or say how often sites do",
		Long: `Have a site read the newest snapshot of each of a host's jobs, and check every hash.
The sites do that for every dataset by themselves, every 30 days unless --every says otherwise,
and then read only a sample of a large snapshot. --every is for a mesh's administrator.
"meshvault report --all" shows when each last passed, and where.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if req.Host == "" && cmd.Flags().Changed("every") {
				return scheduleTestRestores(cmd, a, every)
			}
			if err := refuseEmpty(cmd.Flags(), "host", "dataset"); err != nil {
				return err
			}
			results, err := a.testRestore(cmd.Context(), &req)
			if err == nil {
				err = printTestRestores(a, results)
			}
			if at := slices.IndexFunc(results, func(t api.TestRestore) bool { return t.Problem != "" }); err == nil && at >= 0 {
				return fmt.Errorf("a snapshot of %s can't be restored at %s", req.Host, results[at].Site)
			}
			return err
		},
	}
	cmd.Flags().StringVarP(&req.Host, "host", "H", "", "test the host with this `name` now")
	cmd.Flags().StringVar(&req.Dataset, "dataset", "", "only its dataset with this `name`")
	cmd.Flags().Var(&every, "every", "how often each dataset is tested, such as 7d; 0s is never")
	cmd.Flags().Lookup("every").DefValue = ""
	cmd.MarkFlagsOneRequired("host", "every")
	cmd.MarkFlagsMutuallyExclusive("host", "every")
	cmd.MarkFlagsMutuallyExclusive("dataset", "every")
	return cmd
}

// testRestore tests at the first site that will, and then at the others what that one does not have.
func (a *app) testRestore(ctx context.Context, req *api.TestRestoreRequest) (results []api.TestRestore, _ error) {
	var others []*client.Site
	err := a.failover("").Run(ctx, func(sites []*client.Site) error {
		resp, err := client.Call(ctx, sites[0], api.TestRestoreNow, req)
		if err == nil {
			results, others = *resp, sites[1:]
		}
		return err
	})
	for _, site := range others {
		for i := range results {
			if !results[i].AtOthers {
				continue
			}
			resp, err := client.Call(ctx, site, api.TestRestoreNow, &api.TestRestoreRequest{Host: req.Host, Dataset: results[i].Dataset})
			if errors.Is(err, client.ErrUnreachable) {
				break
			} else if err != nil { // The result still says where the snapshot is.
				continue
			}
			for _, tested := range *resp {
				if at := slices.IndexFunc(results, func(t api.TestRestore) bool { return t.Snapshot == tested.Snapshot && t.AtOthers }); at >= 0 {
					results[at] = tested
				}
			}
		}
	}
	return results, cmp.Or(err, ctx.Err())
}

func scheduleTestRestores(cmd *cobra.Command, a *app, every config.Duration) error {
	schedule := api.TestSchedule{Every: time.Duration(every)}
	if err := changeSetting(cmd.Context(), a, api.ScheduleTestRestores, schedule); err != nil {
		return err
	}
	if every == 0 {
		return a.result(schedule, "Sites make no test restores.")
	}
	return a.result(schedule, "Sites test each dataset every %s.", every)
}

func printTestRestores(a *app, results []api.TestRestore) error {
	if a.json {
		return a.printJSON(results)
	}
	table := ui.NewTable(a.stdout, "HOST", "DATASET", "SNAPSHOT", "SITE", "READ", "RESULT")
	for _, t := range results {
		read := text.Bytes(t.ReadBytes)
		if t.Sampled {
			read += " (a sample)"
		}
		passed := "passed"
		if t.Omitted > 0 {
			passed += ", but the backup could not read " + text.Count(t.Omitted, "item")
		}
		table.Row(t.Host, t.Dataset, t.Snapshot.Short(), t.Site, read, cmp.Or(t.Problem, passed))
	}
	return table.Flush()
}
