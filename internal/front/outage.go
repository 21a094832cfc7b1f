package front

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
)

// explainOutage has a read that fails for lack of disks say so, which sends the host to
// another site. It would otherwise try every node in turn, and call this site unreachable.
func explainOutage[Req, Resp any](f *front, read func(context.Context, *Req) (*Resp, error)) func(context.Context, *Req) (*Resp, error) {
	return func(ctx context.Context, req *Req) (*Resp, error) {
		why, total := f.Outage()
		if !total {
			if resp, err := read(ctx, req); why == "" || rpc.CodeOf(err) != rpc.Unavailable && rpc.CodeOf(err) != rpc.DisksAway {
				return resp, err
			}
		}
		return nil, rpc.Errorf(rpc.DisksAway, "site %s can't read the snapshot: %s", f.Catalog.Site, why)
	}
}

// explainNodesDown has a call that fails while more nodes are down than parity covers say so.
// The host then moves on to another site without its usual patience.
func explainNodesDown[Req, Resp any](f *front, serve func(context.Context, *Req) (*Resp, error)) func(context.Context, *Req) (*Resp, error) {
	return func(ctx context.Context, req *Req) (*Resp, error) {
		resp, err := serve(ctx, req)
		if rpc.CodeOf(err) == rpc.Unavailable && f.Store.Health.TooManyDown() {
			err = rpc.Errorf(rpc.NodesDown, "more of its nodes are down than parity covers: %v", err)
		}
		return resp, err
	}
}

// vouchedSnapshots fails if the list has snapshots that the site may be unable to restore. Leaving those out would say
// that they don't exist. It looks for damage in the state from before the list was made, since an audit may clear that record meanwhile.
func (f *front) vouchedSnapshots(ctx context.Context, req *api.SnapshotsRequest) (resp *api.SnapshotsResponse, err error) {
	nodes := f.Store.Health.View()
	f.Group.View(func(r kv.Reader, _ consensus.Position) {
		if resp, err = f.snapshots(ctx, req); err != nil {
			return
		}
		var hosts []string
		for _, s := range resp.Snapshots {
			if !req.Anywhere || slices.Contains(s.Sites, f.Catalog.Site) {
				hosts = append(hosts, s.Snapshot.Host)
			}
		}
		err = store.Vouch(r, nodes, slices.Compact(slices.Sorted(slices.Values(hosts))))
	})
	if err == nil && len(resp.Next) == 0 {
		var settled bool
		settled, err = f.Ingest.Gate.SettleShown(ctx)
		resp.Unsettled = !settled
	}
	return resp, err
}
