package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func trashEmptyCommand(a *app, filter *api.SnapshotsRequest) *cobra.Command {
	var dir string
	var all bool
	cmd := &cobra.Command{
		Use:   "empty {ID... | --all} --kit KIT",
		Short: "Give up expired snapshots before their trash period ends",
		Long: `End the trash period of expired snapshots at every site, or with --site at one. They
can no longer be undeleted there. Once every site has let go, "meshvault gc" frees
their space. --all takes what "meshvault trash" lists, with the same --host and --dataset.

The trash is the defence against a stolen administrator's profile, so this takes the
recovery kit. A site still keeps a snapshot that a backup or restore is using, or
whose successor it lacks.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if all == (len(args) > 0) || !all && filter.Host+filter.Dataset != "" {
				return errors.New("name the snapshots by their IDs, or pass --all, which --host and --dataset can narrow")
			}
			for _, name := range []string{"host", "dataset"} {
				if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
					return fmt.Errorf("--%s is empty, which would give up the whole trash; is a variable not set?", name)
				}
			}
			k, err := a.openKit(dir)
			if err != nil {
				return err
			}
			batches, err := chooseTrash(cmd.Context(), a, *filter, args)
			if err != nil {
				return err
			}
			mesh, err := call(cmd.Context(), a, api.ListSites, nil)
			if err != nil {
				return err
			}
			var failures []error
			for _, site := range mesh.Sites {
				if site.Name == a.siteName || a.siteName == "" && !site.Retired {
					failures = append(failures, emptyTrashAt(cmd.Context(), k, site, batches))
				}
			}
			if err := errors.Join(failures...); err != nil {
				return fmt.Errorf("not every site has let go: %w", err)
			}
			ids := []record.ID{}
			for _, batch := range batches {
				ids = append(ids, batch.IDs...)
			}
			return a.result(api.IDs{IDs: ids}, "Gave up %s. Run `meshvault gc` at each site to free the space now.", text.Count(len(ids), "snapshot"))
		},
	}
	cmd.Flags().StringVar(&dir, "kit", "", "the `folder` that init wrote; only its recovery/ is needed")
	cmd.Flags().BoolVar(&all, "all", false, "give up everything that is in the trash now")
	require(cmd, "kit")
	return cmd
}

// chooseTrash returns the snapshots with the given prefixes or, with none, those in the trash, in batches of one call.
func chooseTrash(ctx context.Context, a *app, filter api.SnapshotsRequest, prefixes []string) (batches []*api.IDs, err error) {
	if len(prefixes) > 0 {
		found, err := call(ctx, a, api.Identify, &api.IdentifyRequest{Prefixes: prefixes})
		return []*api.IDs{found}, err
	}
	trash, err := listTrash(ctx, a, filter)
	for some := range slices.Chunk(trash, api.MaxIDs) {
		batch := &api.IDs{}
		for _, t := range some {
			batch.IDs, batch.Lives = append(batch.IDs, t.ID), append(batch.Lives, t.Lives...)
		}
		batches = append(batches, batch)
	}
	return batches, err
}

func emptyTrashAt(ctx context.Context, k *kit.Kit, site api.MeshSite, batches []*api.IDs) error {
	deputy, err := k.Deputy(site.Name)
	if err != nil {
		return err
	}
	connections := rpc.NewClient(deputy, rpc.Options{Site: site.Name})
	defer connections.Close()
	var kept []api.Trashed
	for _, batch := range batches {
		resp, err := client.Call(ctx, client.New(site.Name, connections, site.Nodes), api.EmptyTrash, batch)
		if errors.Is(err, client.ErrUnreachable) {
			return fmt.Errorf("%w; repeat this later", err)
		} else if err != nil {
			return err
		}
		kept = append(kept, resp.Kept...)
	}
	if len(kept) > 0 {
		return fmt.Errorf("%s keeps %s (%s: %s); repeat this later", site.Name, text.Count(len(kept), "snapshot"), kept[0].ID.Short(), kept[0].Obstacle)
	}
	return nil
}
