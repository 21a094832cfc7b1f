package front

import (
	"context"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/trust"
)

// One reply lists pageSize snapshots, or as many as have pageBytes of paths and tags.
const pageSize, pageBytes = 5000, 4 << 20

func (f *front) describe(r kv.Reader, e catalog.Entry) api.SnapshotInfo {
	return f.describeUnder(r, e, f.shares(r)(e.Snapshot.Host))
}

func (f *front) describeUnder(r kv.Reader, e catalog.Entry, share members.Share) api.SnapshotInfo {
	return api.SnapshotInfo{
		ID: e.ID, Snapshot: e.Snapshot, Verdict: e.Verdict, Sites: e.Sites, Held: e.Held, LockedUntil: e.LockedUntil, Head: e.Head,
		Sibling: len(f.Catalog.Snapshots.Siblings(r, &e)) > 0, Elsewhere: e.State == catalog.StateElsewhere, Only: share.Fence,
	}
}

// heldFor returns the reasons of a snapshot's holds, unless the caller may not read them in the audit log either.
func (f *front) heldFor(ctx context.Context, r kv.Reader, e *catalog.Entry) []string {
	if !e.Held || rpc.Caller(ctx).Role == trust.Host || rpc.Caller(ctx).Scoped() {
		return nil
	}
	return f.Catalog.Lives.HeldFor(r, e)
}

// leaving returns a function that says whether the site is about to drop a copy, and is quick for the same dataset again.
func (f *front) leaving(r kv.Reader) func(*catalog.Entry) bool {
	ruled, last, due := catalog.Ruled(r), catalog.DatasetName{}, map[record.ID]bool{}
	return func(e *catalog.Entry) bool {
		if name := (catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset}); ruled && e.Listed() && name != last {
			last = name
			clear(due)
			for _, id := range f.Catalog.Surplus.Due(r, name) {
				due[id] = true
			}
		}
		return due[e.ID]
	}
}

// describeID returns nil if the catalog does not know the snapshot.
func (f *front) describeID(id record.ID) (info *api.SnapshotInfo) {
	f.Group.View(func(r kv.Reader, _ consensus.Position) {
		if e, known := f.Catalog.Snapshots.Lookup(r, id); known {
			info = new(f.describe(r, e))
		}
	})
	return info
}

// snapshotPage is a reply that is being filled.
type snapshotPage struct {
	api.SnapshotsResponse
	size int
}

func (p *snapshotPage) add(info api.SnapshotInfo) (full bool) {
	p.Snapshots = append(p.Snapshots, info)
	p.size += ingest.LabelBytes(info.Snapshot.Paths, info.Snapshot.Tags)
	return len(p.Snapshots) == pageSize || p.size >= pageBytes
}

func (f *front) snapshots(ctx context.Context, req *api.SnapshotsRequest) (*api.SnapshotsResponse, error) {
	host, err := ownHost(ctx, req.Host)
	if err != nil {
		return nil, err
	}
	page, wanted := snapshotPage{}, &api.Matcher{LatestRequest: &api.LatestRequest{Dataset: req.Dataset, Paths: req.Paths}}
	err = f.Group.Read(ctx, func(r kv.Reader) error {
		if caveat := f.caveat(r).Rebuilding; req.Complete && caveat != "" {
			return rpc.Errorf(rpc.Rebuilding, "%s", caveat)
		}
		keeps := f.Catalog.Snapshots.Keeping(r, req.KeptBy)
		entries, buckets := f.Catalog.Snapshots.Visible, req.Buckets || req.Dataset != ""
		ruled, shareOf, leaving := members.EverRuled(r), f.shares(r), f.leaving(r)
		if ruled || req.Coming {
			page.Sites = f.Catalog.Mesh.Addresses(r)
		}
		if req.Complete && !req.Anywhere && req.OthersAmong == nil && len(req.After) == 0 {
			if caveat := f.shareCaveat(ctx, r, &api.LatestRequest{Host: host, Dataset: req.Dataset}, buckets); caveat != "" {
				return rpc.Errorf(rpc.Rebuilding, "%s", caveat)
			}
		}
		if req.Coming || ruled && req.Anywhere {
			entries = f.Catalog.Snapshots.Anywhere
		} else if among := req.OthersAmong; (ruled || req.NameComing) && among != nil && len(req.After) == 0 {
			among.Host = host
			page.Others = f.others(ctx, r, among, buckets)
		}
		for e := range f.inScope(ctx, r, entries, host, req.Dataset, req.After) {
			if !mayKnow(ctx, e) || req.KeptBy != "" && !keeps(e.Snapshot.Host) {
				continue // the cursor is the caller's to choose
			}
			if e.Snapshot.OfBucket() && !buckets || len(req.Paths) > 0 && !wanted.MayMatch(&e.Snapshot) {
				continue
			}
			info := f.describeUnder(r, e, shareOf(e.Snapshot.Host))
			info.Leaving, info.HeldFor = leaving(&e), f.heldFor(ctx, r, &e)
			if full := page.add(info); full {
				page.Next = e.Cursor()
				break
			}
		}
		return nil
	})
	return &page.SnapshotsResponse, err
}

func (f *front) resolve(ctx context.Context, req *api.ResolveRequest) (*api.ResolveResponse, error) {
	host, err := ownHost(ctx, req.Host)
	if err != nil {
		return nil, err
	}
	req.Host = host
	resp := &api.ResolveResponse{}
	return resp, f.Group.Read(ctx, func(r kv.Reader) error {
		chosen, err := f.byPrefix(ctx, r, req)
		if caveat := f.caveat(r).Rebuilding; caveat != "" && rpc.CodeOf(err) == rpc.NotFound {
			return rpc.Errorf(rpc.NotFound, "%w; %s", err, caveat)
		}
		resp.Snapshot = f.describe(r, chosen)
		resp.Snapshot.Leaving = f.leaving(r)(&chosen)
		return err
	})
}

func (f *front) byPrefix(ctx context.Context, r kv.Reader, req *api.ResolveRequest) (found catalog.Entry, err error) {
	why, advice, matched := "does not list", "", false
	for e := range f.Catalog.Snapshots.ByPrefix(r, req.Spec) {
		switch s := e.Snapshot; {
		case req.Spec == "":
			return found, rpc.Errorf(rpc.Invalid, "name a snapshot by its ID, or as %q", api.Latest)
		case !mayKnow(ctx, e), req.Host != "" && s.Host != req.Host, req.Dataset != "" && s.Dataset != req.Dataset:
			continue
		case matched: // The one that is meant may be in the trash, or on its way.
			return found, rpc.Errorf(rpc.Invalid, "several snapshots start with %q; give more digits", req.Spec)
		case e.Expired() && !f.Catalog.Snapshots.StandsIn(r, e.ID):
			why, advice = "has", " in its trash; `meshvault undelete` brings it back"
		case e.Elsewhere() && !e.Lost():
			why, advice = "does not keep", "; it is at "+strings.Join(e.Sites, ", ")
		case !e.Listed():
			why = "does not yet hold all of"
		default:
			found = e
		}
		matched = true
	}
	if !found.Listed() {
		return found, rpc.Errorf(rpc.NotFound, "site %s %s snapshot %.80q%s", f.Catalog.Site, why, req.Spec, advice)
	}
	return found, nil
}
