package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/text"
)

const kitEndsHelp = "the recovery kit's `folder`, with which the floor's snapshots end too, and a time under a year is allowed"

// parseLimit is parseLockLength, but refuses a length in which m could have been meant as months.
func parseLimit(value string) (time.Duration, error) {
	length, err := parseLockLength(value)
	switch {
	case strings.HasSuffix(value, "m") && !strings.Contains(value, "h"), monthsLike.MatchString(value):
		return 0, errMonths(value)
	case err != nil || length > api.MaxLock:
		return 0, fmt.Errorf(`%.40q is not a length of time up to 100y: write a number and a unit, as in "7y", "90d" or "12h"`, value)
	}
	return length, nil
}

func hostRetireCommand(a *app) *cobra.Command {
	var terms api.Retirement
	var kitDir string
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "retire PATTERN... --keep DURATION",
		Short: "Revoke hosts that are gone, and expire their snapshots after a time",
		Long: `Revoke the hosts that match, with their bucket keys, and expect no more backups of them. Their
snapshots and buckets' restore points go to the trash that long from now, unless they are held or
locked, or a policy has a longer age limit. Without --kit, those that the floor needs stay.

Retiring a host again replaces its time, and counts it anew. A machine that is enrolled later under
the same name keeps its own backups, and does not save the old ones.`,
		Example: `  meshvault host retire 'lab-*' --keep 90d --kit KIT --dry-run
  meshvault host retire web-7 --keep 2y`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, patterns []string) error {
			terms.Hosts, terms.WithKit = patterns, kitDir != ""
			if terms.WithKit {
				if _, err := a.openKit(kitDir); err != nil {
					return err
				}
			}
			hosts, err := a.hostsMatching(cmd.Context(), patterns)
			if err != nil {
				return err
			}
			if dryRun {
				a.messages.Printf("Would retire %s. This is the plan for %s later:", nameHosts(hosts, false), config.Duration(terms.Keep))
				return runPlan(cmd.Context(), a, api.PlanPolicies, api.PlanRequest{Retiring: &terms})
			}
			if err := a.retire(cmd.Context(), hosts, terms, kitDir); err != nil {
				return err
			}
			but := " Those that the floor needs stay, since that takes --kit."
			if terms.WithKit {
				but = ""
			}
			return a.result(map[string]any{"retired": hosts, "keep_s": terms.Keep.Seconds(), "with_kit": terms.WithKit},
				"Retired %s. The snapshots go to the trash in %s.%s", nameHosts(hosts, false), config.Duration(terms.Keep), but)
		},
	}
	cmd.Flags().Func("keep", "keep their snapshots for this `duration`, such as 2y or 90d", func(value string) (err error) {
		terms.Keep, err = parseLimit(value)
		return err
	})
	cmd.Flags().StringVar(&kitDir, "kit", "", kitEndsHelp)
	cmd.Flags().BoolVarP(&dryRun, "dry-run", "n", false, "change nothing, and show what would go")
	require(cmd, "keep")
	return cmd
}

// hostsMatching returns the hosts that have had a credential or a backup, and refuses a pattern that matches none.
func (a *app) hostsMatching(ctx context.Context, patterns []string) (hosts []string, _ error) {
	for _, pattern := range patterns {
		if pattern == "" {
			return nil, errors.New("a pattern of hosts is empty")
		}
		resp, err := ask(ctx, a, api.ListHosts, &api.HostsRequest{Hosts: pattern})
		if err != nil {
			return nil, err
		}
		if len(resp.Hosts) == 0 {
			return nil, fmt.Errorf("no host matches %q: see `meshvault host list`", pattern)
		}
		for _, h := range resp.Hosts {
			hosts = append(hosts, h.Name)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts), nil
}

func (a *app) retire(ctx context.Context, hosts []string, terms api.Retirement, kitDir string) error {
	// A plan for one dataset that can't exist checks the terms before any host is revoked.
	if _, err := ask(ctx, a, api.PlanPolicies, &api.PlanRequest{Host: hosts[0], Dataset: "/", Retiring: &terms}); err != nil {
		return err
	}
	a.messages.Printf("Revoking %s", nameHosts(hosts, false))
	if _, err := a.revokeHosts(ctx, hosts); err != nil {
		return err
	}
	done := 0
	for terms.Hosts = range slices.Chunk(hosts, api.MaxRetiring) {
		if err := changeSettingWithKit(ctx, a, kitDir, api.RetireHosts, api.RetireHostsRequest{Retirement: terms}); err != nil {
			return exit.PartWay(fmt.Sprintf("revoked %s, but retired only %d", text.Count(len(hosts), "host"), done), err)
		}
		done += len(terms.Hosts)
	}
	return nil
}
