package retention

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// readsAtOnce is how many manifests are asked for their sources at a time.
const readsAtOnce = 16

// oldJobs remembers the jobs of snapshots whose records leave that in doubt. No new snapshot is such.
type oldJobs struct {
	byID sync.Map
}

// jobOf returns a snapshot's job. While that is in doubt, it has one to itself, and so stays.
func (p *planner) jobOf(e *catalog.Entry) record.Job {
	if !e.Snapshot.JobInDoubt() {
		return e.Snapshot.Job()
	}
	if job, known := p.jobs.byID.Load(e.ID); known {
		return job.(record.Job)
	}
	if e.Visible() {
		p.unread = append(p.unread, *e)
	}
	return record.Job(e.ID)
}

// read learns the jobs of snapshots from their manifests. One that can't be read stays in doubt.
func (j *oldJobs) read(ctx context.Context, nodes chunk.Source, entries []catalog.Entry) {
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for _, e := range entries {
		reads.Go(func() error {
			sources, err := manifest.Sources(ctx, nodes, e.Snapshot.Root, string(e.Snapshot.Paths[0]))
			if err != nil {
				return err
			}
			job := e.Snapshot.Job()
			if len(record.Abridge(sources)) < len(sources) {
				job = record.JobOf(append(sources, "")) // No new snapshot was compared with these, so none is of this job.
			}
			j.byID.Store(e.ID, job)
			return nil
		})
	}
	_ = reads.Wait()
}
