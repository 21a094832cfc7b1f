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
	for lists := (api.Lists{LatestRequest: &anyTime}); ; {
		resp, err := f.listJobsOf(ctx, req, &lists)
		if err != nil {
			return nil, err
		}
		settled := true
		for _, job := range resp.Jobs {
			if slices.Contains(job.Sites, f.Catalog.Site) {
				named, err := lists.Check(ctx, f.Store.Lenient.Nodes(), &job.Snapshot)
				if err != nil {
					return nil, err
				}
				settled = settled && named
			}
		}
		if settled {
			return resp, nil
		}
	}
}

func (f *front) listJobsOf(ctx context.Context, req *api.JobsRequest, lists *api.Lists) (*api.JobsResponse, error) {
	resp, datasets, host := &api.JobsResponse{}, 0, req.Among.Host
	return resp, f.Group.Read(ctx, func(r kv.Reader) error {
		resp.Sites = f.Catalog.Mesh.Addresses(r)
		for name := range f.datasets(ctx, r, catalog.DatasetName{Host: cmp.Or(req.After[0], host), Dataset: req.After[1]}) {
			if host != "" && name.Host != host {
				break
			}
			if _, ofBucket := record.BucketOf(name.Dataset); ofBucket || !req.Among.Covers(name.Host, name.Dataset) {
				continue
			}
			entries := slices.Collect(f.Catalog.Snapshots.Dataset(r, name.Host, name.Dataset))
			if len(req.Among.Paths) > 0 { // Only the keepers can tell whether such a snapshot has the paths.
				entries = slices.DeleteFunc(entries, func(e catalog.Entry) bool {
					return e.Snapshot.Abridged() && !e.Lost() && e.State == catalog.StateElsewhere
				})
			}
			latest.AddJobs(resp, req, entries, lists.Matches)
			datasets++
			if datasets == jobsPage || len(resp.Jobs)+len(resp.Replaced)+len(resp.Idle) >= 10*jobsPage {
				resp.Next = [2]string{name.Host, name.Dataset}
				break
			}
		}
		return nil
	})
}
