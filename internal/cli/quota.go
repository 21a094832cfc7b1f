package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/text"
)

func quotaCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota",
		Short: "Limit what hosts may add in a night",
		Long: `A quota limits what each host that matches it may add within 20 hours, at all sites together,
after deduplication and compression. Of several that match, the most specific pattern counts.`,
	}
	cmd.AddCommand(setQuotaCommand(a), removeQuotaCommand(a), listQuotasCommand(a))
	return cmd
}

func setQuotaCommand(a *app) *cobra.Command {
	var quota api.Quota
	var nightly config.Size
	cmd := &cobra.Command{
		Use: "set NAME --host PATTERN --nightly SIZE", Short: "Set a quota, or replace the one with that name", Args: cobra.ExactArgs(1),
		Example: "  meshvault quota set web --host 'web-*' --nightly 20GiB",
		RunE: func(cmd *cobra.Command, args []string) error {
			quota.Name, quota.NightlyBytes = args[0], uint64(nightly)
			if err := changeSetting(cmd.Context(), a, api.SetQuota, quota); err != nil {
				return err
			}
			return a.result(quota, "Each host that matches %s may add %s a night.", strings.Join(quota.Hosts, " or "), text.Bytes(quota.NightlyBytes))
		},
	}
	cmd.Flags().StringArrayVarP(&quota.Hosts, "host", "H", nil, "the hosts that match this `pattern`; may be repeated")
	cmd.Flags().Var(&nightly, "nightly", "what each may add in a night, such as 20GiB")
	require(cmd, "host")
	require(cmd, "nightly")
	return cmd
}

func removeQuotaCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use: "remove NAME", Short: "Remove a quota", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := changeSetting(cmd.Context(), a, api.RemoveQuota, api.QuotaName{Name: args[0]}); err != nil {
				return err
			}
			return a.result(map[string]string{"removed": args[0]}, "Removed quota %s.", args[0])
		},
	}
}

func listQuotasCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the quotas", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, err := ask(cmd.Context(), a, api.ListQuotas, nil)
			if err != nil {
				return err
			}
			if a.json || len(*all) == 0 {
				return a.result(append([]api.Quota{}, *all...), "There is no quota.")
			}
			table := ui.NewTable(a.stdout, "NAME", "HOSTS", "NIGHTLY")
			for _, q := range *all {
				table.Row(q.Name, strings.Join(q.Hosts, " "), text.Bytes(q.NightlyBytes))
			}
			return table.Flush()
		},
	}
}
