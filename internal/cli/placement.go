package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/text"
)

func placementCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "placement",
		Short: "Say which sites keep which hosts",
		Long: `Without rules, every site keeps everything. A rule names the sites that keep some hosts' snapshots
and buckets. Other sites still take those hosts' backups, but keep only the newest that they took,
and drop the rest once every keeper has said that it has them.

Where rules overlap, their keepers unite and their fences intersect.`,
	}
	cmd.AddCommand(setPlacementCommand(a), removePlacementCommand(a), listPlacementCommand(a))
	return cmd
}

// placementChange holds what set and remove share.
type placementChange struct {
	*app
	api.PlacementPlanRequest
	kitDir string
}

func (c *placementChange) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.kitDir, "kit", "", "the `folder` that init wrote; only its recovery/ is needed")
	cmd.Flags().BoolVarP(&c.Figures, "dry-run", "n", false, "only estimate what each site would fetch and drop, and how long its night would be")
}

// run plans the change, and then prints its figures or has it made.
func (c *placementChange) run(ctx context.Context, change func(*api.PlacementPlan) error) error {
	if c.kitDir == "" && !c.Figures {
		return errors.New("changing a placement rule takes the recovery kit: add --kit KIT")
	}
	plan, err := ask(ctx, c.app, api.PlanPlacement, &c.PlacementPlanRequest)
	if err != nil {
		return err
	}
	for _, warning := range plan.Warnings {
		c.messages.Printf("warning: %s", warning)
	}
	switch {
	case !c.Figures:
		return change(plan)
	case c.json:
		return c.printJSON(plan.Sites)
	}
	table := ui.NewTable(c.stdout, "SITE", "WOULD FETCH", "WOULD DROP", "EACH NIGHT", "NIGHT AT LEAST")
	for _, f := range plan.Sites {
		night := "unknown"
		if f.NightSeconds != nil {
			night = text.Elapsed(time.Duration(*f.NightSeconds * float64(time.Second)))
		}
		table.Row(f.Site, text.Bytes(f.FetchBytes), text.Bytes(f.DropBytes), text.Bytes(f.NightlyBytes), night)
	}
	return table.Flush()
}

func setPlacementCommand(a *app) *cobra.Command {
	c := &placementChange{app: a}
	rule := &c.Rule
	cmd := &cobra.Command{
		Use:   "set NAME --host PATTERN... --sites A,B --kit KIT",
		Short: "Set a rule, or replace the one with that name",
		Long: `Set a rule, or replace the one with that name. The rule named "default" takes no --host, and is for
the hosts that no other covers. Set it before you add a site that is to keep nothing.

The list of sites is completed with the default rule's, the emptiest first. Its first --copies
members are the keepers, and the rest stand by in case one is retired.

With --only, no other site takes the hosts' backups, or gets their contents or file names.`,
		Example: `  meshvault placement set default --sites hamburg,santos,osaka --kit KIT
  meshvault placement set hr --host 'hr-*' --sites hamburg,lyon --only hamburg,lyon --kit KIT
  meshvault placement set oslo --host 'oslo-*' --sites hamburg,santos --recent 7 --kit KIT`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch rule.Name = args[0]; {
			case len(rule.Sites) == 0:
				return errors.New("--sites is empty; is a variable not set?")
			case len(rule.Only) == 0 && cmd.Flags().Changed("only"):
				return errors.New("--only is empty; is a variable not set?")
			case rule.Recent < 1 || rule.Copies < 1 && cmd.Flags().Changed("copies"):
				return errors.New("--copies and --recent must be at least 1")
			}
			return c.run(cmd.Context(), func(plan *api.PlacementPlan) error {
				if err := changeSettingWithKit(cmd.Context(), a, c.kitDir, api.SetPlacement, api.SetPlacementRequest{Rule: plan.Rule}); err != nil {
					return err
				}
				return a.result(struct {
					api.PlacementRule
					Keepers []string `json:"keepers"`
				}{plan.Rule.WithoutNulls(), plan.Keepers}, "Rule %s has %s keep %s. `meshvault placement list` shows how far that has come.",
					rule.Name, strings.Join(plan.Keepers, ", "), cmp.Or(strings.Join(rule.Hosts, " and "), "all other hosts"))
			})
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVarP(&rule.Hosts, "host", "H", nil, "the hosts that match this `pattern`, now or later; may be repeated")
	flags.StringSliceVar(&rule.Sites, "sites", nil, "the `sites` that keep them, separated by commas")
	flags.StringSliceVar(&rule.Only, "only", nil, "a fence: the only `sites` that may have their contents and file names")
	flags.IntVar(&rule.Copies, "copies", 0, "keep them at `n` sites (default one for each of --sites)")
	flags.IntVar(&rule.Recent, "recent", 1, "another site keeps each job's newest `n` snapshots, if it took them")
	c.addFlags(cmd)
	require(cmd, "sites")
	return cmd
}

func removePlacementCommand(a *app) *cobra.Command {
	c := &placementChange{app: a}
	cmd := &cobra.Command{
		Use:   "remove NAME --kit KIT",
		Short: "Remove a rule",
		Long:  "Remove a rule. Its hosts go by any other that covers them, or else by the default rule. Without that, every site keeps them.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c.Rule.Name, c.Remove = args[0], true
			return c.run(cmd.Context(), func(*api.PlacementPlan) error {
				if err := changeSettingWithKit(cmd.Context(), a, c.kitDir, api.RemovePlacement, api.PolicyName{Name: args[0]}); err != nil {
					return err
				}
				return a.result(map[string]string{"removed": args[0]}, "Removed placement rule %s.", args[0])
			})
		},
	}
	c.addFlags(cmd)
	return cmd
}

func listPlacementCommand(a *app) *cobra.Command {
	var req api.PlacementRequest
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the rules, and how far the sites have come with them",
		Long: `List the rules. UNAWARE names the members that have not acknowledged one. MISSING counts the snapshots
that each keeper has yet to fetch, and SURPLUS those that each other site has yet to drop.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, err := ask(cmd.Context(), a, api.ListPlacement, &req)
			if err != nil {
				return err
			}
			return printPlacement(a, *all, req.Host)
		},
	}
	cmd.Flags().StringVarP(&req.Host, "host", "H", "", "only the rules and the snapshots of the host with this `name`")
	return cmd
}

func printPlacement(a *app, all []api.PlacementState, host string) error {
	for i := range all {
		s := &all[i]
		s.PlacementRule, s.Keepers, s.Unaware = s.WithoutNulls(), append([]string{}, s.Keepers...), append([]string{}, s.Unaware...)
	}
	if a.json || len(all) == 0 {
		return a.result(append([]api.PlacementState{}, all...), "No rule applies, so every site keeps %s.", cmp.Or(host, "every host"))
	}
	list := func(words []string) string { return cmp.Or(strings.Join(words, ","), "-") }
	counts := func(bySite map[string]int) string {
		var words []string
		for _, site := range slices.Sorted(maps.Keys(bySite)) {
			words = append(words, fmt.Sprintf("%s:%d", site, bySite[site]))
		}
		return list(words)
	}
	table := ui.NewTable(a.stdout, "NAME", "HOSTS", "KEEPERS", "COPIES", "STANDING BY", "ONLY", "RECENT", "UNAWARE", "MISSING", "SURPLUS")
	for _, s := range all {
		others := slices.DeleteFunc(slices.Clone(s.Sites), func(site string) bool { return slices.Contains(s.Keepers, site) })
		table.Row(s.Name, cmp.Or(strings.Join(s.Hosts, " "), "(all others)"), list(s.Keepers), s.Copies, list(others), list(s.Only), s.Recent,
			list(s.Unaware), counts(s.Missing), counts(s.Surplus))
	}
	return table.Flush()
}
