package front

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func (f *front) fenceOf(r kv.Reader, host string) api.Fence {
	share := f.shares(r)(host)
	return api.Fence{Fenced: share.Fenced, Only: share.Fence}
}

// mustBeInside refuses a backup at a site outside the host's fence. Hosts of every release go on to the next site after Retired.
func (f *front) mustBeInside(host string) (err error) {
	f.Group.Look(func(r kv.Reader) {
		if fence := f.fenceOf(r, host); !fence.Allows(f.Catalog.Site) {
			err = rpc.Errorf(rpc.Retired, "%s", fence.Outside(f.Catalog.Site, host))
		}
	})
	return err
}

// tellFence returns what a host is to remember, or nil if this site may have lost a rule that the host has heard of.
// A change that the whole mesh has lost binds the host only until an operator changes each of the rules that fenced it again.
func (f *front) tellFence(r kv.Reader, host string, heard record.Vector, fencing []string) *api.Fence {
	if kv.Format(r) < 6 || !members.EverRuled(r) {
		return nil
	}
	share := f.shares(r)(host)
	if len(fencing) == 0 { // Release 0.6 remembered no names, so a rule must name the host.
		fencing = slices.DeleteFunc(slices.Clone(share.Rules), func(name string) bool { return name == members.DefaultRule })
	}
	unchanged := func(name string) bool { return !members.ChangedSince(r, name, heard) }
	if !ledger.Vector(r).Covers(heard) && (len(fencing) == 0 || slices.ContainsFunc(fencing, unchanged)) {
		return nil
	}
	return &api.Fence{Fenced: share.Fenced, Only: share.Fence, Rules: members.RulePositions(r), Names: members.Fencing(r, host)}
}

func (f *front) askFence(ctx context.Context, req *api.FenceRequest) (*api.FenceResponse, error) {
	host, err := ownHost(ctx, req.Host)
	if err != nil {
		return nil, err
	}
	resp := &api.FenceResponse{}
	return resp, f.Group.Read(ctx, func(r kv.Reader) error {
		resp.Fence, resp.Sites = f.tellFence(r, host, req.Rules, req.Names), f.Catalog.Mesh.Addresses(r)
		return nil
	})
}
