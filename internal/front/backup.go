package front

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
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
	begun, err := f.Ingest.Begin(ctx, req)
	if err != nil {
		return nil, err
	}
	return &api.BeginResponse{
		Base: f.describeID(begun.Base), Parents: begun.Parents, Began: begun.Began, LastPack: begun.LastPack, TakesRaw: begun.TakesRaw,
		Nodes: f.liveNodes(), Sites: f.sites(), Lease: pin.Lease, Repairing: begun.Repairing, Started: begun.Started, OtherSources: begun.OtherSources,
	}, nil
}

func (f *front) upload(ctx context.Context, req *api.UploadRequest) (_ *api.UploadResponse, err error) {
	if req.Host, err = ownHost(ctx, req.Host); err != nil {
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
		if note := expiry.NoteGuest(f.Catalog); err == nil && req.Served && e.Expired && f.Group.Format() >= note.Format {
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

// await answers when enough sites list the snapshot, or after api.AwaitPoll.
func (f *front) await(ctx context.Context, req *api.AwaitRequest) (*api.AwaitResponse, error) {
	if _, err := f.listed(ctx, req.ID); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, api.AwaitPoll)
	defer cancel()
	resp := &api.AwaitResponse{}
	var members []string
	var expired bool
	for version, replaying := uint64(0), true; ; {
		changed := f.Group.Changed()
		f.Group.View(func(r kv.Reader, _ consensus.Position) {
			if v := ledger.Version(r); v != version || replaying {
				e, _ := f.Catalog.Snapshots.Lookup(r, req.ID)
				version, resp.Sites, expired, members = v, e.Sites, e.Expired, f.Catalog.Mesh.MemberNames(r)
				if !slices.Contains(members, f.Catalog.Site) { // It has yet to hear that it was added.
					members = append(members, f.Catalog.Site)
				}
				replaying = rebuild.IsReplaying(r) // The mesh may have members that the site has forgotten.
			}
		})
		if req.Sites < 0 || req.Sites > len(members) && !replaying {
			return nil, rpc.Errorf(rpc.Invalid, "can't wait for %d sites: the mesh has %d", req.Sites, len(members))
		}
		resp.Done = len(resp.Sites) >= req.Sites
		if req.Sites == 0 {
			resp.Done = !replaying && !slices.ContainsFunc(members, func(site string) bool { return !slices.Contains(resp.Sites, site) })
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
		}
	}
}
