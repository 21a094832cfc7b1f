package ingest

import (
	"cmp"
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// These bound the work of otherJobs. A job that it leaves out is not outlived, so a restore still brings it back.
const (
	maxRecent     = 1000
	maxOtherBytes = 4 << 20
	listsPatience = 10 * time.Second
)

// otherJobs returns the other jobs that this system has run in the dataset within record.JobSpan of its newest snapshot.
// A restore of the host would bring their sources back, unless the backup finds that they have been deleted.
func (in *Service) otherJobs(ctx context.Context, req *api.BeginRequest) (jobs []api.JobSources) {
	if !req.Time.IsZero() { // What exists today says nothing about an import.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listsPatience)
	defer cancel()
	size := 0
	for _, s := range in.newestOfOtherJobs(req) {
		sources := s.Paths
		if s.Abridged() && len(s.Paths) == 1 {
			paths, err := manifest.Sources(ctx, in.Store.Lenient.Nodes(), s.Root, string(s.Paths[0]))
			if err != nil {
				continue
			}
			sources = nil
			for _, path := range paths {
				sources = append(sources, []byte(path))
			}
		}
		if size += totalLength(sources); size > maxOtherBytes {
			break
		}
		jobs = append(jobs, api.JobSources{Job: s.Job(), Sources: sources})
	}
	return jobs
}

func (in *Service) newestOfOtherJobs(req *api.BeginRequest) (others []*record.Snapshot) {
	in.Group.Look(func(r kv.Reader) {
		var newest *record.Snapshot
		seen, looked := map[record.Job]bool{req.Job: true}, 0
		for e := range in.Catalog.Dataset(r, req.Host, req.Dataset) {
			s := &e.Snapshot
			newest = cmp.Or(newest, s)
			if looked++; looked > maxRecent || len(others) == record.MaxOutlived || newest.Time.Sub(s.Time) > record.JobSpan {
				break
			}
			if e.Expired() || seen[s.Job()] {
				continue
			}
			seen[s.Job()] = true
			// A container or a new installation lacks files that nobody has deleted.
			if (s.Machine == 0 || s.Machine.SameSystem(req.Machine)) && (e.Listed() || !s.Abridged()) {
				others = append(others, s)
			}
		}
	})
	return others
}
