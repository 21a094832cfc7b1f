package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// prepare has the store get ready for those chunks that read would hand to the caller.
func (f *front) prepare(ctx context.Context, req *api.PrepareRequest) (*api.PrepareResponse, error) {
	if len(req.Names) > api.MaxPrepared {
		return nil, rpc.Errorf(rpc.Invalid, "preparing %d chunks is past the limit of %d", len(req.Names), api.MaxPrepared)
	}
	e, err := f.listed(ctx, req.Snapshot)
	if err != nil {
		return nil, err
	}
	names, role := req.Names, rpc.Caller(ctx).Role
	if role != trust.Admin {
		if names, err = f.inTree(ctx, e.Snapshot.Root, names); err != nil {
			return nil, err
		}
	}
	holders, err := f.Store.Prefetcher.Prepare(ctx, names)
	if role == trust.Host {
		holders = nil
	}
	return &api.PrepareResponse{Holders: holders}, err
}
