package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
)

func policyFloorCommand(a *app) *cobra.Command {
	var patterns []string
	var on, off bool
	var dir string
	cmd := &cobra.Command{
		Use:   "floor --host PATTERN {--on | --off --kit KIT}",
		Short: "Turn the floor on or off for some hosts",
		Long: `The floor keeps enough old snapshots to recover from damage that is noticed late, whatever
the policies say. Within five weeks there is one at most a week older than the last good
backup, and within a year one at most three months older. It is on for every host at first.

It is a defence against a stolen administrator's profile too, so turning it off takes the
recovery kit, and a forgotten snapshot that it needs stays in the trash for up to a year.

Of the patterns that match a host, the one that was given last decides. If the floor was
turned on and off at sites that were apart, it is on.`,
		Example: "  meshvault policy floor --host 'scratch-*' --off --kit KIT",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case on == off:
				return errors.New("pass either --on or --off")
			case off && dir == "":
				return errors.New("turning the floor off takes the recovery kit: add --kit KIT")
			}
			var floor api.Floor
			for _, pattern := range patterns {
				if err := glob.Check(pattern); err != nil {
					return err
				}
				floor = append(floor, api.FloorRule{Hosts: pattern, On: on})
			}
			for _, rule := range floor {
				if err := switchFloor(cmd.Context(), a, dir, rule); err != nil {
					return err
				}
			}
			return a.result(map[string]api.Floor{"floor": floor}, "The floor is now %s.", floor)
		},
	}
	cmd.Flags().StringArrayVar(&patterns, "host", nil, "the hosts that match this `pattern`, now or later (repeatable)")
	cmd.Flags().BoolVar(&on, "on", false, "keep the floor's snapshots again")
	cmd.Flags().BoolVar(&off, "off", false, "let policies thin these hosts' snapshots below the floor")
	cmd.Flags().StringVar(&dir, "kit", "", "the `folder` that init wrote; only its recovery/ is needed")
	require(cmd, "host")
	return cmd
}

func switchFloor(ctx context.Context, a *app, kitDir string, rule api.FloorRule) error {
	req := api.FloorRequest{Hosts: rule.Hosts}
	if rule.On {
		return changeSetting(ctx, a, api.TurnFloorOn, req)
	}
	return changeSettingWithKit(ctx, a, kitDir, api.TurnFloorOff, req)
}

// changeSettingWithKit is changeSetting with a site's own credentials, unless kitDir is empty.
func changeSettingWithKit[Req any, P api.Changing[Req]](ctx context.Context, a *app, kitDir string, method rpc.Method[Req, rpc.Empty], req Req) error {
	if kitDir == "" {
		return changeSetting[Req, P](ctx, a, method, req)
	}
	k, err := a.openKit(kitDir)
	if err != nil {
		return err
	}
	return changeSettingBy[Req, P](ctx, a, req, func(site *client.Site, req *Req) error {
		deputy, err := k.Deputy(site.Name)
		if err != nil {
			return err
		}
		connections := rpc.NewClient(deputy, rpc.Options{Site: site.Name})
		defer connections.Close()
		_, err = client.Call(ctx, client.New(site.Name, connections, site.Nodes()), method, req)
		return err
	})
}
