package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func forgetCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget ID...",
		Short: "Put snapshots in the trash, at every site",
		Long: `Put snapshots in the trash. They are hidden at once, and can be undeleted for the
site's trash period. Their space is reclaimed once every site has let go of them.
Those that the floor needs stay in the trash for up to a year, unless you run "trash empty".

If one of the snapshots is unknown, held or locked, none is forgotten. To expire
snapshots by age, see "meshvault policy".`,
		Args: cobra.MinimumNArgs(1),
	}
	pick := addPickFlags(cmd)
	dryRun := cmd.Flags().BoolP("dry-run", "n", false, "only show what would be put in the trash")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dryRun {
			return previewForget(cmd.Context(), a, pick, args)
		}
		changed, _, err := change(cmd.Context(), a, pick, args, api.Forget)
		if err != nil {
			return err
		}
		return a.changed(changed, "Put %s in the trash.")
	}
	return cmd
}

func previewForget(ctx context.Context, a *app, pick *picker, specs []string) error {
	var preview *api.ForgetPreview
	if err := pick.withIDs(ctx, a, specs, func(site *client.Site, ids *api.IDs) (err error) {
		preview, err = client.Call(ctx, site, api.PreviewForget, ids)
		return err
	}); err != nil {
		return err
	}
	for _, dataset := range preview.Emptied {
		a.messages.Printf("warning: %s would have no snapshot left", dataset)
	}
	if !a.json && len(preview.Snapshots) > 0 {
		if err := printBriefs(a, preview.Snapshots); err != nil {
			return err
		}
	}
	return a.result(struct {
		DryRun bool `json:"dry_run"`
		*api.ForgetPreview
	}{true, preview}, "Would put %s in the trash.", text.Count(len(preview.Snapshots), "snapshot"))
}

func printBriefs(a *app, snapshots []api.Brief) error {
	table := ui.NewTable(a.stdout, "ID", "TIME", "HOST", "DATASET", "SIZE", "ORIGIN")
	for _, s := range snapshots {
		table.Row(s.ID.Short(), text.Time(s.Time), s.Host, s.Dataset, text.Bytes(s.Bytes), s.Origin)
	}
	return table.Flush()
}

// picker finds the snapshots that an operator names.
type picker struct{ host, dataset, machine string }

func addPickFlags(cmd *cobra.Command) *picker {
	p := &picker{}
	cmd.Flags().StringVar(&p.host, "host", "", "the `host` whose snapshot \"latest\" means")
	cmd.Flags().StringVar(&p.dataset, "dataset", "", "the `dataset` whose snapshot \"latest\" means")
	cmd.Flags().StringVar(&p.machine, "machine", "", "the `ID` of the machine whose snapshot \"latest\" means, for a host that was cloned")
	return p
}

func (p *picker) latestRequest() (req api.LatestRequest, err error) {
	if req, err = amongDatasets(p.host, p.dataset); err != nil || p.machine == "" {
		return req, err
	}
	if req.Machine, err = record.ParseMachine(p.machine); err != nil {
		return req, fmt.Errorf("--machine: %w", err)
	}
	return req, nil
}

// change finds the snapshots and then applies a method to their IDs, at the first site that knows of them.
func change[Resp any](ctx context.Context, a *app, p *picker, specs []string, method rpc.Method[api.IDs, Resp]) (ids []record.ID, resp *Resp, err error) {
	err = p.withIDs(ctx, a, specs, func(site *client.Site, found *api.IDs) (err error) {
		ids = found.IDs
		resp, err = client.ChangeSnapshots(ctx, site, method, found)
		return err
	})
	return ids, resp, err
}

// changed says what has been done to some snapshots.
func (a *app) changed(ids []record.ID, done string) error {
	return a.result(api.IDs{IDs: ids}, done, nameSnapshots(ids))
}

func nameSnapshots(ids []record.ID) string {
	if len(ids) == 1 {
		return "snapshot " + ids[0].Short()
	}
	return text.Count(len(ids), "snapshot")
}

// withIDs calls do at the first site that knows of the snapshots. It decides
// once what "latest" means, so that a change of site cannot make that a second one.
func (p *picker) withIDs(ctx context.Context, a *app, specs []string, do func(*client.Site, *api.IDs) error) error {
	prefixes, sites := slices.Compact(slices.Sorted(slices.Values(specs))), a.failover("")
	if i := slices.Index(prefixes, api.Latest); i >= 0 {
		if p.host == "" {
			return errors.New(`"latest" needs --host here, and means a listed snapshot: see "meshvault snapshots" and "meshvault trash" for IDs`)
		}
		req, err := p.latestRequest()
		if err != nil {
			return err
		}
		latest, _, err := a.findLatest(ctx, req, a.messages.Printf)
		if err != nil {
			return err
		}
		prefixes[i], sites.Declined = latest.ID.String(), rpc.NotFound
	}
	var found *api.IDs
	return sites.Run(ctx, func(sites []*client.Site) (err error) {
		if found == nil {
			if found, err = client.Call(ctx, sites[0], api.Identify, &api.IdentifyRequest{Prefixes: prefixes}); err != nil {
				return err
			}
		}
		return do(sites[0], found)
	})
}
