package front

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func (f *front) seedKey(ctx context.Context, req *api.SeedKeyRequest) (*api.SeedKeyResponse, error) {
	return &api.SeedKeyResponse{Key: f.Credentials.Secret(req.Purpose())}, f.Group.Read(ctx, func(r kv.Reader) error {
		if req.For != "" && !slices.Contains(f.Catalog.Mesh.MemberNames(r), req.For) { //nolint:forbidigo // it checks a name
			return rpc.Errorf(rpc.Invalid, "the mesh has no site %.80q", req.For)
		}
		if req.MadeFor != "" && req.MadeFor != f.Catalog.Site && members.OutsideSomeFence(r, f.Catalog.Site) {
			return rpc.Errorf(rpc.Elsewhere, "the disks are for site %.80s, and may hold data that a fence keeps from site %s", req.MadeFor, f.Catalog.Site)
		}
		return nil
	})
}

func (f *front) seedTrash(ctx context.Context, req *api.SeedTrashRequest) (*api.SnapshotsResponse, error) {
	page := snapshotPage{}
	return &page.SnapshotsResponse, f.Group.Read(ctx, func(r kv.Reader) error {
		for t := range f.Catalog.Trash.HadBy(r, req.For, req.After) {
			if full := page.add(f.describe(r, t.Entry)); full {
				page.Next = t.Position
				break
			}
		}
		return nil
	})
}

func (f *front) seedOmitted(ctx context.Context, req *api.SeedOmittedRequest) (*api.Omitted, error) {
	omitted := &api.Omitted{}
	return omitted, f.Group.Read(ctx, func(r kv.Reader) error {
		holders, keeps := map[string]bool{}, f.Catalog.Snapshots.Keeping(r, req.For)
		for _, lacking := range []iter.Seq[catalog.Entry]{f.Catalog.Snapshots.Unlisted(r, 0), f.Catalog.Trash.Elsewhere(r)} {
			for e := range lacking {
				had := slices.Contains(e.Sites, req.For)
				third := slices.DeleteFunc(slices.Clone(e.Sites), func(site string) bool { return site == req.For })
				if len(third) == 0 || req.For != "" && !keeps(e.Snapshot.Host) || had && !req.All || e.Expired() && !f.Catalog.Snapshots.HasHad(r, req.For, e.ID) {
					continue
				}
				if omitted.Snapshots++; req.Each {
					omitted.Each = append(omitted.Each, api.OmittedSnapshot{ID: e.ID, Sites: third})
				}
				for _, site := range third {
					holders[site] = true
				}
			}
		}
		omitted.Sites = slices.Sorted(maps.Keys(holders))
		return nil
	})
}
