package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/rpc"
)

func limitCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit",
		Short: "Cap the traffic between sites",
		Long: `A limit caps one link (SITE:SITE) or all of a site's links together (SITE), in each
direction, always or during part of the day. Where several apply, the lowest counts.`,
	}
	cmd.AddCommand(
		changeLimitCommand(a, "UTC", &cobra.Command{
			Use: "set SITE[:SITE] RATE", Short: "Set a limit", Args: cobra.ExactArgs(2),
			Example: "  meshvault limit set hamburg:santos 50Mbit --during 08:00-18:00 --zone Europe/Berlin",
		}),
		changeLimitCommand(a, "", &cobra.Command{
			Use: "remove SITE[:SITE]", Short: "Remove a limit", Args: cobra.ExactArgs(1),
			Long: "Remove a limit. Without --zone, the limits for those hours go in every zone.",
		}),
		listLimitsCommand(a),
	)
	return cmd
}

// changeLimitCommand sets a limit when it is given a rate, and otherwise removes one. An empty zone is any zone.
func changeLimitCommand(a *app, defaultZone string, cmd *cobra.Command) *cobra.Command {
	var limit api.Limit
	cmd.Flags().StringVar(&limit.During, "during", "", "the `span` of the day, such as 08:00-18:00 (default: always)")
	cmd.Flags().StringVar(&limit.Zone, "zone", defaultZone, "the time `zone` of --during")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		limit.Site, limit.Peer, _ = strings.Cut(args[0], ":")
		done := "removed"
		if len(args) > 1 {
			if limit.BitsPerSecond, err = parseBitRate(args[1]); err != nil {
				return err
			}
			done = "set"
		}
		if err := changeSetting(cmd.Context(), a, api.SetLimit, limit); err != nil {
			return err
		}
		return a.result(limit, "%s the limit on %s", done, args[0])
	}
	return cmd
}

func listLimitsCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the limits", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			limits, err := ask(cmd.Context(), a, api.ListLimits, &rpc.Empty{})
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(append([]api.Limit{}, *limits...))
			}
			table := ui.NewTable(a.stdout, "SITE", "PEER", "RATE", "DURING", "ZONE")
			for _, l := range *limits {
				table.Row(l.Site, cmp.Or(l.Peer, "(all)"), fmt.Sprintf("%gMbit", float64(l.BitsPerSecond)/1e6), cmp.Or(l.During, "always"), l.Zone)
			}
			return table.Flush()
		},
	}
}

// parseBitRate insists on a unit in bits, since "100M" could as well mean bytes.
func parseBitRate(text string) (int64, error) {
	for unit, bits := range map[string]float64{"kbit": 1e3, "mbit": 1e6, "gbit": 1e9} {
		number, ok := strings.CutSuffix(strings.TrimSuffix(strings.ToLower(text), "/s"), unit)
		if n, err := strconv.ParseFloat(strings.TrimSpace(number), 64); ok && err == nil && n*bits >= 1 && n*bits <= 1e15 {
			return int64(n * bits), nil
		}
	}
	return 0, fmt.Errorf("%q is not a rate such as 500kbit, 50Mbit or 1.5Gbit", text)
}
