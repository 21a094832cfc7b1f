package front

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// jobsPage is how many datasets one reply covers.
	jobsPage = 500
	// jobsLookBack is how many of a dataset's snapshots are searched for its jobs.
	jobsLookBack = 256
)

func (f *front) listJobs(ctx context.Context, req *api.JobsRequest) (*api.JobsResponse, error) {
	host, err := ownHost(ctx, req.Among.Host)
	if err != nil {
		return nil, err
	}
	req.Among.Host = host
	resp, datasets := &api.JobsResponse{}, 0
	return resp, f.Group.Read(ctx, func(r kv.Reader) error {
		for name := range f.Catalog.Datasets(r, catalog.DatasetName{Host: cmp.Or(req.After[0], host), Dataset: req.After[1]}) {
			if host != "" && name.Host != host {
				break
			}
			if !req.Among.Covers(name.Host, name.Dataset) {
				continue
			}
			resp.Jobs = append(resp.Jobs, f.jobsOf(r, name, &req.Among)...)
			datasets++
			if datasets == jobsPage {
				resp.Next = [2]string{name.Host, name.Dataset}
				break
			}
		}
		return nil
	})
}

func (f *front) jobsOf(r kv.Reader, name catalog.DatasetName, among *api.LatestRequest) []api.SnapshotInfo {
	var recent []api.SnapshotInfo
	for e := range f.Catalog.Dataset(r, name.Host, name.Dataset) {
		if !e.Expired && among.Matches(&e.Snapshot) {
			recent = append(recent, api.SnapshotInfo{ID: e.ID, Snapshot: e.Snapshot, Sites: e.Sites})
		}
		if len(recent) == jobsLookBack {
			break
		}
	}
	slices.SortStableFunc(recent, func(a, b api.SnapshotInfo) int { return b.Compare(&a) })
	return api.DistinctJobs(recent)
}
