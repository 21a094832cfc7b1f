package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// ChangeSnapshots calls a method such as api.Forget with what api.Identify has found.
//
// The site refuses it if an undelete or a hold has come between the two calls. Only a command that is still
// running may overrule that, so this identifies the snapshots again, and repeats the call if their lives have changed.
func ChangeSnapshots[Resp any](ctx context.Context, site *Site, method rpc.Method[api.IDs, Resp], found *api.IDs) (*Resp, error) {
	again := &api.IdentifyRequest{}
	for _, id := range found.IDs {
		again.Prefixes = append(again.Prefixes, id.String())
	}
	for {
		resp, err := Call(ctx, site, method, found)
		if rpc.CodeOf(err) != rpc.Conflict {
			return resp, err
		}
		now, unknown := Call(ctx, site, api.Identify, again)
		if unknown != nil || slices.Equal(now.Lives, found.Lives) {
			return nil, err
		}
		found = now
	}
}

// Trash returns the expired snapshots that match a filter, and that the site has not freed.
func (s *Site) Trash(ctx context.Context, filter api.SnapshotsRequest) ([]api.Trashed, error) {
	for all := []api.Trashed{}; ; {
		page, err := Call(ctx, s, api.Trash, &filter)
		if err != nil {
			return nil, err
		}
		if all, filter.After = append(all, page.Snapshots...), page.Next; len(page.Next) == 0 {
			return all, nil
		}
	}
}

// livesPerBatch keeps a call of api.MaxIDs snapshots within its limit of bytes, however often they were held or undeleted.
const livesPerBatch = 3 * api.MaxIDs

// TrashBatches divides snapshots among calls of api.EmptyTrash.
func TrashBatches(trash []api.Trashed) (batches []*api.IDs) {
	var batch *api.IDs
	for _, t := range trash {
		if batch == nil || len(batch.IDs) == api.MaxIDs || len(batch.Lives)+len(t.Lives) > livesPerBatch {
			batch = &api.IDs{}
			batches = append(batches, batch)
		}
		batch.IDs, batch.Lives = append(batch.IDs, t.ID), append(batch.Lives, t.Lives...)
	}
	return batches
}

// Deputy returns credentials from the recovery kit, which a site takes for more than an administrator's.
type Deputy func(site string) (*trust.Credentials, error)

// EmptyTrash ends the trash period of snapshots at the site called only, or else at each that is
// not retired. It tries them all, and fails unless all have let go of every snapshot.
func EmptyTrash(ctx context.Context, mesh []api.MeshSite, only string, deputy Deputy, batches []*api.IDs) error {
	var failures []error
	for _, site := range mesh {
		if site.Name == only || only == "" && !site.Retired {
			failures = append(failures, emptyTrashAt(ctx, site, deputy, batches))
		}
	}
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("not every site has let go: %w", err)
	}
	return nil
}

func emptyTrashAt(ctx context.Context, site api.MeshSite, deputy Deputy, batches []*api.IDs) error {
	credentials, err := deputy(site.Name)
	if err != nil {
		return err
	}
	connections := rpc.NewClient(credentials, rpc.Options{Site: site.Name})
	defer connections.Close()
	var kept []api.Trashed
	for _, batch := range batches {
		resp, err := Call(ctx, New(site.Name, connections, site.Nodes), api.EmptyTrash, batch)
		if errors.Is(err, ErrUnreachable) {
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
