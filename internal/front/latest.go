package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/latest"
)

func (f *front) completeness(ctx context.Context, _ *rpc.Empty) (*api.Caveat, error) {
	caveat := &api.Caveat{}
	return caveat, f.Group.Read(ctx, func(r kv.Reader) error {
		*caveat = f.caveat(r)
		return nil
	})
}

func (f *front) caveat(r kv.Reader) api.Caveat {
	return api.Caveat{Rebuilding: rebuild.StatusOf(f.Catalog.Mesh, r).String()}
}

func (f *front) findLatest(ctx context.Context, req *api.LatestRequest) (*api.LatestResponse, error) {
	host, err := ownHost(ctx, req.Host)
	if err != nil {
		return nil, err
	}
	req.Host = host
	for lists := (api.Lists{LatestRequest: req}); ; {
		resp, err := f.findLatestOf(ctx, lists)
		if err != nil || resp.Listed == nil {
			return resp, err
		}
		if named, err := lists.Check(ctx, f.Store.Lenient.Nodes(), &resp.Listed.Snapshot); named || err != nil {
			return resp, err
		}
	}
}

func (f *front) findLatestOf(ctx context.Context, lists api.Lists) (*api.LatestResponse, error) {
	req := *lists.LatestRequest
	lists.LatestRequest = &req
	resp := &api.LatestResponse{}
	return resp, f.Group.Read(ctx, func(r kv.Reader) error {
		progress, found := rebuild.StatusOf(f.Catalog.Mesh, r), latest.Choice{Among: &lists}
		found.StandsIn = func(id record.ID) bool { return f.Catalog.Snapshots.StandsIn(r, id) }
		resp.Caveat, resp.Sites = f.caveat(r), f.Catalog.Mesh.Addresses(r)
		resp.Stale = progress.Stage == rebuild.Replaying && (progress.RolledBack || progress.Records > 0)
		searchLatest(&found, f.Catalog, r)
		if found.Listed == nil && found.Pending == nil && req.Holding != "" && !req.SecondLook() {
			req.Holding, resp.Astray = "", true
			searchLatest(&found, f.Catalog, r)
		}
		addLives := func(e *catalog.Entry) {
			for born, expired := range f.Catalog.Snapshots.Lives(r, e.ID) {
				resp.Lives = append(resp.Lives, api.Life{Of: e.ID, Born: born, Expired: expired})
			}
		}
		if e := found.Listed; e != nil {
			resp.Listed = new(f.describe(r, *e))
			addLives(e)
			if e.Expired { // Standing in is a life that no other site's trash ends.
				resp.Lives = append(resp.Lives, api.Life{Of: e.ID})
			}
			resp.Siblings = f.Catalog.Snapshots.Siblings(r, e)
		}
		if e := found.Pending; e != nil && latest.Later(e, found.Listed) && !resp.Stale {
			resp.Pending = new(f.describe(r, *e))
			addLives(e)
		}
		for _, e := range found.Trashed {
			if latest.Later(e, found.Listed) && !resp.Stale {
				addLives(e)
			}
		}
		return nil
	})
}

func searchLatest(l *latest.Choice, c *catalog.Catalog, r kv.Reader) {
	for name := range c.Snapshots.Datasets(r, catalog.DatasetName{Host: l.Among.Host}) {
		if l.Among.Host != "" && name.Host != l.Among.Host {
			break
		}
		if _, ofBucket := record.BucketOf(name.Dataset); ofBucket || !l.Among.Covers(name.Host, name.Dataset) {
			continue
		}
		for e := range c.Snapshots.Dataset(r, name.Host, name.Dataset) { // newest first, and then the imported history
			if l.Consider(&e) {
				break
			}
		}
		for e := range c.Snapshots.Imports(r, name) {
			if l.Consider(&e) {
				break
			}
		}
	}
}
