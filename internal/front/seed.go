package front

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func (f *front) seedKey(ctx context.Context, req *api.SeedKeyRequest) (*api.SeedKeyResponse, error) {
	return &api.SeedKeyResponse{Key: f.Credentials.Secret("seed " + req.Seed)}, f.Group.Read(ctx, func(r kv.Reader) error {
		if req.For != "" && !slices.Contains(f.Catalog.MemberNames(r), req.For) {
			return rpc.Errorf(rpc.Invalid, "the mesh has no site %.80q", req.For)
		}
		return nil
	})
}

func (f *front) seedTrash(ctx context.Context, req *api.SeedTrashRequest) (*api.SnapshotsResponse, error) {
	page := snapshotPage{}
	return &page.SnapshotsResponse, f.Group.Read(ctx, func(r kv.Reader) error {
		for t := range f.Catalog.TrashHadBy(r, req.For, req.After) {
			if full := page.add(f.describe(r, t.Entry)); full {
				page.Next = t.Position
				break
			}
		}
		return nil
	})
}
