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
	"github.com/meshvault/meshvault/internal/mesh/retention"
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
their space. --all takes what "meshvault trash" lists, with the same --host and --dataset,
but not the snapshots of hosts that are on hold.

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
			if err := client.EmptyTrash(cmd.Context(), mesh.Sites, a.siteName, k.Deputy, batches); err != nil {
				return err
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
	if err != nil {
		return nil, err
	}
	holds, err := ask(ctx, a, api.HostHolds, nil)
	if err != nil {
		return nil, err
	}
	listed := len(trash)
	trash = slices.DeleteFunc(trash, func(t api.Trashed) bool {
		return !record.IsSealsDataset(t.Dataset) && retention.Holds(*holds).On(&record.Snapshot{Host: t.Host}) != nil
	})
	switch {
	case len(trash) == listed:
	case len(trash) == 0:
		return nil, errors.New("every such snapshot in the trash is held with its host: see `meshvault hold --list`")
	default:
		a.messages.Printf("Leaving out %s whose hosts are on hold.", text.Count(listed-len(trash), "snapshot"))
	}
	return client.TrashBatches(trash), nil
}
