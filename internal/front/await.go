package front

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// await answers when enough sites list the snapshot, or after api.AwaitPoll.
func (f *front) await(ctx context.Context, req *api.AwaitRequest) (*api.AwaitResponse, error) {
	listed, err := f.listed(ctx, req.ID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, api.AwaitPoll)
	defer cancel()
	doubted := slices.DeleteFunc(slices.Clone(listed.Sites), func(site string) bool {
		return site == f.Catalog.Site || !slices.Contains(req.Doubted, site)
	})
	answered := f.askAfresh(ctx, doubted)
	resp := &api.AwaitResponse{}
	var keepers []string
	var expired, ruled, unkept bool
	for version, replaying := uint64(0), true; ; {
		changed := f.Group.Changed()
		f.Group.View(func(r kv.Reader, _ consensus.Position) {
			if v := ledger.Version(r); v != version || replaying {
				e, _ := f.Catalog.Snapshots.Lookup(r, req.ID)
				share := f.Catalog.Mesh.Placement(r).Of(listed.Snapshot.Host)
				version, expired, keepers, ruled, unkept = v, e.Expired(), share.Keepers, len(share.Rules) > 0, len(share.Keepers) == 0
				resp.Sites = slices.DeleteFunc(slices.Clone(e.Sites), func(site string) bool { return slices.Contains(doubted, site) })
				if !slices.Contains(keepers, f.Catalog.Site) && !f.isSurplus(r, &e) { // It is a branch, or has yet to hear that it was added.
					keepers = append(keepers, f.Catalog.Site)
				}
				replaying = rebuild.IsReplaying(r) // The mesh may have members that the site has forgotten.
			}
		})
		if ruled && !replaying && unkept && req.Sites == 0 {
			return nil, rpc.Errorf(rpc.Elsewhere, "the placement rules leave host %s no keeper", listed.Snapshot.Host)
		}
		if ruled && !replaying && req.Sites > max(len(keepers), 1) {
			return nil, rpc.Errorf(rpc.Elsewhere, "can't wait for %d sites: by the placement rules, only %s will have it", req.Sites, strings.Join(keepers, ", "))
		}
		if req.Sites < 0 || !ruled && req.Sites > len(keepers) && !replaying {
			return nil, rpc.Errorf(rpc.Invalid, "can't wait for %d sites: the mesh has %d", req.Sites, len(keepers))
		}
		resp.Done = len(resp.Sites) >= req.Sites
		if ruled && req.Sites > 1 { // The other copies are about to be dropped.
			lasting := slices.DeleteFunc(slices.Clone(resp.Sites), func(site string) bool { return !slices.Contains(keepers, site) })
			resp.Done = len(lasting) >= req.Sites
		}
		if req.Sites == 0 {
			resp.Done = !replaying && !slices.ContainsFunc(keepers, func(site string) bool { return !slices.Contains(resp.Sites, site) })
		}
		if resp.Done {
			return resp, nil
		}
		if expired {
			return nil, rpc.Errorf(rpc.Conflict, "snapshot %s has been moved to the trash", req.ID.Short())
		}
		select {
		case <-ctx.Done():
			return resp, nil
		case <-changed:
		case site := <-answered:
			version, doubted = 0, slices.DeleteFunc(doubted, func(other string) bool { return other == site })
		}
	}
}

// isSurplus reports whether this site will drop a snapshot as soon as the keepers have it.
func (f *front) isSurplus(r kv.Reader, e *catalog.Entry) bool {
	name := catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset}
	return e.Elsewhere() || slices.Contains(f.Catalog.Surplus.Of(r, name), e.ID)
}

// askAfresh calls some other sites until ctx ends. It yields each once it has answered, and all its records are here.
func (f *front) askAfresh(ctx context.Context, sites []string) <-chan string {
	answered := make(chan string, len(sites))
	for _, site := range sites {
		go func() {
			for !f.Confirm(ctx, []string{site}, api.AwaitPoll)[site] {
				if !wait.Sleep(ctx, time.Second) {
					return
				}
			}
			answered <- site
		}()
	}
	return answered
}
