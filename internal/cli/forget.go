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
		Use:   "forget {ID... | --host PATTERN}",
		Short: "Put snapshots in the trash, at every site",
		Long: `Put snapshots in the trash. They are hidden at once, and can be undeleted for the
site's trash period. Their space is reclaimed once every site has let go of them.
Those that the floor needs stay in the trash for up to a year, unless you run "trash empty".

If one of the snapshots is unknown, held or locked, none is forgotten. To expire
snapshots by age, see "meshvault policy".

` + selectionHelp + ` Those that are held or locked are left
out. It only says how many are selected, until you add --yes.`,
		Example: `  meshvault forget 4f2a 77c1
  meshvault forget --host 'test-*' --before 2026-01-01 --yes`,
		Args: cobra.ArbitraryArgs,
	}
	pick := addPickFlags(a, cmd)
	yes := cmd.Flags().Bool("yes", false, "forget the snapshots that the options select")
	dryRun := cmd.Flags().BoolP("dry-run", "n", false, "only show what would be put in the trash")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		args, err := pick.specs(cmd.Context(), args, func(list []api.SnapshotInfo) ([]api.SnapshotInfo, error) {
			selected := len(list)
			list = slices.DeleteFunc(list, func(s api.SnapshotInfo) bool { return s.Held || !s.LockedUntil.IsZero() })
			switch {
			case len(list) == 0:
				return nil, errors.New("every snapshot that matches is held or locked")
			case len(list) < selected:
				a.messages.Printf("Leaving out %s that a hold or a lock keeps.", text.Count(selected-len(list), "snapshot"))
			}
			if !*yes && !*dryRun {
				return nil, errUnconfirmed("forget " + describeSelection(list))
			}
			return list, nil
		})
		if err != nil {
			return err
		}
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
	preview := &api.ForgetPreview{Snapshots: []api.Brief{}, Emptied: []string{}}
	if err := pick.withIDs(ctx, a, specs, func(site *client.Site, ids *api.IDs) error {
		part, err := client.Call(ctx, site, api.PreviewForget, ids)
		if err == nil {
			preview.Snapshots, preview.Emptied = append(preview.Snapshots, part.Snapshots...), append(preview.Emptied, part.Emptied...)
		}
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

// picker finds the snapshots that an operator names or selects.
type picker struct {
	*snapshotFilter
	// many lets a command take more snapshots than one call does, although it may then stop half way.
	many bool
	// reason is for the audit log.
	reason string
}

func addPickFlags(a *app, cmd *cobra.Command) *picker {
	p := &picker{snapshotFilter: newSnapshotFilter(a, cmd)}
	p.addLatest()
	return p
}

// specs returns the arguments, or if there are none the IDs of the selection, after approve has seen and narrowed that.
func (p *picker) specs(ctx context.Context, args []string, approve func([]api.SnapshotInfo) ([]api.SnapshotInfo, error)) ([]string, error) {
	if selects, err := p.selects(args); !selects || err != nil {
		return args, err
	}
	list, _, err := p.selection(ctx)
	if err == nil && approve != nil {
		list, err = approve(list)
	}
	for i := range list {
		args = append(args, list[i].ID.String())
	}
	p.many = true
	return args, err
}

// change finds the snapshots and then applies a method to their IDs, at the first site that knows of them.
func change[Resp any](ctx context.Context, a *app, p *picker, specs []string, method rpc.Method[api.IDs, Resp]) (ids []record.ID, replies []*Resp, err error) {
	err = p.withIDs(ctx, a, specs, func(site *client.Site, found *api.IDs) error {
		found.Reason = p.reason
		resp, err := client.ChangeSnapshots(ctx, site, method, found)
		if err == nil {
			ids, replies = append(ids, found.IDs...), append(replies, resp)
		}
		return err
	})
	return ids, replies, err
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

// withIDs calls do for the snapshots, in several batches if they are many.
func (p *picker) withIDs(ctx context.Context, a *app, specs []string, do func(*client.Site, *api.IDs) error) error {
	if !p.many {
		return p.withBatch(ctx, a, specs, do)
	}
	done := 0
	for batch := range slices.Chunk(specs, selectionBatch) {
		if err := p.withBatch(ctx, a, batch, do); err != nil && done > 0 {
			return fmt.Errorf("stopped after %d of %d snapshots: %w", done, len(specs), err)
		} else if err != nil {
			return err
		}
		done += len(batch)
	}
	return nil
}

// selectionBatch is how many snapshots of a selection one call changes. Backups wait for each call's entry in the log.
const selectionBatch = 1000

// withBatch calls do at the first site that knows of the snapshots. It decides
// once what "latest" means, so that a change of site cannot make that a second one.
func (p *picker) withBatch(ctx context.Context, a *app, specs []string, do func(*client.Site, *api.IDs) error) error {
	prefixes, sites := slices.Compact(slices.Sorted(slices.Values(specs))), a.failover("")
	if i := slices.Index(prefixes, api.Latest); i >= 0 {
		if p.snapshotFilter == nil || p.hostName == "" {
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
