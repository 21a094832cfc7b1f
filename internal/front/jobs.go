package front

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/latest"
)

// jobsPage is how many datasets one reply covers, or fewer once it has ten times as many jobs.
const jobsPage = 500

func (f *front) listJobs(ctx context.Context, req *api.JobsRequest) (*api.JobsResponse, error) {
	host, err := ownHost(ctx, req.Among.Host)
	if err != nil {
		return nil, err
	}
	req.Among.Host = host
	anyTime := req.Among
	anyTime.Before = time.Time{} // Later snapshots show which jobs went on.
	for among := (&api.Matcher{LatestRequest: &anyTime}); ; {
		var unread []*record.Snapshot
		resp, err := f.listJobsOf(ctx, req, among, &unread)
		if err != nil || len(unread) == 0 {
			return resp, err
		}
		if err := f.lookInto(ctx, among, unread); err != nil {
			return nil, err
		}
	}
}

// lookInto reads the manifests that may decide whether some listed snapshots match. One that can't be read stays undecided.
func (f *front) lookInto(ctx context.Context, among *api.Matcher, snapshots []*record.Snapshot) error {
	for _, s := range snapshots {
		if !among.WouldLook(s) {
			continue
		}
		if _, err := among.Look(ctx, f.Store.Lenient.Nodes(), s); err != nil && ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// listJobsOf adds to unread the snapshots whose manifests could change its reply.
func (f *front) listJobsOf(ctx context.Context, req *api.JobsRequest, among *api.Matcher, unread *[]*record.Snapshot) (*api.JobsResponse, error) {
	resp, datasets, host := &api.JobsResponse{}, 0, req.Among.Host
	return resp, f.Group.Read(ctx, func(r kv.Reader) error {
		resp.Sites, resp.Rebuilding = f.Catalog.Mesh.Addresses(r), f.caveat(r).Rebuilding != ""
		for name := range f.datasets(ctx, r, catalog.DatasetName{Host: cmp.Or(req.After[0], host), Dataset: req.After[1]}) {
			if host != "" && name.Host != host {
				break
			}
			if _, ofBucket := record.BucketOf(name.Dataset); ofBucket || !req.Among.Covers(name.Host, name.Dataset) {
				continue
			}
			entries := slices.Collect(f.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset))
			for _, e := range entries {
				if e.Visible() && among.WouldLook(&e.Snapshot) {
					*unread = append(*unread, new(e.Snapshot))
				}
			}
			latest.AddJobs(resp, req, entries, among)
			datasets++
			if datasets == jobsPage || len(resp.Jobs)+len(resp.Replaced)+len(resp.Idle)+len(resp.Undecided) >= 10*jobsPage {
				resp.Next = [2]string{name.Host, name.Dataset}
				break
			}
		}
		return nil
	})
}
