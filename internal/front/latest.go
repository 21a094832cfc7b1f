package front

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// maxTrashed bounds the expired snapshots that an answer about "latest" names.
const maxTrashed = 256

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
		progress, found := rebuild.StatusOf(f.Catalog.Mesh, r), latest{req: &lists}
		found.standsIn = func(id record.ID) bool { return f.Catalog.Snapshots.StandsIn(r, id) }
		resp.Caveat, resp.Sites = f.caveat(r), f.Catalog.Mesh.Addresses(r)
		resp.Stale = progress.Stage == rebuild.Replaying && (progress.RolledBack || progress.Records > 0)
		found.search(f.Catalog, r)
		if found.listed == nil && found.pending == nil && req.Holding != "" && !req.SecondLook() {
			req.Holding, resp.Astray = "", true
			found.search(f.Catalog, r)
		}
		addLives := func(e *catalog.Entry) {
			for born, expired := range f.Catalog.Snapshots.Lives(r, e.ID) {
				resp.Lives = append(resp.Lives, api.Life{Of: e.ID, Born: born, Expired: expired})
			}
		}
		if e := found.listed; e != nil {
			resp.Listed = new(f.describe(r, *e))
			addLives(e)
			if e.Expired { // Standing in is a life that no other site's trash ends.
				resp.Lives = append(resp.Lives, api.Life{Of: e.ID})
			}
			resp.Siblings = f.Catalog.Snapshots.Siblings(r, e)
		}
		if e := found.pending; e != nil && later(e, found.listed) && !resp.Stale {
			resp.Pending = new(f.describe(r, *e))
			addLives(e)
		}
		for _, e := range found.trashed {
			if later(e, found.listed) && !resp.Stale {
				addLives(e)
			}
		}
		return nil
	})
}

// latest holds the newest snapshots that match a request, by their state.
type latest struct {
	req             *api.Lists
	listed, pending *catalog.Entry
	trashed         []*catalog.Entry
	standsIn        func(record.ID) bool
}

// later goes by cause and effect, and never by the clock. Anything is later than nil.
func later(e, other *catalog.Entry) bool {
	return other == nil || cmp.Or(e.Snapshot.Compare(&other.Snapshot), e.ID.Compare(other.ID)) > 0
}

func (l *latest) search(c *catalog.Catalog, r kv.Reader) {
	for name := range c.Snapshots.Datasets(r, catalog.DatasetName{Host: l.req.Host}) {
		if l.req.Host != "" && name.Host != l.req.Host {
			break
		}
		if _, ofBucket := record.BucketOf(name.Dataset); ofBucket || !l.req.Covers(name.Host, name.Dataset) {
			continue
		}
		for e := range c.Snapshots.Dataset(r, name.Host, name.Dataset) { // newest first, and then the imported history
			if l.consider(&e) {
				break
			}
		}
		for e := range c.Snapshots.Imports(r, name) {
			if l.consider(&e) {
				break
			}
		}
	}
}

// consider reports whether the snapshot matches and can be restored, so that none older can win.
// An expired one stands in only for a later match that the site lacks, so it is never taken for the latest.
func (l *latest) consider(e *catalog.Entry) bool {
	switch {
	case !l.req.Matches(&e.Snapshot) || slices.Contains(l.req.Except, e.ID):
	case e.Expired && (later(e, l.pending) || !l.standsIn(e.ID)):
		if later(e, l.listed) && len(l.trashed) < maxTrashed {
			l.trashed = append(l.trashed, e)
		}
	case !e.Listed:
		if later(e, l.pending) {
			l.pending = e
		}
	default:
		if later(e, l.listed) {
			l.listed = e
		}
		return true
	}
	return false
}
