package front

import (
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/latest"
)

func (f *front) completeness(ctx context.Context, req *api.CompletenessRequest) (*api.Caveat, error) {
	caveat := &api.Caveat{}
	return caveat, f.Group.Read(ctx, func(r kv.Reader) error {
		if *caveat = f.caveat(r); caveat.Rebuilding == "" && !req.Placed {
			host, _ := ownHost(ctx, "") // It refuses only a name.
			caveat.Rebuilding = f.shareCaveat(ctx, r, &api.LatestRequest{Host: host}, false)
		}
		caveat.Searches = kv.Format(r) >= 6 && rpc.Caller(ctx).MayReadFiles()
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
	for lists := new(api.Matcher); ; {
		lists.LatestRequest = new(*req)
		found := &latest.Choice{Among: lists}
		resp, err := f.findLatestOf(ctx, found)
		if err != nil {
			return nil, err
		}
		if stands, err := found.Stands(ctx, f.Store.Lenient.Nodes()); stands || err != nil {
			if found.Undecided() {
				resp.Listed.Undecided = true
			}
			return resp, err
		}
	}
}

func (f *front) findLatestOf(ctx context.Context, found *latest.Choice) (*api.LatestResponse, error) {
	req, resp := found.Among.LatestRequest, &api.LatestResponse{}
	return resp, f.Group.Read(ctx, func(r kv.Reader) error {
		progress := rebuild.StatusOf(f.Catalog.Mesh, r)
		found.StandsIn = func(id record.ID) bool { return f.Catalog.Snapshots.StandsIn(r, id) }
		resp.Caveat, resp.Sites = f.caveat(r), f.Catalog.Mesh.Addresses(r)
		resp.Stale = progress.Stage == rebuild.Replaying && (progress.RolledBack || progress.Records > 0)
		f.searchLatest(ctx, found, r)
		if found.Listed == nil && found.Pending == nil && req.Holding != "" && !req.SecondLook() {
			req.Holding, resp.Astray = "", true
			f.searchLatest(ctx, found, r)
		}
		resp.Rivals = found.Rivals()
		addLives := func(e *catalog.Entry) {
			for born, expired := range f.Catalog.Snapshots.Lives(r, e.ID) {
				resp.Lives = append(resp.Lives, api.Life{Of: e.ID, Born: born, Expired: expired})
			}
		}
		if e := found.Listed; e != nil {
			resp.Listed = new(f.describe(r, *e))
			resp.Listed.Cloned, resp.Listed.Leaving = found.Cloned(e), f.leaving(r)(e)
			addLives(e)
			if e.Expired() { // Standing in is a life that no other site's trash ends.
				resp.Lives = append(resp.Lives, api.Life{Of: e.ID})
			}
			resp.Siblings = f.Catalog.Snapshots.Siblings(r, e)
		}
		if e := found.Pending; e != nil && latest.Later(e, found.Listed) && !resp.Stale {
			resp.Pending = new(f.describe(r, *e))
			resp.Pending.Cloned = found.Cloned(e)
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

func (f *front) searchLatest(ctx context.Context, l *latest.Choice, r kv.Reader) {
	c := f.Catalog
	for name := range f.datasets(ctx, r, catalog.DatasetName{Host: l.Among.Host}) {
		if l.Among.Host != "" && name.Host != l.Among.Host {
			break
		}
		if _, ofBucket := record.BucketOf(name.Dataset); ofBucket || !l.Among.Covers(name.Host, name.Dataset) {
			continue
		}
		l.Search(byPointer(c.Snapshots.Dataset(r, name.Host, name.Dataset)), byPointer(c.Snapshots.Imports(r, name)))
	}
}

func byPointer(entries iter.Seq[catalog.Entry]) iter.Seq[*catalog.Entry] {
	return func(yield func(*catalog.Entry) bool) {
		entries(func(e catalog.Entry) bool { return yield(&e) })
	}
}
