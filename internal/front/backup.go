package front

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

// mayBackUp refuses a backup that the caller may not make. A host that could
// choose its dates could make retention expire its good snapshots.
func mayBackUp(ctx context.Context, host string, date time.Time) error {
	if _, err := ownHost(ctx, host); err != nil {
		return err
	}
	if caller := rpc.Caller(ctx); !date.IsZero() && caller.Role != trust.Admin {
		return rpc.Errorf(rpc.Denied, "%s may not give a snapshot its date: --time needs an administrator's profile", caller)
	}
	return nil
}

func (f *front) begin(ctx context.Context, req *api.BeginRequest) (*api.BeginResponse, error) {
	if err := mayBackUp(ctx, req.Host, req.Time); err != nil {
		return nil, err
	}
	if err := f.mustBeInside(req.Host); err != nil {
		return nil, err
	}
	begun, err := f.Ingest.Begin(ctx, req)
	if err != nil {
		return nil, err
	}
	if f.Began != nil {
		f.Began(ctx, req)
	}
	var seen uint64
	var fence *api.Fence
	var notices []trust.Notice
	f.Group.Look(func(r kv.Reader) {
		notices = access.Notices(r, req.Shunned)
		seen, fence = changes.Position(r), f.tellFence(r, req.Host, req.FenceRules, req.FenceNames)
	})
	return &api.BeginResponse{
		Base: f.describeID(begun.Base), Parents: begun.Parents, Began: begun.Began, LastPack: begun.LastPack, TakesRaw: begun.TakesRaw,
		Nodes: f.liveNodes(), Sites: f.sites(), Lease: pin.Lease, Repairing: begun.Repairing, Started: begun.Started, OtherJobs: begun.OtherJobs, Seen: seen,
		Fence: fence, Stamps: begun.Stamps, Notices: notices,
	}, nil
}

func (f *front) upload(ctx context.Context, req *api.UploadRequest) (_ *api.UploadResponse, err error) {
	if req.Host, err = ownHost(ctx, req.Host); err != nil {
		return nil, err
	}
	if err := f.mustBeInside(req.Host); err != nil && req.Host != "" { // A seed names no host.
		return nil, err
	}
	return f.Ingest.Upload(ctx, req)
}

func (f *front) signatures(ctx context.Context, req *api.SignaturesRequest) (*api.SignaturesResponse, error) {
	base, err := f.listed(ctx, req.Base)
	if err != nil {
		return nil, err
	}
	return f.Ingest.Signatures(ctx, base.Snapshot.Host, req)
}

func (f *front) commit(ctx context.Context, req *api.CommitRequest) (*api.CommitResponse, error) {
	if err := mayBackUp(ctx, req.Host, req.Time); err != nil {
		return nil, err
	}
	if err := f.mustBeInside(req.Host); err != nil {
		return nil, err
	}
	f.joinCentralJob(req)
	outcome, err := f.Ingest.Commit(ctx, req, func() error { return f.ClaimName(ctx, req.Host) })
	if err != nil {
		return nil, err
	}
	f.Detector.Committed(catalog.DatasetName{Host: req.Host, Dataset: req.Dataset})
	return &api.CommitResponse{Snapshot: f.describeID(outcome.Saved), Missing: outcome.Missing, BaseGone: outcome.BaseGone}, nil
}

func (f *front) renew(ctx context.Context, req *api.RenewRequest) (*api.RenewResponse, error) {
	if !req.Snapshot.IsZero() {
		e, err := f.listed(ctx, req.Snapshot)
		mayGo := e.Expired()
		if req.Served && !mayGo {
			f.Group.Look(func(r kv.Reader) { mayGo = !f.Catalog.Snapshots.Keeps(r, e.Snapshot.Host) })
		}
		if note := expiry.NoteGuest(f.Catalog); err == nil && req.Served && mayGo && f.Group.Format() >= note.Format {
			_, err = note.Propose(ctx, f.Group, &req.Snapshot)
		}
		if err != nil {
			return nil, err
		}
	}
	_, err := pin.Renew.Propose(ctx, f.Group, &pin.Pin{Key: req.Key, Snapshot: req.Snapshot})
	return &api.RenewResponse{Lease: pin.Lease, Nodes: f.liveNodes(), Sites: f.sites()}, err
}

func (f *front) sites() (sites []api.SiteNodes) {
	f.Group.Look(func(r kv.Reader) { sites = f.Catalog.Mesh.Addresses(r) })
	return sites
}

func (f *front) end(ctx context.Context, req *api.EndRequest) (*rpc.Empty, error) {
	return pin.End.Propose(ctx, f.Group, &[]pin.Pin{{Key: req.Key}})
}
