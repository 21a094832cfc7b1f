package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func policyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy",
		Short: "Expire old snapshots by retention policies",
		Long: `Retention policies hold at every site, and the sites apply them by themselves.
No backup expires from a dataset that no policy covers. Where several policies
cover a dataset, a snapshot stays if any of them keeps it. No policy thins a dataset below
the floor: see "meshvault policy floor --help".`,
	}
	cmd.AddCommand(policySetCommand(a), policyListCommand(a), policyRemoveCommand(a), policyApplyCommand(a), policyZoneCommand(a), policyFloorCommand(a), policyLongestLockCommand(a))
	return cmd
}

func policySetCommand(a *app) *cobra.Command {
	req := api.SetPolicyRequest{Policy: api.Policy{Keep: map[api.Period]int{}, Within: map[api.Period]string{}}}
	var dryRun bool
	var kitDir string
	cmd := &cobra.Command{
		Use:   "set NAME --host PATTERN --keep-...",
		Short: "Add a policy, or replace the one of that name",
		Example: `  meshvault policy set fleet --host '*' --keep-daily 14 --keep-monthly 12 --dry-run
  meshvault policy set dumps --host 'db-*' --dataset postgres --keep-within 2d --keep-within-daily 3m
  meshvault policy set hr --host 'hr-*' --delete-after 90d --kit KIT`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			req.Policy.Name, req.Policy.WithKit = args[0], kitDir != "" && req.Policy.DeleteAfterSeconds > 0
			if dryRun {
				return runPlan(cmd.Context(), a, api.PlanPolicies, api.PlanRequest{With: &req})
			}
			if err := changeSettingWithKit(cmd.Context(), a, kitDir, api.SetPolicy, req); err != nil {
				return err
			}
			if lock := req.Policy.Lock(); lock > 0 {
				return a.result(req.Policy, "Set policy %s. From now on it locks each new snapshot for %s.", args[0], config.Duration(lock))
			}
			return a.result(req.Policy, "Set policy %s. The sites apply it shortly; `meshvault policy apply` does so now.", args[0])
		},
	}
	p, flags := &req.Policy, cmd.Flags()
	flags.SortFlags = false
	flags.StringArrayVar(&p.Hosts, "host", nil, "cover the hosts that match this `pattern` (repeatable)")
	flags.StringArrayVar(&p.ExceptHosts, "except-host", nil, "leave out the hosts that match this `pattern` (repeatable)")
	flags.StringArrayVar(&p.Datasets, "dataset", nil, "cover only the datasets that match this `pattern` (repeatable)")
	for _, period := range api.Periods() {
		flags.Func(keepFlag(period), fmt.Sprintf("keep the last `n` %ssnapshots, or \"unlimited\"", adjective(period)), func(text string) (err error) {
			p.Keep[period] = api.Unlimited
			if text != "unlimited" {
				if p.Keep[period], err = strconv.Atoi(text); err != nil || p.Keep[period] < 0 {
					return fmt.Errorf("%q is neither a count nor \"unlimited\"", text)
				}
			}
			return nil
		})
	}
	for _, period := range api.Periods() {
		flags.Func(withinFlag(period), fmt.Sprintf("keep the %ssnapshots within this `time` of the newest, such as 1y5m7d2h", adjective(period)),
			func(text string) error {
				p.Within[period] = text
				return nil
			})
	}
	flags.Func("keep-tag", "keep the snapshots with all of these `tags`, separated by commas (repeatable)", func(text string) error {
		p.Tags = append(p.Tags, strings.Split(text, ","))
		return nil
	})
	flags.Func("lock", "lock each new snapshot for this `duration`, such as 7y, 30d or 12h; m means minutes here", func(value string) error {
		length, err := parseLockLength(value)
		if err == nil && (length == 0 || length > api.MaxLock) {
			return errors.New("a lock lasts more than 0s, and at most 100y")
		}
		p.LockSeconds = uint32(math.Ceil(length.Seconds()))
		return err
	})
	flags.Func("delete-after", "expire every snapshot of this `age`, such as 7y or 90d, unless it is held or locked; without --kit the floor's stay", func(value string) error {
		length, err := parseLimit(value)
		if err == nil && length == 0 {
			return errors.New("an age limit is more than 0s")
		}
		p.DeleteAfterSeconds = uint32(math.Ceil(length.Seconds()))
		return err
	})
	flags.StringVar(&kitDir, "kit", "", kitEndsHelp)
	flags.BoolVarP(&dryRun, "dry-run", "n", false, "set nothing, and show what would be kept and why")
	flags.BoolVar(&req.Force, "force", false, "accept a pattern or tag that matches nothing yet")
	return cmd
}

func adjective(period api.Period) string { return strings.TrimPrefix(string(period)+" ", "last ") }
func keepFlag(period api.Period) string  { return "keep-" + string(period) }

func withinFlag(period api.Period) string {
	return strings.TrimSuffix("keep-within-"+string(period), "-last")
}

func policyListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the policies",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, err := ask(cmd.Context(), a, api.ListPolicies, nil)
			if err != nil {
				return err
			}
			for _, name := range all.Disputed {
				a.messages.Printf("warning: policy %s was changed or removed at sites that were apart; "+
					"what any of its versions would keep stays until you set or remove it again", name)
			}
			if len(all.OtherZones) > 0 {
				a.messages.Printf("warning: the zone was set to %s and to %s at sites that were apart; "+
					"what any of them would keep stays until you set it again", all.Zone, strings.Join(all.OtherZones, " and to "))
			}
			limits := fmt.Sprintf("The floor is %s. A lock may last at most %s.", all.Floor, config.Duration(all.LongestLockSeconds*float64(time.Second)))
			if a.json || len(all.Policies) == 0 {
				return a.result(all, "There is no policy, so no backup expires by itself. %s", limits)
			}
			table := ui.NewTable(a.stdout, "POLICY", "HOSTS", "DATASETS", "KEEPS (in "+all.Zone+")")
			for _, p := range all.Policies {
				hosts := strings.Join(p.Hosts, " ")
				if len(p.ExceptHosts) > 0 {
					hosts += " except " + strings.Join(p.ExceptHosts, " ")
				}
				table.Row(p.Name, hosts, cmp.Or(strings.Join(p.Datasets, " "), "*"), describeRules(&p))
			}
			if err := table.Flush(); err != nil {
				return err
			}
			return a.printf("%s", limits)
		},
	}
}

// describeRules returns a policy's rules as the flags that would set them.
func describeRules(p *api.Policy) string {
	var flags []string
	for _, period := range api.Periods() {
		if n := p.Keep[period]; n == api.Unlimited {
			flags = append(flags, "--"+keepFlag(period), "unlimited")
		} else if n > 0 {
			flags = append(flags, "--"+keepFlag(period), strconv.Itoa(n))
		}
		if length, ok := p.Within[period]; ok {
			flags = append(flags, "--"+withinFlag(period), length)
		}
	}
	for _, tags := range p.Tags {
		flags = append(flags, "--keep-tag", strings.Join(tags, ","))
	}
	if p.LockSeconds > 0 {
		flags = append(flags, "--lock", config.Duration(p.Lock()).String())
	}
	if p.DeleteAfterSeconds > 0 {
		flags = append(flags, "--delete-after", config.Duration(p.DeleteAfter()).String())
	}
	if p.WithKit {
		flags = append(flags, "--kit")
	}
	return strings.Join(flags, " ")
}

func policyRemoveCommand(a *app) *cobra.Command {
	var dryRun bool
	var kitDir string
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a policy",
		Long: `Remove a policy. Datasets that no other policy covers stop expiring. In the others,
whatever only this policy kept will expire: --dry-run shows it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if dryRun {
				return runPlan(cmd.Context(), a, api.PlanPolicies, api.PlanRequest{Without: args[0]})
			}
			if err := changeSettingWithKit(cmd.Context(), a, kitDir, api.RemovePolicy, api.PolicyName{Name: args[0]}); err != nil {
				return err
			}
			return a.result(map[string]string{"removed": args[0]}, "Removed policy %s.", args[0])
		},
	}
	cmd.Flags().BoolVarP(&dryRun, "dry-run", "n", false, "remove nothing, and show what the other policies would keep and why")
	cmd.Flags().StringVar(&kitDir, "kit", "", "the recovery kit's `folder`, if the kit has set the policy's age limit, or one that it holds back")
	return cmd
}

func policyZoneCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "zone ZONE",
		Short:   "Set the time zone in which every policy's days begin (UTC at first)",
		Long:    "Set the time zone in which every policy's days begin (UTC at first). It takes a mesh's administrator.",
		Example: "  meshvault policy zone Europe/Berlin",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := changeSetting(cmd.Context(), a, api.SetPolicyZone, api.PolicyName{Name: args[0]}); err != nil {
				return err
			}
			return a.result(map[string]string{"zone": args[0]}, "Policies now count hours, days and weeks in %s.", args[0])
		},
	}
}

func policyApplyCommand(a *app) *cobra.Command {
	var req api.PlanRequest
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "apply",
		Short: "Apply the policies now, or show what they keep and why",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if glob.HasMeta(req.Host + req.Dataset) {
				return errors.New("--host and --dataset take one name here, and no pattern; leave them out for all")
			}
			if dryRun {
				return runPlan(cmd.Context(), a, api.PlanPolicies, req)
			}
			return runPlan(cmd.Context(), a, api.ApplyPolicies, req)
		},
	}
	cmd.Flags().StringVar(&req.Host, "host", "", "only the datasets of this `host`")
	cmd.Flags().StringVar(&req.Dataset, "dataset", "", "only the datasets with this `name`")
	cmd.Flags().BoolVarP(&dryRun, "dry-run", "n", false, "expire nothing, and give the reason for each snapshot")
	return cmd
}

// planReport is the outcome of a plan. Snapshots leaves out those that a real run kept.
type planReport struct {
	DryRun    bool          `json:"dry_run"`
	Kept      int           `json:"kept"`
	Expired   int           `json:"expired"`
	Snapshots []api.Verdict `json:"snapshots"`
	// Floor and ExpiringBytes are set in a dry run.
	Floor         *api.FloorCost `json:"floor,omitempty"`
	ExpiringBytes uint64         `json:"expiring_bytes,omitempty"`
}

// runPlan plans or applies the policies page by page. Text is printed as it comes.
func runPlan(ctx context.Context, a *app, method rpc.Method[api.PlanRequest, api.PlanResponse], req api.PlanRequest) error {
	report := planReport{DryRun: method.Path == api.PlanPolicies.Path, Snapshots: []api.Verdict{}}
	var floor api.FloorCost
	err := a.atSite(func(site *client.Site) error {
		for {
			page, err := client.Call(ctx, site, method, &req)
			if err != nil {
				return err
			}
			floor.Add(page.Floor)
			report.ExpiringBytes += page.ExpiringBytes
			if err := report.add(a, page.Verdicts); err != nil {
				return err
			}
			if req.After = page.Next; req.After == [2]string{} {
				return nil
			}
		}
	})
	if report.DryRun {
		report.Floor = &floor
	}
	would := fmt.Sprintf("Would keep %s and expire %d.", text.Count(report.Kept, "snapshot"), report.Expired)
	if report.ExpiringBytes > 0 {
		would += " That would free up to about " + text.Bytes(report.ExpiringBytes) + "."
	}
	switch {
	case err != nil:
		return err
	case report.Kept+report.Expired == 0:
		return a.result(report, "No policy covers any of these snapshots, so none expires.")
	case floor.EventualSnapshots > 0:
		return a.result(report, "%s The floor keeps %d, which take up to about %s. In a year it would keep about %d, and take up to about %s.",
			would, floor.Snapshots, text.Bytes(floor.Bytes), floor.EventualSnapshots, text.Bytes(floor.EventualBytes))
	case report.DryRun:
		return a.result(report, "%s", would)
	}
	return a.result(report, "Kept %s and put %d in the trash.", text.Count(report.Kept, "snapshot"), report.Expired)
}

func (r *planReport) add(a *app, verdicts []api.Verdict) error {
	table := ui.NewTable(a.stdout)
	for _, v := range verdicts {
		action := "keep"
		if v.Keep {
			r.Kept++
		} else {
			action, r.Expired = "expire", r.Expired+1
		}
		switch {
		case v.Keep && !r.DryRun:
		case a.json:
			r.Snapshots = append(r.Snapshots, v)
		default:
			table.Row(action, v.ID.Short(), text.Time(v.Time), v.Host, v.Dataset, strings.Join(v.Reasons, "; "))
		}
	}
	return table.Flush()
}
