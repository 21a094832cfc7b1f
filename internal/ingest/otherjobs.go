package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/sources"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// These bound the work of otherJobs. A job that it leaves out is not outlived, so a restore still brings it back.
const (
	maxRecent     = 1000
	maxOtherBytes = 4 << 20
	listsPatience = 10 * time.Second
)

// keptRuns is how many snapshots a node keeps the run of, in about 4 MB.
const keptRuns = 1 << 15

// otherJobs returns the other jobs that this system has run in the dataset within record.JobSpan of its newest snapshot.
// A restore of the host would bring their sources back, unless the backup finds that they have been deleted.
func (in *Service) otherJobs(ctx context.Context, req *api.BeginRequest) (jobs []api.JobSources) {
	if !req.Time.IsZero() { // What exists today says nothing about an import.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listsPatience)
	defer cancel()
	size := 0
	for _, e := range in.newestOfOtherJobs(req) {
		var paths [][]byte
		if s := &e.Snapshot; e.Listed() || !s.Abridged() {
			if list, err := sources.Of(ctx, in.Store.Lenient.Nodes(), s); err == nil && list.Exact {
				for _, path := range list.Paths {
					paths = append(paths, []byte(path))
				}
			}
		}
		if size += totalLength(paths); size > maxOtherBytes {
			break
		}
		jobs = append(jobs, api.JobSources{Job: e.Snapshot.Job(), Sources: paths})
	}
	return jobs
}

func (in *Service) newestOfOtherJobs(req *api.BeginRequest) (others []catalog.Entry) {
	in.Group.Look(func(r kv.Reader) {
		var newest *run
		lookup, seen, looked := in.Catalog.Lookups(r), map[record.Job]bool{req.Job: true}, 0
		for id := range in.Catalog.DatasetIDs(r, req.Host, req.Dataset) {
			this := in.runs.of(id, lookup)
			if newest == nil {
				newest = new(this)
			}
			if looked++; looked > maxRecent || len(others) == record.MaxOutlived || newest.time.Sub(this.time) > record.JobSpan {
				break
			}
			if seen[this.job] {
				continue
			}
			e, _ := lookup(id)
			if e.Expired() {
				continue
			}
			seen[this.job] = true
			// A container or a new installation lacks files that nobody has deleted.
			if s := &e.Snapshot; s.Machine == 0 || s.Machine.SameSystem(req.Machine) {
				others = append(others, e)
			}
		}
	})
	return others
}

// run is a snapshot's job and date, which never change.
type run struct {
	job  record.Job
	time time.Time
}

// runs saves a job that runs every few minutes from reading maxRecent of its own snapshots at each backup.
type runs struct {
	mu   sync.Mutex
	byID recent.Map[record.ID, run]
}

// of returns the run of a snapshot that lookup knows.
func (rs *runs) of(id record.ID, lookup func(record.ID) (catalog.Entry, bool)) run {
	rs.mu.Lock()
	found, known := rs.byID.Get(id)
	rs.mu.Unlock()
	if !known {
		e, _ := lookup(id)
		found = run{e.Snapshot.Job(), e.Snapshot.Time}
		rs.mu.Lock()
		rs.byID.Put(id, found, 1)
		rs.mu.Unlock()
	}
	return found
}
